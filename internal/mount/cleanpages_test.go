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

func TestPageWithoutACopyIsMergedAtOneBoundary(t *testing.T) {
	pages := cleanPages{byOffset: map[uint64]cleanPage{}}
	pages.savePage([]byte("abcd"), 0)
	for text, written := range map[string]string{"Abcd": "aBcD", "abCD": "Abcd"} {
		stored := []byte(text)
		require.NoError(t, pages.mergeChanges(stored, []byte(written), 0))
		for index := range stored {
			require.Equal(t, min(text[index], written[index]), stored[index])
		}
	}
}

func TestKnownBugPageWithoutACopyIsNotMerged(t *testing.T) {
	pages := cleanPages{byOffset: map[uint64]cleanPage{}}
	pages.savePage([]byte("abc"), 0)
	knownbug.ExpectFailure(t, "hashed-page-write-back-fails", pages.mergeChanges([]byte("AbC"), []byte("aBc"), 0))
}
