package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// characterSet reports whether it contains a character.
type characterSet func(rune) bool

// shellPattern is a pattern of fnmatch(3) in a UTF-8 locale. Each element matches one character, except nil, which
// stands for "*". path.Match has other rules for bracket expressions.
type shellPattern []characterSet

var characterClasses = map[string]characterSet{
	"alnum":  isAlphanumeric,
	"alpha":  func(c rune) bool { return isAlphanumeric(c) && (c < '0' || c > '9') },
	"blank":  func(c rune) bool { return c == '\t' || unicode.Is(unicode.Zs, c) },
	"cntrl":  unicode.IsControl,
	"digit":  newCharacterRange('0', '9'),
	"graph":  func(c rune) bool { return unicode.IsPrint(c) && c != ' ' },
	"lower":  unicode.IsLower,
	"print":  unicode.IsGraphic,
	"punct":  func(c rune) bool { return unicode.IsPunct(c) || unicode.IsSymbol(c) },
	"space":  unicode.IsSpace,
	"upper":  unicode.IsUpper,
	"xdigit": func(c rune) bool { return unicode.Is(unicode.ASCII_Hex_Digit, c) },
}

func isAlphanumeric(c rune) bool { return unicode.IsLetter(c) || unicode.IsDigit(c) }

func newCharacterRange(low, high rune) characterSet {
	return func(c rune) bool { return low <= c && c <= high }
}

// cutCharacter splits a non-empty text after its first character. Each byte of invalid UTF-8 is a distinct character.
func cutCharacter(text string) (character rune, rest string) {
	character, size := utf8.DecodeRuneInString(text)
	if character == utf8.RuneError && size == 1 {
		character = unicode.MaxRune + rune(text[0])
	}
	return character, text[size:]
}

// cutLiteral is cutCharacter for a character that may be escaped with a backslash.
func cutLiteral(text string) (character rune, rest string, err error) {
	if text = strings.TrimPrefix(text, `\`); text == "" {
		return 0, "", errors.New("the pattern ends after a backslash or within a bracket expression")
	}
	character, rest = cutCharacter(text)
	return character, rest, nil
}

func parseShellPattern(text string) (pattern shellPattern, err error) {
	for text != "" && err == nil {
		var set characterSet
		switch text[0] {
		case '*':
			text = text[1:]
		case '?':
			set, text = func(rune) bool { return true }, text[1:]
		case '[':
			set, text, err = cutBracketExpression(text[1:])
		default:
			var literal rune
			literal, text, err = cutLiteral(text)
			set = newCharacterRange(literal, literal)
		}
		pattern = append(pattern, set)
	}
	return pattern, err
}

// cutBracketExpression parses the text that follows an opening bracket.
func cutBracketExpression(text string) (set characterSet, rest string, err error) {
	isNegated := strings.HasPrefix(text, "!") || strings.HasPrefix(text, "^")
	if isNegated {
		text = text[1:]
	}
	var terms []characterSet
	for len(terms) == 0 || !strings.HasPrefix(text, "]") {
		if set, text, err = cutBracketTerm(text); err != nil {
			return nil, "", err
		}
		terms = append(terms, set)
	}
	return func(c rune) bool {
		return slices.ContainsFunc(terms, func(term characterSet) bool { return term(c) }) != isNegated
	}, text[1:], nil
}

// cutBracketTerm parses one character class, range or character of a bracket expression.
func cutBracketTerm(text string) (set characterSet, rest string, err error) {
	if strings.HasPrefix(text, "[.") && strings.Contains(text[2:], ".]") || strings.HasPrefix(text, "[=") && strings.Contains(text[2:], "=]") {
		return nil, "", errors.New("collating symbols and equivalence classes are not supported")
	}
	if class, hasPrefix := strings.CutPrefix(text, "[:"); hasPrefix {
		if name, rest, isClass := strings.Cut(class, ":]"); isClass {
			if set = characterClasses[name]; set == nil {
				err = fmt.Errorf("unknown character class %q", name)
			}
			return set, rest, err
		}
	}
	low, rest, err := cutLiteral(text)
	high := low
	if strings.HasPrefix(rest, "-") && !strings.HasPrefix(rest, "-]") {
		high, rest, err = cutLiteral(rest[1:])
	}
	return newCharacterRange(low, high), rest, err
}

func (p shellPattern) matchesName(name string) bool {
	// After a mismatch the last "*" consumes one more character of retryName, and matching resumes at retryIndex.
	index, retryIndex, retryName := 0, 0, ""
	for name != "" {
		switch character, rest := cutCharacter(name); {
		case index < len(p) && p[index] == nil:
			index++
			retryIndex, retryName = index, name
		case index < len(p) && p[index](character):
			index, name = index+1, rest
		case retryIndex == 0:
			return false
		default:
			_, retryName = cutCharacter(retryName)
			index, name = retryIndex, retryName
		}
	}
	return !slices.ContainsFunc(p[index:], func(set characterSet) bool { return set != nil })
}
