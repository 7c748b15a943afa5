package inode

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNameFilterExcludesMostAbsentNamesAndNoOther(t *testing.T) {
	for _, nameCount := range []int{0, 1, 100, MaxFilteredNames} {
		var hashes []uint64
		for index := range nameCount {
			hashes = append(hashes, HashName(fmt.Append(nil, "present-", index)))
		}
		filter := NewNameFilter(hashes)
		excludedCount := 0
		for index := range 10_000 {
			require.False(t, index < nameCount && filter.Excludes(fmt.Sprint("present-", index)))
			if filter.Excludes(fmt.Sprint("absent-", index)) {
				excludedCount++
			}
		}
		require.Greater(t, excludedCount, 9850, "%d names", nameCount)
	}
	require.False(t, NameFilter("").Excludes("name"))
}
