package bench

import (
	"math/rand/v2"
	"strconv"
	"strings"
)

// A file name is PREFIX, 8 random characters, ".", a frame number and an extension.
const (
	nameAlphabet     = "abcdefghijklmnopqrstuvwxyz234567"
	randomPartLength = 8
	firstFrameNumber = 1001
	extensionLength  = 4
	// With a frame number of four digits, these give names of 20 to 60 bytes.
	minPrefixLength = 3
	maxPrefixLength = 43
	maxFrameSize    = 64 << 20
)

// nameKind selects one of the names of a frame.
type nameKind uint8

const (
	nameFinal nameKind = iota
	nameTemporary
	// nameAbsent is never created.
	nameAbsent
)

// mixBits is the SplitMix64 step, a bijection whose output looks random.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// nameScheme derives the names and sizes of a directory's frames, so that none has to be stored.
type nameScheme struct {
	key    uint64
	prefix string
	// The frame with index i has the number firstFrameNumber + offset + i*stride. Generators that
	// share a directory have the same stride and different offsets.
	stride, offset uint64
}

func newNameScheme(random *rand.Rand, prefixLength int) nameScheme {
	prefix := make([]byte, prefixLength)
	for index := range prefix {
		prefix[index] = nameAlphabet[random.IntN(26)]
	}
	prefix[prefixLength-1] = '_'
	return nameScheme{key: random.Uint64(), prefix: string(prefix), stride: 1}
}

func (s *nameScheme) getNumber(frame int) uint64 {
	return firstFrameNumber + s.offset + uint64(frame)*s.stride
}

// getFrame returns the index of a frame number, and false if another generator owns the number.
func (s *nameScheme) getFrame(number uint64) (uint64, bool) {
	relative := number - firstFrameNumber
	return relative / s.stride, relative%s.stride == s.offset
}

// getHash returns the random bits of a frame. Bits 0 to 39 form its name, and the others its properties.
func (s *nameScheme) getHash(frame int) uint64 { return mixBits(s.key + s.getNumber(frame)) }

func (s *nameScheme) appendName(buffer []byte, number uint64, kind nameKind) []byte {
	hash := mixBits(s.key + number)
	if kind == nameAbsent {
		hash = ^hash
	}
	buffer = append(buffer, s.prefix...)
	for range randomPartLength {
		buffer = append(buffer, nameAlphabet[hash%32])
		hash /= 32
	}
	buffer = strconv.AppendUint(append(buffer, '.'), number, 10)
	if kind == nameTemporary {
		return append(buffer, ".tmp"...)
	}
	return append(buffer, ".exr"...)
}

// parseName inverts appendName for final and temporary names. It reports false for any other name.
func (s *nameScheme) parseName(name string) (number uint64, kind nameKind, isValid bool) {
	numberStart := len(s.prefix) + randomPartLength + 1
	if len(name) <= numberStart+extensionLength {
		return 0, 0, false
	}
	number, err := strconv.ParseUint(name[numberStart:len(name)-extensionLength], 10, 64)
	if err != nil || number < firstFrameNumber {
		return 0, 0, false
	}
	if strings.HasSuffix(name, ".tmp") {
		kind = nameTemporary
	}
	var buffer [80]byte
	return number, kind, string(s.appendName(buffer[:0], number, kind)) == name
}
