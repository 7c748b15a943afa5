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

func TestTerminationReportsLostMappedWrites(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m := f.mount()
	changeMapping(t, m.Path("mapped"))
	storage.writeErrno.Store(uintptr(syscall.ENOSPC))
	require.Equal(t, 1, m.Stop(syscall.SIGTERM))
}

func TestTerminationInOutageReportsLostWrites(t *testing.T) {
	f := startSerialFixture(t)
	m := f.mount()
	changeMapping(t, m.Path("mapped"))
	f.pauseServers()
	require.Equal(t, 1, m.Stop(syscall.SIGTERM))
}

func TestTerminationWaitsForSlowUpload(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m, observer := f.mount(), f.mount()
	file := openFile(t, m.Path("frame"), os.O_CREATE|os.O_WRONLY)
	blocked := storage.blockCommits(t, getOpenStatus(t, file).Ino)
	writeAt(t, file, "pixels", 0)
	time.AfterFunc(7*time.Second, blocked.resume) // It exceeds both waits of the mount.
	require.Zero(t, m.Stop(syscall.SIGTERM))
	requireText(t, "pixels", observer.Path("frame"))
}
