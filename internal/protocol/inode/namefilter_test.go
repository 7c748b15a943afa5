package inode

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzNameFilter(f *testing.F) {
	f.Add("\x00", "name", "other")
	f.Fuzz(func(t *testing.T, received, name, otherName string) {
		NameFilter(received).Excludes(name)
		require.False(t, NewNameFilter([]uint64{HashName([]byte(otherName)), HashName([]byte(name))}).Excludes(name))
	})
}
