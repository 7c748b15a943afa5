package contents_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// Both write-backs change the third byte, and the other client gives it the value of the first.
func TestWriteBackOfASuccessfulJobLosesOnlySupersededBytes(t *testing.T) {
	succeed, fail := (*contents.File).ReleaseAfterSuccess, (*contents.File).Release
	for name, test := range map[string]struct {
		releases      []func(*contents.File)
		isWriteBack   bool
		expected      string
		expectedCount int
	}{
		"write-back":       {[]func(*contents.File){succeed, succeed}, true, "Ra1a.R", 2},
		"write":            {[]func(*contents.File){succeed, succeed}, false, "Ra1a.R", 2},
		"second run":       {[]func(*contents.File){succeed, succeed}, false, "RRR..R", 4},
		"success, failure": {[]func(*contents.File){succeed, fail}, true, "R.1..R", 4},
		"failure, success": {[]func(*contents.File){fail, succeed}, true, "R.1..R", 4},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m, other := f.addMachine(contents.Config{}), f.open(f.observer)
				f.commit(other, "......", 0)
				files := []*contents.File{f.open(m), f.open(m)}
				f.dropRequests(m)
				require.NoError(t, files[0].WriteChanges(f.ctx, []byte("aa1a"), []byte("...."), 0))
				require.NoError(t, files[1].WriteChanges(f.ctx, []byte("aa2a"), []byte("aa1a"), 0))
				files[0].CommitChanges(f.ctx, time.Second)
				for index, release := range test.releases {
					release(files[index])
				}
				if test.isWriteBack {
					require.NoError(t, other.WriteChanges(f.ctx, []byte("R.1..R"), []byte("......"), 0))
				} else {
					for offset, value := range test.expected {
						if value == 'R' || value == '1' {
							f.write(other, string(value), int64(offset))
						}
					}
				}
				require.NoError(t, other.Sync(f.ctx))
				f.reconnect(m)
				require.NoError(t, m.CommitAll(f.ctx))
				require.Equal(t, test.expected, f.readCommitted())
				require.ErrorContains(t, m.TakeAllLosses(), fmt.Sprint(test.expectedCount, " bytes were dropped"))
			})
		})
	}
}

// The other client's write precedes the abandoned one, so it cannot be that of a retry.
func TestKnownBugAbandonedWriteIsDroppedForAnEarlierWrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		f.commit(file, "first", 0)
		f.commit(f.open(f.observer), "other", 0)
		f.dropRequests(m)
		f.write(file, "later", 0)
		require.ErrorIs(t, file.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
		f.reconnect(m)
		knownbug.RequireFailure(t, "abandoned-write-dropped-in-doubt", file.Sync(f.ctx))
	})
}
