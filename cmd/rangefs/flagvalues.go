package main

import (
	"regexp"
	"strings"

	"github.com/spf13/pflag"
)

// normalizedValue rewrites the text of a flag before its type parses it.
type normalizedValue struct {
	pflag.Value
	normalize func(string) string
}

func (v normalizedValue) Set(text string) error { return v.Value.Set(v.normalize(text)) }

var leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*([0-9])`)

// trimLeadingZeros keeps pflag from reading a number as octal.
func trimLeadingZeros(text string) string {
	return leadingZeros.ReplaceAllString(strings.TrimSpace(text), "$1$2")
}

// normalizeList drops empty elements and the spaces around the others. A line break separates elements too, since pflag
// would ignore every line but the first.
func normalizeList(text string) string {
	var elements []string
	for element := range strings.FieldsFuncSeq(text, func(character rune) bool { return strings.ContainsRune(",\r\n", character) }) {
		if element = strings.TrimSpace(element); element != "" {
			elements = append(elements, element)
		}
	}
	return strings.Join(elements, ",")
}

func isListFlag(flag *pflag.Flag) bool { return strings.HasSuffix(flag.Value.Type(), "Slice") }

// normalizeFlag makes an integer or a list read the same from the command line, the environment and the file.
func normalizeFlag(flag *pflag.Flag) {
	if _, isNormalized := flag.Value.(normalizedValue); isNormalized {
		return
	}
	if isListFlag(flag) {
		flag.Value = normalizedValue{flag.Value, normalizeList}
		if flag.DefValue == "[]" { // pflag hides this default only for its own types.
			flag.DefValue = ""
		}
	} else if strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int") {
		flag.Value = normalizedValue{flag.Value, trimLeadingZeros}
	}
}
