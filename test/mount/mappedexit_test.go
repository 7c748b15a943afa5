package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

const mappedPathVariable, mappedEndVariable = "TEST_MAPPED_PATH", "TEST_MAPPED_END"

// With mappedPathVariable, the test binary stores "new" in a shared mapping of that file, prints a newline, and waits for
// the end of its standard input. With mappedEndVariable, it closes the descriptor first, and ends as that variable says.
func init() {
	path := os.Getenv(mappedPathVariable)
	if path == "" {
		return
	}
	descriptor, _ := unix.Open(path, unix.O_RDWR, 0)
	mapping, err := unix.Mmap(descriptor, 0, len("new"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		os.Exit(1)
	}
	end := os.Getenv(mappedEndVariable)
	if end != "" && end != "signal during resize" {
		// While Linux resizes the futex hash for new threads, it holds the address space, whose write-back would then follow the exit.
		const futexHashOption, setSlotsOperation = 78, 1
		_ = unix.Prctl(futexHashOption, setSlotsOperation, 0, 0, 0) // A kernel without that hash refuses the option.
	}
	if end != "" {
		_ = unix.Close(descriptor)
	}
	copy(mapping, "new")
	fmt.Println()
	_, _ = io.Copy(io.Discard, os.Stdin)
	switch end {
	case "signal", "signal during resize":
		_ = unix.Kill(os.Getpid(), unix.SIGKILL)
	case "failure":
		os.Exit(1)
	case "munmap":
		_ = unix.Munmap(mapping)
	}
	os.Exit(0)
}

func TestJobWithMappedWritesEndsAfterKill(t *testing.T) { killJobWithMappedWrites(t) }

func TestTimeoutKeepsMappedWritesOfKilledJob(t *testing.T) {
	killJobWithMappedWrites(t, "--timeout", "3s")
}

func killJobWithMappedWrites(t *testing.T, flags ...string) {
	f, storage := startFaultyFixture(t)
	m, observer := f.mount(flags...), f.mount()
	writeFile(t, m.Path("mapped"), "old")
	number := getStatus(t, observer.Path("mapped")).Ino
	job := exec.CommandContext(t.Context(), "/proc/self/exe")
	job.Env = append(os.Environ(), mappedPathVariable+"="+m.Path("mapped"))
	_, inputError := job.StdinPipe()
	output, outputError := job.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, job.Start()))
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err)

	blocked := storage.blockCommits(t, number)
	require.NoError(t, job.Process.Kill())
	exited := make(chan error, 1)
	go func() { exited <- job.Wait() }()
	harness.WaitUntil(t, "the job has exited", func() bool { return len(exited) > 0 })

	blocked.resume()
	harness.WaitUntil(t, "its page is written", func() bool {
		data, _ := os.ReadFile(observer.Path("mapped"))
		return string(data) == "new"
	})
}

// runJobBesideSharedByte returns the file "old" after a job has stored "new" and ended during a stall, and another mount has written "R" to it.
func runJobBesideSharedByte(t *testing.T, end string) string {
	f, storage := startFaultyFixture(t)
	m, otherPath := f.mount(), f.mount().Path("mapped")
	writeFile(t, otherPath, "old")
	number := getStatus(t, otherPath).Ino
	job := exec.CommandContext(t.Context(), "/proc/self/exe")
	job.Env = append(os.Environ(), mappedPathVariable+"="+m.Path("mapped"), mappedEndVariable+"="+end)
	input, inputError := job.StdinPipe()
	output, outputError := job.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, job.Start()))
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err)

	blocked := storage.blockCommits(t, number)
	require.NoError(t, input.Close())
	require.Equal(t, end == "success" || end == "munmap", job.Wait() == nil)
	require.NoError(t, os.Mkdir(m.Path("directory"), 0o755)) // The mount reads the job's RELEASE before this request.
	storage.admitLaterCommits(blocked, 1)
	require.NoError(t, writeDurably(otherPath, 0, "R"))
	blocked.resume()
	getStatus(t, m.Path("mapped")) // It waits for the commit.
	data, err := os.ReadFile(otherPath)
	require.NoError(t, err)
	return string(data)
}

func TestOnlySuccessfulJobKeepsStoresBesideASharedByte(t *testing.T) {
	for end, expected := range map[string]string{"success": "Rew", "signal": "Rld", "failure": "Rld"} {
		t.Run(end, func(t *testing.T) { require.Equal(t, expected, runJobBesideSharedByte(t, end)) })
	}
}

func TestKnownBugStalledUnmapLosesAdjacentStores(t *testing.T) {
	var violation error
	if text := runJobBesideSharedByte(t, "munmap"); text != "Rew" {
		violation = fmt.Errorf("the file has %q instead of \"Rew\"", text)
	}
	knownbug.RequireFailure(t, "shared-byte-drops-mapped-stores", violation)
}

func TestKnownBugExitBeforeWritebackOverwritesRetry(t *testing.T) {
	var violation error
	if text := runJobBesideSharedByte(t, "signal during resize"); text != "Rld" {
		violation = fmt.Errorf("the file has %q instead of \"Rld\"", text)
	}
	knownbug.ExpectFailure(t, "shared-byte-drops-mapped-stores", violation)
}

