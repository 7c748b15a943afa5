package main

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"

	"github.com/dustin/go-humanize"
)

// A number without a unit is a count of bytes. Below these bounds it more likely lacks its unit, and is refused.
const minUnitlessSize, minUnitlessMemorySize = 64 << 10, 64 << 20

// byteSize is a flag whose value is a positive size with an optional unit. Zero means unset.
type byteSize int64

func (s *byteSize) Type() string { return "SIZE" }

func (s *byteSize) String() string { return fmt.Sprint(int64(*s)) }

func (s *byteSize) Set(text string) error { return s.parseSize(text, minUnitlessSize) }

func (s *byteSize) parseSize(text string, minUnitless uint64) error {
	text = trimLeadingZeros(text)
	size, err := strconv.ParseUint(text, 0, 64) // This takes every spelling of a TOML integer.
	hasUnit := err != nil && strings.ContainsFunc(text, unicode.IsLetter)
	if err != nil {
		size, err = humanize.ParseBytes(text)
	}
	// ParseBytes ignores commas, so it would read a decimal comma as a thousands separator.
	if err != nil || size == 0 || size > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a positive size, such as 65536 or 64MiB")
	}
	if size < minUnitless && !hasUnit {
		return fmt.Errorf("expected a unit, such as %[1]sMiB, or %[1]sB for bytes", text)
	}
	*s = byteSize(size)
	return nil
}

// memorySize is a byteSize for the memory of a process.
type memorySize struct{ byteSize }

func (s *memorySize) Set(text string) error { return s.parseSize(text, minUnitlessMemorySize) }
