package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

func TestCopiesSkipZerosAndLeaveFreeSpace(t *testing.T) {
	overflow, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer overflow.Close()
	pages := cleanPages{byOffset: map[uint64]cleanPage{}, overflow: overflow}
	pages.savePage([]byte("first"), 0)
	pages.savePage(make([]byte, pageSize), pageSize)
	pages.overflowLimit = pageSize
	pages.savePage([]byte("third"), 2*pageSize)

	info, err := overflow.Stat()
	require.NoError(t, err)
	require.EqualValues(t, pageSize, info.Size())
	require.Equal(t, "first", string(pages.loadPage(0)[:5]))
	require.Equal(t, make([]byte, pageSize), pages.loadPage(pageSize))
	require.Nil(t, pages.loadPage(2*pageSize))
}

// loadLostBase returns the base of a page whose copy of clean is lost.
func loadLostBase(clean, stored, written string) (string, error) {
	pages := cleanPages{byOffset: map[uint64]cleanPage{}}
	pages.savePage([]byte(clean), 0)
	base, err := pages.loadBase([]byte(written), 0, func(buffer []byte, _ uint64) error {
		copy(buffer, stored)
		return nil
	})
	return string(base), err
}

func TestPageWithoutACopyIsMergedAtOneBoundary(t *testing.T) {
	for stored, written := range map[string]string{"abcd": "AbCd", "Abcd": "aBcD", "abCD": "Abcd"} {
		base, err := loadLostBase("abcd", stored, written)
		require.NoError(t, err)
		require.Equal(t, "abcd", base)
	}
}

func TestKnownBugPageWithoutACopyIsNotMerged(t *testing.T) {
	_, err := loadLostBase("abc", "AbC", "aBc")
	knownbug.ExpectFailure(t, "hashed-page-write-back-fails", err)
}
