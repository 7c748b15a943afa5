package mount

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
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

func TestShortenedSynchronousAppendIsCommitted(t *testing.T) {
	if runInChildProcess(t) {
		return
	}
	const mebibyte = 1 << 20
	f := startSerialFixture(t)
	m, other := f.mount(), f.mount()
	for _, length := range []int{4096, mebibyte, 2 * mebibyte, 2*mebibyte + 4096} {
		for _, cause := range []string{"limit", "fault"} {
			name := fmt.Sprint(cause, length)
			log := openFile(t, m.Path(name), os.O_CREATE|os.O_RDWR|os.O_APPEND|os.O_SYNC)
			record, err := unix.Mmap(-1, 0, 3*mebibyte, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
			require.NoError(t, err)
			expected := string(fillRandomly(record)[:length])
			limit := unix.Rlimit{Cur: uint64(length), Max: unix.RLIM_INFINITY}
			if cause == "limit" {
				require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &limit))
			} else {
				require.NoError(t, unix.Mprotect(record[length:], unix.PROT_NONE))
			}
			count, err := unix.Write(int(log.Fd()), record)
			limit.Cur = limit.Max
			require.NoError(t, errors.Join(err, unix.Setrlimit(unix.RLIMIT_FSIZE, &limit)))
			require.Equal(t, length, count, name)
			require.EqualValues(t, length, getStatus(t, other.Path(name)).Size, name)
			if cause == "fault" { // The same call must not pass for a further part of the former.
				count, err = unix.Write(int(log.Fd()), record)
				require.NoError(t, err)
				require.Equal(t, length, count, name)
				expected += expected
			}
			requireBytes(t, []byte(expected), other.Path(name))
			require.NoError(t, unix.Munmap(record))
		}
	}
}

// requireBytes is requireText without a diff.
func requireBytes(t *testing.T, expected []byte, path string) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "%s has %d bytes that differ from the %d expected ones", path, len(actual), len(expected))
}

func fillRandomly(data []byte) []byte {
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestLargeVectorAppendKeepsItsBytes(t *testing.T) {
	f, data := startFixture(t), fillRandomly(make([]byte, 3_000_000))
	log := openFile(t, f.mount().Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	var expected []byte
	for _, vectorLength := range []int{3, 3000, 1 << 20, len(data), len(data)} {
		vectors := slices.Collect(slices.Chunk(data[:min(len(data), 1000*vectorLength)], vectorLength))
		count, err := unix.Writev(int(log.Fd()), slices.Insert(vectors, 1, nil))
		require.NoError(t, err)
		require.Equal(t, min(len(data), 1000*vectorLength), count)
		expected = append(expected, data[:count]...)
	}
	// The mount's copy of this buffer faults in its own pages.
	require.NoError(t, getError(log.Write(mapFile(t, openFile(t, log.Name(), os.O_RDWR), len(data)))))
	requireBytes(t, append(expected, expected[:len(data)]...), log.Name())
}

func TestRefusedSynchronousAppendHasNoEffect(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	require.NoError(t, os.Mkdir(m.Path("shot"), 0o755))
	f.RequireSuccess("quota", "set", fileSystemName+":/shot", "--bytes", "2560KiB")
	log := openFile(t, m.Path("shot/log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	for _, length := range []int{3 << 20, 1} {
		_, err := unix.Write(int(log.Fd()), make([]byte, length))
		require.ErrorIs(t, err, unix.EDQUOT)
		require.Zero(t, getOpenStatus(t, log).Size)
	}
}

// The second buffer is a mapping whose page fault waits for the storage.
func TestInterruptedAppendIsShortInsteadOfSplit(t *testing.T) {
	const length = 2 << 20
	f, storage := startFaultyFixture(t)
	m, other := f.mount(), f.mount()
	writeFile(t, m.Path("source"), "page")
	page := mapFile(t, openFile(t, other.Path("source"), os.O_RDWR), 1)
	record, err := unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer unix.Munmap(record) //nolint:errcheck // It has no effect on the result.
	log := openFile(t, m.Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGHUP)
	defer signal.Stop(signals)
	blocked := addBlockage(t, &storage.blockedReads, getStatus(t, m.Path("source")).Ino)
	results := make(chan int, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		results <- unix.Gettid()
		count, _ := unix.Writev(int(log.Fd()), [][]byte{record, page})
		results <- count
	}()
	blocked.waitForCalls(1)
	require.NoError(t, unix.Tgkill(os.Getpid(), <-results, unix.SIGHUP))
	harness.WaitUntil(t, "the copied bytes are committed", func() bool { return getStatus(t, other.Path("log")).Size > 0 })
	blocked.resume()
	require.Equal(t, length, <-results)
	require.NoError(t, getError(log.WriteString("next")))
	requireBytes(t, append(slices.Clone(record), "next"...), log.Name())
}
