package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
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
	descriptor, end := 3, os.Getenv(mappedEndVariable)
	if !strings.HasPrefix(end, "inherited") {
		descriptor, _ = unix.Open(path, unix.O_RDWR, 0)
	}
	mapping, err := unix.Mmap(descriptor, 0, len("new"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		os.Exit(1)
	}
	if end != "" {
		// While Linux resizes the futex hash for new threads, it holds the address space, whose write-back would then follow the exit.
		const futexHashOption, setSlotsOperation = 78, 1
		_ = unix.Prctl(futexHashOption, setSlotsOperation, 0, 0, 0) // A kernel without that hash refuses the option.
		if strings.HasPrefix(end, "child") {
			_ = exec.Command("true").Run() //nolint:noctx // The test ends this process.
		}
		_ = unix.Close(descriptor)
	}
	copy(mapping, "new")
	fmt.Println()
	_, _ = io.Copy(io.Discard, os.Stdin)
	if strings.Contains(end, "munmap") {
		_ = unix.Munmap(mapping)
	}
	if strings.HasSuffix(end, "signal") {
		_ = unix.Kill(os.Getpid(), unix.SIGKILL)
	} else if end == "failure" {
		os.Exit(1)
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

// startMappedJob returns once a job has stored "new" to the file at path. It ends when input is closed.
func startMappedJob(t *testing.T, path, end string) (job *exec.Cmd, input io.Closer) {
	job = exec.CommandContext(t.Context(), "/proc/self/exe")
	job.Env = append(os.Environ(), mappedPathVariable+"="+path, mappedEndVariable+"="+end)
	if strings.HasPrefix(end, "inherited") {
		job.ExtraFiles = []*os.File{openFile(t, path, os.O_RDWR)}
	}
	input, inputError := job.StdinPipe()
	output, outputError := job.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, job.Start()))
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err)
	return job, input
}

// replaceStart commits text at the start of the file at path.
func replaceStart(t *testing.T, path, text string, isMapped bool) {
	if !isMapped {
		require.NoError(t, writeDurably(path, 0, text))
		return
	}
	file := openFile(t, path, os.O_RDWR)
	copy(mapFile(t, file, len(text)), text)
	require.NoError(t, file.Sync())
}

// sharedByteCase is a job that stores "new" to the file "old" and ends during a stall, after which another mount commits text.
type sharedByteCase struct {
	end, text string
	isMapped  bool
	expected  string
}

