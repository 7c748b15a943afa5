package mount

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
)

func TestTerminationKeepsAcknowledgedWrites(t *testing.T) {
	f := startFixture(t)
	m, observer := f.mount(), f.mount()
	var sizes [20]int
	var writers sync.WaitGroup
	for index := range sizes {
		file := openFile(t, m.Path(fmt.Sprint(index)), os.O_CREATE|os.O_WRONLY)
		writers.Go(func() {
			for ; ; time.Sleep(5 * time.Millisecond) {
				count, err := file.WriteString("line\n")
				if sizes[index] += count; err != nil {
					return
				}
			}
		})
	}
	require.Zero(t, m.Stop(syscall.SIGTERM))
	writers.Wait()
	for index, size := range sizes {
		require.GreaterOrEqual(t, getStatus(t, observer.Path(fmt.Sprint(index))).Size, int64(size))
	}
}

// changeMapping creates a file that holds "old", and stores "new" in a shared mapping that lasts until the test ends.
func changeMapping(t *testing.T, path string) {
	writeFile(t, path, "old")
	mapping, err := unix.Mmap(int(openFile(t, path, os.O_RDWR).Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unix.Munmap(mapping)) })
	copy(mapping, "new")
}

func TestTerminationKeepsMappedWrites(t *testing.T) {
	f := startSerialFixture(t)
	m, observer := f.mount(), f.mount()
	changeMapping(t, m.Path("mapped"))
	require.Zero(t, m.Stop(syscall.SIGTERM))
	requireText(t, "new", observer.Path("mapped"))
}

// holdSizeLock makes every write and commit of an inode wait until the result is closed.
func (f fixture) holdSizeLock(number uint64) *contents.File {
	return f.holdSizeLockInMode(number, syscall.F_WRLCK)
}

func (f fixture) holdSizeLockInMode(number uint64, lockType int16) *contents.File {
	store, err := contents.OpenStore(f.T.Context(), f.Dial(client.Config{}), f.openFileSystem().WithCredentials(client.Credentials{}), f.dataDirectory, false)
	require.NoError(f.T, err)
	lock, err := store.LockSize(f.T.Context(), number, lockType)
	require.NoError(f.T, err)
	f.T.Cleanup(func() { lock.Close() })
	return lock
}

func TestTerminationReportsLostMappedWrites(t *testing.T) {
	f := startSerialFixture(t)
	m, observer := f.mount(), f.mount()
	changeMapping(t, m.Path("blocked"))
	changeMapping(t, m.Path("healthy"))
	f.holdSizeLock(getStatus(t, observer.Path("blocked")).Ino)
	require.Equal(t, 1, m.Stop(syscall.SIGTERM))
	requireText(t, "new", observer.Path("healthy"))
}
