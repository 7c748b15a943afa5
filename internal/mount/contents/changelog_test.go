package contents

import (
	"math"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func startWatcher(t *testing.T) (*Store, *File, *ChangeWatcher) {
	store := &Store{directory: t.TempDir()}
	content, err := store.create(1)
	require.NoError(t, err)
	t.Cleanup(func() { content.Close() })
	watcher := store.WatchChanges(1)
	t.Cleanup(watcher.Close)
	return store, content, watcher
}

func TestWatcherSeesTruncatedHoleAndUnloggedWrite(t *testing.T) {
	store, content, watcher := startWatcher(t)
	writeByte := func(offset uint64, isLogged bool) {
		if isLogged {
			defer store.LogWrite(1, content, offset, 1)()
		}
		_, err := content.WriteAt([]byte("x"), offset)
		require.NoError(t, err)
	}
	require.NoError(t, store.LogTruncation(1, 5))
	writeByte(0, true)
	writeByte(1, true)
	ranges, isComplete := watcher.ReadChanges(content)
	require.True(t, isComplete)
	require.Equal(t, []client.ByteRange{{Start: 5, End: math.MaxUint64}, {End: 2}}, ranges)

	writeByte(2, false)
	writeByte(3, true)
	_, isComplete = watcher.ReadChanges(content)
	require.False(t, isComplete)
}

func TestWatcherWaitsForWriteInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, result := &Store{directory: t.TempDir()}, make(chan *ChangeWatcher, 1)
		content, err := store.create(1)
		require.NoError(t, err)
		defer content.Close()
		sizeLock, err := store.lockInode(t.Context(), sizeLockName, 1, syscall.F_RDLCK)
		require.NoError(t, err)
		for offset := range uint64(2) {
			finishLogging := store.LogWrite(1, content, offset, 1)
			if offset == 0 {
				go func() { result <- store.WatchChanges(1) }()
				synctest.Wait()
			}
			_, err = content.WriteAt([]byte("x"), offset)
			require.NoError(t, err)
			finishLogging()
		}
		require.NoError(t, sizeLock.Close())
		watcher := <-result
		defer watcher.Close()
		_, isComplete := watcher.ReadChanges(content)
		require.True(t, isComplete)
	})
}

func FuzzReadChanges(f *testing.F) {
	f.Add(make([]byte, changeRecordSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, content, watcher := startWatcher(t)
		_, err := watcher.log.WriteAt(data, 0)
		require.NoError(t, err)
		ranges, _ := watcher.ReadChanges(content)
		for _, changed := range ranges {
			require.Less(t, changed.Start, changed.End)
		}
	})
}