// runJobsBesideSharedByte compares each file with the expected text. The jobs share one stall.
func runJobsBesideSharedByte(t *testing.T, isInvisible bool, cases ...sharedByteCase) (violation error) {
	f, storage := startFaultyFixture(t)
	var m *harness.Mount
	if isInvisible {
		m = f.mountInPIDNamespace()
	} else {
		m = f.mount()
	}
	other, jobs, blockages := f.mount(), make([]*exec.Cmd, len(cases)), make([]*blockage, len(cases))
	for index, c := range cases {
		name := strconv.Itoa(index)
		writeFile(t, other.Path(name), "old")
		var input io.Closer
		jobs[index], input = startMappedJob(t, m.Path(name), c.end)
		blockages[index] = storage.blockCommits(t, getStatus(t, other.Path(name)).Ino)
		require.NoError(t, input.Close())
	}
	for index, job := range jobs {
		if end := cases[index].end; end == "zombie" {
			require.NoError(t, unix.Waitid(unix.P_PID, job.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
			defer job.Wait() //nolint:errcheck // The expected text needs the exit code 0.
		} else {
			require.Equal(t, end != "failure" && !strings.HasSuffix(end, "signal"), job.Wait() == nil, end)
		}
	}
	require.NoError(t, os.Mkdir(m.Path("directory"), 0o755)) // The mount reads each RELEASE before this request.
	for index, c := range cases {
		name := strconv.Itoa(index)
		storage.admitLaterCommits(blockages[index], 1)
		replaceStart(t, other.Path(name), c.text, c.isMapped)
		blockages[index].resume()
		getStatus(t, m.Path(name)) // It waits for the commit.
		if err := compareText(t, c.expected, other.Path(name)); err != nil {
			violation = errors.Join(violation, fmt.Errorf("%+v: %w", c, err))
		}
	}
	return violation
}

// A write shows which bytes it has replaced, so the file is that of a local disk. A mapping hides its stores of unchanged values.
func TestOnlyFailedJobLosesStoresBesideAMappedByte(t *testing.T) {
	require.NoError(t, runJobsBesideSharedByte(t, false, []sharedByteCase{
		{"success", "R", true, "Rew"}, {"zombie", "R", true, "Rew"}, {"munmap", "R", true, "Rew"}, {"child", "R", true, "Rew"},
		{"signal", "Rld", true, "Rld"}, {"failure", "Rld", true, "Rld"}, {"munmap, signal", "Rld", true, "Rld"}, {"child, signal", "Rld", true, "Rld"},
		{"success", "RRd", true, "RRd"},
		{"success", "R", false, "Rew"}, {"munmap", "R", false, "Rew"}, {"success", "RR", false, "RRw"},
		{"signal", "R", false, "Rew"}, {"signal", "Rld", false, "Rld"}, {"success", "Rld", false, "Rld"},
	}...))
}

// The test process keeps the job's handle open. A second job could not start, since its execve(2) would flush that.
func TestStalledWorkerDoesNotOverwriteRetryWhileItsParentRuns(t *testing.T) {
	require.NoError(t, runJobsBesideSharedByte(t, false, sharedByteCase{"inherited, signal", "Rld", true, "Rld"}))
}

func TestInvisibleJobKeepsStoresBesideAWrittenByte(t *testing.T) {
	require.NoError(t, runJobsBesideSharedByte(t, true, sharedByteCase{"munmap", "R", false, "Rew"}, sharedByteCase{"signal", "Rld", true, "Rld"}))
}

// Each pair of cases sends the same requests.
func TestKnownBugStalledMappingIsConfusedWithItsRetry(t *testing.T) {
	knownbug.RequireFailure(t, "shared-byte-drops-mapped-stores", runJobsBesideSharedByte(t, false,
		sharedByteCase{"success", "R", true, "Rew"}, sharedByteCase{"success", "Rld", true, "Rld"},
		sharedByteCase{"success", "RR", true, "RRw"}, sharedByteCase{"success", "RRd", true, "RRd"}))
}

// holdAddressSpace keeps the mappings of a process beyond its exit until release is called, as the kernel does after the start of
// a thread. It reads the process's environment into a page whose fault waits for the storage.
func holdAddressSpace(t *testing.T, storage *faultyStorage, m *harness.Mount, path string, processID int) (release func()) {
	writeFile(t, path, "page")
	file, environment := openFile(t, m.Path(filepath.Base(path)), os.O_RDWR), openFile(t, fmt.Sprintf("/proc/%d/environ", processID), os.O_RDONLY)
	blocked := addBlockage(t, &storage.blockedReads, getStatus(t, path).Ino)
	page, result := mapFile(t, file, 1), make(chan error, 1)
	go func() { result <- getError(unix.Read(int(environment.Fd()), page)) }()
	blocked.waitForCalls(1)
	return func() {
		blocked.resume()
		require.NoError(t, <-result) // The read ends with the write-back.
	}
}

// runJobWithLateWriteBack returns the result of compareText after retry has followed the end of a job, and preceded its write-back.
func runJobWithLateWriteBack(t *testing.T, storage *faultyStorage, m, other, holder *harness.Mount, name, end, expected string, retry func(path string)) error {
	writeFile(t, other.Path(name), "old")
	job, input := startMappedJob(t, m.Path(name), end)
	release := holdAddressSpace(t, storage, holder, other.Path(name+".page"), job.Process.Pid)
	require.NoError(t, input.Close())
	require.Equal(t, end == "success", job.Wait() == nil)
	retry(other.Path(name))
	release()
	getStatus(t, m.Path(name)) // It waits for the commit.
	return compareText(t, expected, other.Path(name))
}

func TestWriteBackAfterExitDoesNotOverwriteRetry(t *testing.T) {
	f, storage := startFaultyFixture(t)
	m, other, holder := f.mount(), f.mount(), f.mount()
	for name, test := range map[string]struct {
		end, expected string
		retry         func(path string)
	}{
		"nothing":      {"signal", "new", func(string) {}},
		"write":        {"signal", "Rld", func(path string) { replaceStart(t, path, "Rld", false) }},
		"mapping":      {"signal", "Rld", func(path string) { replaceStart(t, path, "Rld", true) }},
		"header":       {"success", "Rew", func(path string) { replaceStart(t, path, "R", true) }},
		"second run":   {"success", "Rld", func(path string) { replaceStart(t, path, "Rld", false) }},
		"truncation":   {"signal", "Rld", func(path string) { writeFile(t, path, "Rld") }},
		"former_bytes": {"signal", "old", func(path string) { replaceStart(t, path, "old", false); getStatus(t, m.Path("former_bytes")) }},
	} {
		assert.NoError(t, runJobWithLateWriteBack(t, storage, m, other, holder, name, test.end, test.expected, test.retry), name)
	}
}

// The job is invisible, or shares its handle with a process that continues.
func TestKnownBugUnnoticedExitOverwritesRetry(t *testing.T) {
	f, storage := startFaultyFixture(t)
	other, holder := f.mount(), f.mount()
	for end, m := range map[string]*harness.Mount{"signal": f.mountInPIDNamespace(), "inherited, signal": f.mount()} {
		knownbug.RequireFailure(t, "exit-before-write-back-overwrites-retry",
			runJobWithLateWriteBack(t, storage, m, other, holder, end, end, "Rld", func(path string) { replaceStart(t, path, "Rld", false) }))
	}
}

// The page is stale, since the other mount's write precedes the next poll.
func TestUnmapReplacesEarlierWriteOfOtherMount(t *testing.T) {
	f := startSerialFixture(t)
	path, otherPath := f.mount().Path("file"), f.mount().Path("file")
	writeFile(t, otherPath, "old")
	file := openFile(t, path, os.O_RDWR)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	// Apart from the open, the only request on the handle comes from a child that closes the descriptor and ends.
	readerMapping, err := unix.Mmap(int(openFile(t, path, os.O_RDONLY).Fd()), 0, 3, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	require.Equal(t, "old", readMapping(t, readerMapping))
	require.NoError(t, unix.Munmap(readerMapping))
	runScript(t, "true")
	replaceStart(t, otherPath, "two", false)
	copy(mapping, "NEW")
	require.NoError(t, unix.Munmap(mapping))
	getStatus(t, path) // It waits for the commit.
	requireText(t, "NEW", otherPath)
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

// The test process takes the descriptor of a shell, which then exits, so the mount knows no holder of that handle.
func TestDescriptorWhoseOpenerHasExitedLosesNoStores(t *testing.T) {
	f := startSerialFixture(t)
	m, other := f.mount(), f.mount()
	for name, test := range map[string]struct {
		end           string
		usesOwnHandle bool
	}{
		"neighbour": {"exec 3>&-", true},
		"daemon":    {"exit", false},
	} {
		writeFile(t, other.Path(name), "old.")
		shell := exec.CommandContext(t.Context(), "sh", "-c", `exec 3<>"$0"; echo; read line; `+test.end, m.Path(name))
		input, inputError := shell.StdinPipe()
		output, outputError := shell.StdoutPipe()
		require.NoError(t, errors.Join(inputError, outputError, shell.Start()))
		require.NoError(t, getError(output.Read(make([]byte, 1))))
		process, err := unix.PidfdOpen(shell.Process.Pid, 0)
		require.NoError(t, err)
		descriptor, err := unix.PidfdGetfd(process, 3, 0)
		require.NoError(t, errors.Join(err, unix.Close(process)))
		file := os.NewFile(uintptr(descriptor), name)
		defer file.Close()
		if test.usesOwnHandle {
			file = openFile(t, m.Path(name), os.O_RDWR)
		}
		mapping := mapFile(t, file, 3)
		readerMapping, err := unix.Mmap(int(openFile(t, m.Path(name), os.O_RDONLY).Fd()), 0, 3, unix.PROT_READ, unix.MAP_PRIVATE)
		require.NoError(t, err)
		require.Equal(t, "old", readMapping(t, readerMapping)) // The page is not read through the writable handle.
		require.NoError(t, errors.Join(unix.Munmap(readerMapping), input.Close()))
		_ = shell.Wait() // The exit code is that of read.
		copy(mapping, "new")
		require.NoError(t, os.Truncate(other.Path(name), 3))
		getStatus(t, m.Path(name))
		assert.NoError(t, file.Sync(), name)
		assert.NoError(t, compareText(t, "new", other.Path(name)), name)
	}
}
