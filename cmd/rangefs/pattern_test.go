package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShellPattern(t *testing.T) {
	for _, test := range []struct{ pattern, match, mismatch string }{
		{"*[[:digit:]].mov", "take1.mov", "take[t].mov"},
		{"[[:upper:]]*", "École", "école"},
		{"[![:alpha:]_]", "1", "_"},
		{"*[_-]*", "a-b", "ab"},
		{"*[-_]*", "a_b", "aAb"},
		{"[]a]*", "]", "b"},
		{"[^]]", "a", "]"},
		{"[a[!]", "!", "^"},
		{`\[!a]\*`, "[!a]*", "b*"},
		{"*??", "€€", "€"},
		{"[\xfe]", "\xfe", "\xff"},
		{"*a*ab**", "aaab", "aba"},
	} {
		pattern, err := parseShellPattern(test.pattern)
		require.NoError(t, err)
		require.True(t, pattern.matchesName(test.match), "%q", test)
		require.False(t, pattern.matchesName(test.mismatch), "%q", test)
	}
	for _, text := range []string{"[", "[]", "[a-", `a\`, "[[:number:]]", "[[=a=]]", "[[.a.]]"} {
		_, err := parseShellPattern(text)
		require.Error(t, err, text)
	}
}
