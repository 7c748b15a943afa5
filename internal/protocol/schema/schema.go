// Package schema finds the fields and enum values of an encoded protobuf message that this release does not define.
//
// A decoder ignores them. In a log entry or a checkpoint they come from a later release, whose replicas act on them,
// so a replica that ignored them would diverge. See journal/mixed-versions.md.
package schema

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ErrUnknown matches the error for a field or an enum value that this release does not define.
var ErrUnknown = errors.New("unknown to this release of rangefs, which must be upgraded")

// Message describes one type of message. It is immutable.
type Message struct {
	descriptor protoreflect.MessageDescriptor
	// fields is indexed by field number.
	fields []field
}

type field struct {
	isDefined bool
	message   *Message
	// enumValues is indexed by value. It is nil unless the field is an enum.
	enumValues []bool
}

// New returns the description of the type of example, which must not be recursive.
func New(example proto.Message) *Message { return describeMessage(example.ProtoReflect().Descriptor()) }

func describeMessage(descriptor protoreflect.MessageDescriptor) *Message {
	m := &Message{descriptor: descriptor}
	for index := range descriptor.Fields().Len() {
		declared, described := descriptor.Fields().Get(index), field{isDefined: true}
		if declared.Message() != nil {
			described.message = describeMessage(declared.Message())
		}
		if enum := declared.Enum(); enum != nil {
			for index := range enum.Values().Len() {
				described.enumValues = setElement(described.enumValues, int(enum.Values().Get(index).Number()), true)
			}
		}
		m.fields = setElement(m.fields, int(declared.Number()), described)
	}
	return m
}

func setElement[Element any](elements []Element, index int, value Element) []Element {
	elements = append(elements, make([]Element, max(0, index+1-len(elements)))...)
	elements[index] = value
	return elements
}

// Check returns an error if encoded is malformed, or has an undefined field or enum value at any depth.
func (m *Message) Check(encoded []byte) error {
	for len(encoded) > 0 {
		tag, size := readVarint(encoded)
		if size < 0 {
			return m.newParseError(size)
		}
		number := tag >> 3
		if number >= uint64(len(m.fields)) || !m.fields[number].isDefined {
			return fmt.Errorf("field %d of %s is %w", number, m.descriptor.Name(), ErrUnknown)
		}
		encoded = encoded[size:]
		var err error
		switch f, wireType := &m.fields[number], protowire.Type(tag&7); wireType {
		case protowire.VarintType:
			if _, size = readVarint(encoded); size > 0 && f.enumValues != nil {
				err = m.checkEnumValues(number, encoded[:size])
			}
		case protowire.BytesType:
			var value []byte
			if value, size = protowire.ConsumeBytes(encoded); f.message != nil {
				err = f.message.Check(value)
			} else if f.enumValues != nil {
				err = m.checkEnumValues(number, value)
			}
		default:
			size = protowire.ConsumeFieldValue(protowire.Number(number), wireType, encoded)
		}
		if size < 0 {
			return m.newParseError(size)
		}
		if err != nil {
			return err
		}
		encoded = encoded[size:]
	}
	return nil
}

// CheckEach returns the first error of Check among messages.
func (m *Message) CheckEach(messages [][]byte) error {
	for _, encoded := range messages {
		if err := m.Check(encoded); err != nil {
			return err
		}
	}
	return nil
}

func (m *Message) checkEnumValues(number uint64, packed []byte) error {
	for defined := m.fields[number].enumValues; len(packed) > 0; {
		value, size := readVarint(packed)
		if size < 0 {
			return m.newParseError(size)
		}
		if value >= uint64(len(defined)) || !defined[value] {
			return fmt.Errorf("value %d in field %d of %s is %w", int64(value), number, m.descriptor.Name(), ErrUnknown)
		}
		packed = packed[size:]
	}
	return nil
}

func (m *Message) newParseError(code int) error {
	return fmt.Errorf("malformed %s: %w", m.descriptor.Name(), protowire.ParseError(code))
}

// readVarint is protowire.ConsumeVarint without a call for a single byte.
func readVarint(encoded []byte) (value uint64, size int) {
	if len(encoded) > 0 && encoded[0] < 0x80 {
		return uint64(encoded[0]), 1
	}
	return protowire.ConsumeVarint(encoded)
}
