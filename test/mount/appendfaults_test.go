package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

const vectorPathVariable, vectorAppendCount = "TEST_VECTOR_PATH", 300

// With vectorPathVariable, the test binary appends to that file with writev(2), while other threads map its pages.
func init() {
	path := os.Getenv(vectorPathVariable)
	if path == "" {
		return
	}
	appender, _ := unix.Open(path, unix.O_WRONLY|unix.O_APPEND, 0)
	reader, _ := unix.Open(path, unix.O_RDONLY, 0)
	for range 2 {
		go func() {
			for {
				mapping, err := unix.Mmap(reader, 0, 1, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_POPULATE)
				if errors.Join(err, unix.Munmap(mapping)) != nil {
					os.Exit(1)
				}
			}
		}()
	}
	for range vectorAppendCount {
		if _, err := unix.Writev(appender, [][]byte{[]byte("a"), []byte("b")}); err != nil {
			os.Exit(1)
		}
	}
	os.Exit(0)
}

func TestVectorAppendBesideMappingsEnds(t *testing.T) {
	skipUnlessRoot(t)
	m := startFixture(t).mount()
	writeFile(t, m.Path("log"), "ab")
	job := exec.Command("/proc/self/exe")
	job.Env = append(os.Environ(), vectorPathVariable+"="+m.Path("log"))
	defer time.AfterFunc(harness.Timeout, func() { _ = unix.Unmount(m.Directory, unix.MNT_FORCE) }).Stop() // No signal ends the deadlock.
	require.NoError(t, job.Run())
	requireText(t, strings.Repeat("ab", vectorAppendCount+1), m.Path("log"))
}

func TestSynchronousWriteReportsUnknownOutcome(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m := f.mount("--timeout", "2s")
	for _, size := range []int{10_000, 1_500_000} { // The kernel splits the second write.
		log := openFile(t, m.Path(fmt.Sprint(size)), os.O_CREATE|os.O_WRONLY|os.O_APPEND|unix.O_DSYNC)
		blocked := storage.blockCommits(t, getOpenStatus(t, log).Ino)
		_, err := log.Write(bytes.Repeat([]byte("x"), size))
		blocked.resume()
		require.ErrorIs(t, err, unix.EIO)
		harness.WaitUntil(t, "the write is committed", func() bool { return log.Sync() == nil })
		require.EqualValues(t, size, getOpenStatus(t, log).Size)
	}
}

func TestAppendAfterTruncationKeepsPaddingOfOtherMount(t *testing.T) {
	const flags = os.O_CREATE | os.O_WRONLY | os.O_APPEND
	f := startSerialFixture(t)
	first, second := openFile(t, f.mount().Path("log"), flags), openFile(t, f.mount().Path("log"), flags)
	require.NoError(t, errors.Join(appendWithFlag(first, "xx"), first.Sync(), second.Truncate(0), appendWithFlag(second, "b\x00\x00\x00"), second.Sync()))
	require.NoError(t, errors.Join(appendWithFlag(first, "a"), first.Close(), second.Close()))
	requireText(t, "b\x00\x00\x00a", second.Name())
}

func TestAppendAfterAllocationKeepsPaddingOfOtherMount(t *testing.T) {
	const flags = os.O_CREATE | os.O_WRONLY | os.O_APPEND
	f := startSerialFixture(t)
	a, b := f.mount(), f.mount()
	first, second := openFile(t, a.Path("log"), flags), openFile(t, b.Path("log"), flags)
	require.NoError(t, errors.Join(appendWithFlag(first, "a\x00\x00\x00"), first.Sync(), unix.Fallocate(int(second.Fd()), 0, 0, 2)))
	require.NoError(t, errors.Join(appendWithFlag(second, "b"), first.Close(), second.Close()))
	requireText(t, "a\x00\x00\x00b", b.Path("log"))
}

func TestMountThatStallsInCommitBlocksNoOtherMount(t *testing.T) {
	f, storage := startFaultyFixture(t)
	path, otherPath := f.mount().Path("log"), f.mount().Path("log")
	writeFile(t, path, "")
	blocked, result := storage.blockCommits(t, getStatus(t, path).Ino), make(chan error, 1)
	go func() { result <- writeDurably(path, os.O_APPEND|unix.O_DSYNC, "a") }()
	storage.admitLaterCommits(blocked, 1)
	require.NoError(t, errors.Join(writeDurably(otherPath, os.O_APPEND, "b"), os.Rename(otherPath, otherPath+".1")))
	requireText(t, "b", otherPath+".1")
	blocked.resume()
	require.NoError(t, <-result)
	requireText(t, "ba", otherPath+".1")
}

func TestInvisibleVectorAppendIsWhole(t *testing.T) {
	const vectorCount, recordCount = 256, 100
	skipUnlessRoot(t)
	f := startFixture(t)
	log := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND|unix.O_DSYNC)
	other := openFile(t, f.mount().Path("log"), os.O_WRONLY|os.O_APPEND|unix.O_DSYNC)
	stop := startLoops(t, func() error { return appendWithFlag(other, "b") })
	defer stop()
	for range recordCount {
		_, err := unix.Writev(int(log.Fd()), slices.Repeat([][]byte{[]byte("a")}, vectorCount))
		require.NoError(t, err)
	}
	stop()
	data, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	require.Equal(t, vectorCount*recordCount, bytes.Count(data, []byte("a")))
	require.Equal(t, recordCount, bytes.Count(data, bytes.Repeat([]byte("a"), vectorCount)))
}
