package main

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// byteSize is a flag whose value is a positive size with an optional unit. Zero means unset.
type byteSize int64

func (s *byteSize) Type() string { return "SIZE" }

func (s *byteSize) String() string { return fmt.Sprint(int64(*s)) }

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	// ParseBytes ignores commas, so it would read a decimal comma as a thousands separator.
	if err != nil || size == 0 || size > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a positive size, such as 65536 or 64MiB")
	}
	*s = byteSize(size)
	return nil
}
