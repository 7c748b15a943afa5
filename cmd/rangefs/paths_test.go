package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseRemotePath(f *testing.F) {
	f.Add("show1:shots/a:b")
	f.Fuzz(func(t *testing.T, argument string) {
		if expected, err := parseRemotePath(argument); err == nil {
			actual, err := parseRemotePath(expected.String())
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