func TestSyncWaitsForDeferredWriteback(t *testing.T) {
	f, storage := startFaultyFixture(t)
	path, otherPath := f.mount("--timeout", "2s").Path("file"), f.mount().Path("file")
	writeFile(t, otherPath, "old")
	file, contender := openFile(t, path, os.O_RDWR), openFile(t, otherPath, os.O_RDONLY)
	require.NoError(t, tryFlock(file, unix.LOCK_EX))
	mapping := mapFile(t, file, 3)
	copy(mapping, "new")
	blocked := storage.blockCommits(t, getOpenStatus(t, contender).Ino)
	require.ErrorIs(t, unix.Msync(mapping, unix.MS_SYNC), unix.ETIMEDOUT)
	require.ErrorIs(t, tryFlock(file, unix.LOCK_UN), unix.ETIMEDOUT)
	require.ErrorIs(t, tryFlock(contender, unix.LOCK_EX), unix.EAGAIN)
	blocked.resume()
	harness.WaitUntil(t, "the lock has ended", func() bool { return tryFlock(contender, unix.LOCK_EX) == nil })
	requireText(t, "new", otherPath)
	require.NoError(t, file.Sync())
	require.Equal(t, "new", string(mapping))
}

// delayWriteback changes a file from initial to changed through a mapping. Its commit waits until blocked resumes, and the
// close(2) of a duplicate descriptor gives up.
func delayWriteback(t *testing.T, storage *faultyStorage, path, initial, changed string) (file *os.File, mapping []byte, blocked *blockage) {
	writeFile(t, path, initial)
	file = openFile(t, path, os.O_RDWR)
	blocked, mapping = storage.blockCommits(t, getOpenStatus(t, file).Ino), mapFile(t, file, len(initial))
	copy(mapping, changed)
	duplicate, err := unix.Dup(int(file.Fd()))
	require.NoError(t, err)
	require.ErrorIs(t, unix.Close(duplicate), unix.ETIMEDOUT)
	storage.admitLaterCommits(blocked, 1)
	return file, mapping, blocked
}

func TestDiscardedWritebackStaysDiscarded(t *testing.T) {
	f, storage := startFaultyFixture(t)
	path, otherPath := f.mount("--timeout", "2s").Path("file"), f.mount().Path("file")
	file, mapping, blocked := delayWriteback(t, storage, path, "old.", "OLD.")
	require.NoError(t, writeDurably(otherPath, 0, "new"))
	blocked.resume()
	require.ErrorIs(t, file.Sync(), unix.EIO)
	mapping[3] = '!'
	require.ErrorIs(t, file.Sync(), unix.EIO) // The descriptor keeps its error.
	requireText(t, "new!", otherPath)
}

func TestDeferredWritebackIsMergedWithOtherMounts(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m, other := f.mount("--timeout", "2s"), f.mount()
	write := func(text string) func(string) error {
		return func(path string) error { return writeDurably(path, 0, text) }
	}
	for name, scenario := range map[string]struct {
		change    func(path string) error
		expected  string
		syncError error
	}{
		"other bytes":  {write("O"), "OlD", nil},
		"same bytes":   {write("two"), "two", unix.EIO},
		"former value": {write("old"), "old", unix.EIO},
		"truncation":   {func(path string) error { return os.Truncate(path, 2) }, "ol", unix.EIO},
		"allocation":   {func(path string) error { return unix.Fallocate(int(openFile(t, path, os.O_WRONLY).Fd()), 0, 0, 4) }, "olD\x00", nil},
		"later store": {func(path string) error {
			file := openFile(t, path, os.O_RDWR)
			mapFile(t, file, 3)[1] = 'L'
			return file.Sync()
		}, "oLD", nil},
	} {
		file, _, blocked := delayWriteback(t, storage, m.Path(name), "old", "olD")
		require.NoError(t, scenario.change(other.Path(name)), name)
		blocked.resume()
		assert.ErrorIs(t, file.Sync(), scenario.syncError, name)
		assert.NoError(t, compareText(t, scenario.expected, other.Path(name)), name)
	}
}

// Two mounts store to alternate bytes of the same 200 pages, and both commits wait.
func TestConcurrentDeferredWritebacksAreMerged(t *testing.T) {
	const size = 200 * 4096
	f, storage := startFaultyFixture(t)
	paths := []string{f.mount("--timeout", "2s").Path("file"), f.mount("--timeout", "2s").Path("file")}
	writeFile(t, paths[0], strings.Repeat("ab", size/2))
	blocked := storage.blockCommits(t, getStatus(t, paths[0]).Ino)
	var files []*os.File
	for index, path := range paths {
		files = append(files, openFile(t, path, os.O_RDWR))
		for mapping, offset := mapFile(t, files[index], size), index; offset < size; offset += 2 {
			mapping[offset] = "AB"[index]
		}
		require.ErrorIs(t, files[index].Sync(), unix.ETIMEDOUT)
	}
	blocked.resume()
	for _, file := range files {
		harness.WaitUntil(t, "the pages are committed", func() bool { return !errors.Is(file.Sync(), unix.ETIMEDOUT) })
		require.NoError(t, file.Sync())
	}
	require.NoError(t, compareText(t, strings.Repeat("AB", size/2), paths[0]))
}
