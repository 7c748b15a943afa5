package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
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

func TestStoredWriteReportsUnknownOutcome(t *testing.T) {
	skipUnlessRoot(t)
	for _, size := range []int{10_000, 200_000} { // The kernel splits the second write.
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			f := startSerialFixture(t)
			var storage *writebackStorage
			f.dataDirectory, storage = mountWritebackStorage(t)
			log := openFile(t, f.mount("--timeout", "2s").Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND|unix.O_DSYNC)
			applyToNodes := func(action func(name string) error) {
				for _, node := range f.Nodes() {
					assert.NoError(t, action(node.Name))
				}
			}
			var pause sync.Once
			storage.beforeSync.Store(new(func(path string) {
				if info, err := os.Stat(path); err == nil && info.Size() == int64(size) {
					pause.Do(func() { applyToNodes(f.Pause) })
				}
			}))
			_, err := log.Write(bytes.Repeat([]byte("x"), size))
			applyToNodes(f.Resume)
			require.ErrorIs(t, err, unix.EIO)
			harness.WaitUntil(t, "the write is committed", func() bool { return log.Sync() == nil })
			require.EqualValues(t, size, getOpenStatus(t, log).Size)
		})
	}
}

func TestWaitingAppendPrecedesLaterWrites(t *testing.T) {
	f := startSerialFixture(t)
	path, otherPath := f.mount().Path("log"), f.mount().Path("log")
	writeFile(t, path, "a")
	earlierWrite := f.holdSizeLockInMode(getStatus(t, path).Ino, unix.F_RDLCK)
	results := make(chan error, 2)
	go func() { results <- writeDurably(path, os.O_APPEND, "b") }()
	harness.WaitUntil(t, "the append waits", func() bool { return f.hasLockWaiter("size.lock") })
	go func() { results <- writeDurably(otherPath, 0, "ccc") }()
	harness.WaitUntil(t, "the write waits or has ended", func() bool { return len(results) > 0 || f.hasLockWaiter("priority.lock") })
	require.NoError(t, errors.Join(earlierWrite.Close(), <-results, <-results))
	requireText(t, "ccc", path)
}

// hasLockWaiter reports whether a mount waits for a lock on the store's file name.
func (f fixture) hasLockWaiter(name string) bool {
	var status unix.Stat_t
	if paths, _ := filepath.Glob(f.dataDirectory + "/*/" + name); len(paths) == 0 || unix.Stat(paths[0], &status) != nil {
		return false
	}
	locks, _ := os.ReadFile("/proc/locks")
	return regexp.MustCompile(fmt.Sprintf(`->.*:%d `, status.Ino)).Match(locks)
}

func TestAppendAfterTruncationKeepsPaddingOfOtherMount(t *testing.T) {
	f := startSerialFixture(t)
	a, b := f.mount(), f.mount()
	for name, syncsFirst := range map[string]bool{"uncommitted": false, "committed": true} {
		const flags = os.O_CREATE | os.O_WRONLY | os.O_APPEND
		first, second := openFile(t, a.Path(name), flags), openFile(t, b.Path(name), flags)
		require.NoError(t, errors.Join(appendWithFlag(first, "xx"), second.Truncate(0), appendWithFlag(second, "b\x00\x00\x00")))
		if syncsFirst {
			require.NoError(t, first.Sync())
		}
		require.NoError(t, errors.Join(appendWithFlag(first, "a"), first.Close(), second.Close()))
		requireText(t, "b\x00\x00\x00a", b.Path(name))
	}
}

func TestAppendAfterAllocationKeepsPaddingOfOtherMount(t *testing.T) {
	const flags = os.O_CREATE | os.O_WRONLY | os.O_APPEND
	f := startSerialFixture(t)
	a, b := f.mount(), f.mount()
	first, second := openFile(t, a.Path("log"), flags), openFile(t, b.Path("log"), flags)
	require.NoError(t, errors.Join(appendWithFlag(first, "a\x00\x00\x00"), unix.Fallocate(int(second.Fd()), 0, 0, 2)))
	require.NoError(t, errors.Join(appendWithFlag(second, "b"), first.Close(), second.Close()))
	requireText(t, "a\x00\x00\x00b", b.Path("log"))
}

func TestKnownBugStoppedMountBlocksWrites(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	var storage *writebackStorage
	f.dataDirectory, storage = mountWritebackStorage(t)
	stopped, other := f.mount(), f.mount()
	var isStopped atomic.Bool
	storage.beforeSync.Store(new(func(path string) {
		if data, _ := os.ReadFile(path); string(data) == "a" && !isStopped.Swap(true) {
			stopped.SendSignal(unix.SIGSTOP)
		}
	}))
	result := make(chan error, 1)
	go func() { result <- writeDurably(stopped.Path("log"), os.O_CREATE|os.O_APPEND|unix.O_DSYNC, "a") }()
	harness.WaitUntil(t, "the mount is stopped in its write", isStopped.Load)
	timer := time.AfterFunc(2*time.Second, func() { stopped.SendSignal(unix.SIGCONT) })
	err := writeDurably(other.Path("log"), os.O_APPEND, "b")
	var violation error
	if !timer.Stop() {
		violation = errors.New("the write waited until the other mount was resumed")
	}
	stopped.SendSignal(unix.SIGCONT)
	require.NoError(t, errors.Join(err, <-result))
	requireText(t, "ab", other.Path("log"))
	knownbug.ExpectFailure(t, "stopped-mount-blocks-writes", violation)
}

func TestKnownBugInvisibleVectorAppendIsSplit(t *testing.T) {
	const vectorCount, recordCount = 40, 100
	skipUnlessRoot(t)
	f := startFixture(t)
	log := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	other := openFile(t, f.mount().Path("log"), os.O_WRONLY|os.O_APPEND)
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
	if count := bytes.Count(data, bytes.Repeat([]byte("a"), vectorCount)); count != recordCount {
		err = fmt.Errorf("%d of %d records are whole", count, recordCount)
	}
	knownbug.ExpectFailure(t, "invisible-vector-append-is-split", err)
}
