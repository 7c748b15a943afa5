package contents_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// Each case starts with "......". expected has the contents after a lost request and after a lost reply.
func TestExpiredCommitAppliesOnceBesideOtherWrites(t *testing.T) {
	type change func(f *fixture, file *contents.File)
	writeAt := func(text string, offset int64) change {
		return func(f *fixture, file *contents.File) { f.write(file, text, offset) }
	}
	appendText := func(text string, count int) change {
		return func(f *fixture, file *contents.File) {
			for index := range count {
				if index > 0 {
					require.NoError(f.t, file.Sync(f.ctx))
				}
				require.NoError(f.t, file.Append(f.ctx, []byte(text)))
			}
		}
	}
	store := func(f *fixture, file *contents.File) {
		require.NoError(f.t, file.WriteChanges(f.ctx, []byte(".AA."), []byte("...."), 0))
	}
	truncate := func(f *fixture, file *contents.File) { f.truncate(file, 1) }
	compacted := strings.Repeat("b", 100)
	for name, test := range map[string]struct {
		own, other    change
		expected      [2]string
		expectedError error
	}{
		"append and append":            {appendText("AA", 1), appendText("bbb", 1), [2]string{"......bbbAA", "......AAbbb"}, nil},
		"append and compacted appends": {appendText("AA", 1), appendText("b", 100), [2]string{"......" + compacted + "AA", "......AA" + compacted}, nil},
		"append and write":             {appendText("AA", 1), writeAt("bbb", 0), [2]string{"bbb...AA", "bbb...AA"}, nil},
		"append and partial overwrite": {appendText("AA", 1), writeAt("b", 6), [2]string{"......bAA", "......bA"}, nil},
		"append and overwrite":         {appendText("AA", 1), writeAt("bb", 6), [2]string{"......bb", "......bb"}, syscall.EIO},
		"append and truncation":        {appendText("AA", 1), truncate, [2]string{".", "."}, syscall.EIO},
		"write and compacted appends":  {writeAt("AA", 1), appendText("b", 100), [2]string{".AA..." + compacted, ".AA..." + compacted}, nil},
		"write and partial overwrite":  {writeAt("AA", 1), writeAt("bb", 2), [2]string{".AAb..", ".Abb.."}, nil},
		"write and overwrite":          {writeAt("AA", 1), writeAt("bb", 1), [2]string{".bb...", ".bb..."}, syscall.EIO},
		"write and truncation":         {writeAt("AA", 1), truncate, [2]string{".", "."}, syscall.EIO},
		"extension and write":          {writeAt("AA", 6), writeAt("b", 0), [2]string{"b.....AA", "b.....AA"}, nil},
		"extension and append":         {writeAt("AA", 6), appendText("bbb", 1), [2]string{"......AAb", "......AAbbb"}, nil},
		"store and append":             {store, appendText("b", 1), [2]string{".AA...b", ".AA...b"}, nil},
	} {
		for index, loss := range []string{"request", "reply"} {
			t.Run(name+"/"+loss, func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, f *fixture) {
					m := f.addMachine(contents.Config{})
					file, other := f.open(m), f.open(f.observer)
					f.commit(file, "......", 0)
					[]func(*machine){f.dropRequests, f.dropReplies}[index](m)
					test.own(f, file)
					result := f.startSync(file)
					test.other(f, other)
					require.NoError(t, errors.Join(other.Sync(f.ctx), f.observer.WriteFile(f.ctx, "/raises the watermark", nil, 0o644)))
					time.Sleep(sessionLifetime)
					f.store.SetFault(func(object.Step, string) error { return syscall.EIO })
					f.reconnect(m)
					time.Sleep(time.Minute)
					f.store.SetFault(nil)
					require.ErrorIs(t, <-result, test.expectedError)
					require.Equal(t, test.expected[index], f.readCommitted())
					require.Equal(t, test.expected[index], f.read(file, 0, 1000))
				})
			})
		}
	}
}

func TestKnownBugExpiredCommitIsLostAfterAnOverwrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		f.commit(file, ".", 0)
		f.dropRequests(m)
		require.NoError(t, file.Append(f.ctx, []byte("A")))
		result := f.startSync(file)
		f.commit(f.open(f.observer), "b", 1)
		time.Sleep(sessionLifetime)
		f.reconnect(m)
		knownbug.RequireFailure(t, "expired-commit-is-lost-beside-other-writes", <-result)
	})
}
