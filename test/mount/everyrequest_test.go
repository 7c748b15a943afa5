package mount

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

const requestVariable, requestDirectoryVariable = "TEST_REQUEST", "TEST_REQUEST_DIRECTORY"

// dependency is what a request waits for.
type dependency int

const (
	needsPartition dependency = 1 << iota
	needsStorage
	needsBoth = needsPartition | needsStorage
)

// requestCases has a call for each kind of request that a program waits for. Its working directory has "file", which is open, "link" and
// "empty". A name that starts with "write, " first buffers a write, which the request must commit.
var requestCases = map[string]struct {
	dependency
	call func(directory, file int) error
}{
	"LOOKUP":      {needsPartition, func(int, int) error { return unix.Access("unvisited", unix.F_OK) }},
	"GETATTR":     {needsPartition, func(_, file int) error { return statDirectly(file) }},
	"SETATTR":     {needsPartition, func(_, file int) error { return unix.Ftruncate(file, 1) }},
	"READLINK":    {needsPartition, func(int, int) error { return getError(os.Readlink("link")) }},
	"SYMLINK":     {needsPartition, func(int, int) error { return unix.Symlink("file", "absent") }},
	"MKNOD":       {needsPartition, func(int, int) error { return unix.Mkfifo("absent", 0o644) }},
	"MKDIR":       {needsPartition, func(int, int) error { return unix.Mkdir("absent", 0o755) }},
	"UNLINK":      {needsPartition, func(int, int) error { return unix.Unlink("link") }},
	"RMDIR":       {needsPartition, func(int, int) error { return unix.Rmdir("empty") }},
	"RENAME":      {needsPartition, func(int, int) error { return unix.Rename("file", "absent") }},
	"LINK":        {needsPartition, func(int, int) error { return unix.Link("file", "absent") }},
	"CREATE":      {needsPartition, func(int, int) error { return getError(unix.Creat("absent", 0o644)) }},
	"OPEN":        {needsPartition, func(int, int) error { return getError(unix.Open("file", unix.O_RDWR, 0)) }},
	"READDIR":     {needsPartition, func(directory, _ int) error { return getError(unix.Getdents(directory, make([]byte, 4096))) }},
	"SETXATTR":    {needsPartition, func(_, file int) error { return unix.Fsetxattr(file, "user.name", nil, 0) }},
	"GETXATTR":    {needsPartition, func(_, file int) error { return getError(unix.Fgetxattr(file, "user.name", nil)) }},
	"LISTXATTR":   {needsPartition, func(_, file int) error { return getError(unix.Flistxattr(file, nil)) }},
	"REMOVEXATTR": {needsPartition, func(_, file int) error { return unix.Fremovexattr(file, "user.name") }},
	"FALLOCATE":   {needsPartition, func(_, file int) error { return unix.Fallocate(file, 0, 0, 4096) }},
	"LSEEK":       {needsPartition, func(_, file int) error { return getError(unix.Seek(file, 0, unix.SEEK_HOLE)) }},
	"STATFS":      {0, func(_, file int) error { return unix.Fstatfs(file, &unix.Statfs_t{}) }},
	"FSYNCDIR":    {0, func(directory, _ int) error { return unix.Fsync(directory) }},
	"READ":        {needsStorage, func(_, file int) error { return getError(unix.Read(file, make([]byte, 1))) }},
	"READ of a page": {needsBoth, func(_, file int) error {
		mapping, err := unix.Mmap(file, 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
		return errors.Join(err, unix.Madvise(mapping, unix.MADV_POPULATE_READ))
	}},
	"WRITE": {needsBoth, func(int, int) error { return getError(unix.Write(synchronousDescriptor, []byte("x"))) }},
	"GETLK": {needsStorage, func(_, file int) error {
		return unix.FcntlFlock(uintptr(file), unix.F_GETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	}},
	"SETLK": {needsBoth, func(_, file int) error {
		return unix.FcntlFlock(uintptr(file), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	}},
	"SETLKW":         {needsBoth, func(_, file int) error { return unix.Flock(file, unix.LOCK_EX) }},
	"write, FLUSH":   {needsBoth, func(_, file int) error { return unix.Close(file) }},
	"write, FSYNC":   {needsBoth, func(_, file int) error { return unix.Fsync(file) }},
	"write, GETATTR": {needsBoth, func(_, file int) error { return statDirectly(file) }},
	"write, SETATTR": {needsBoth, func(_, file int) error { return unix.Fchmod(file, 0o600) }},
	"write, RENAME":  {needsBoth, func(int, int) error { return unix.Rename("file", "absent") }},
	"write, LINK":    {needsBoth, func(int, int) error { return unix.Link("file", "absent") }},
}

// synchronousDescriptor has O_SYNC.
const synchronousDescriptor = 100

func statDirectly(file int) error {
	return unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, &unix.Statx_t{})
}

// With requestVariable, the test binary prints a newline, waits for the end of its standard input, makes that call, and exits with its errno.
func init() {
	name := os.Getenv(requestVariable)
	if name == "" {
		return
	}
	chdirError := unix.Chdir(os.Getenv(requestDirectoryVariable))
	directory, directoryError := unix.Open(".", unix.O_RDONLY, 0)
	file, err := unix.Open("file", unix.O_RDWR, 0)
	if name == "WRITE" {
		synchronous, _ := unix.Open("file", unix.O_WRONLY|unix.O_SYNC, 0)
		err = unix.Dup3(synchronous, synchronousDescriptor, 0)
	}
	if err = errors.Join(chdirError, directoryError, err); err != nil {
		panic(err)
	}
	for _, cached := range []string{"link", "empty", "absent"} {
		_, _ = os.Lstat(cached)
	}
	fmt.Println()
	_, _ = io.Copy(io.Discard, os.Stdin)
	if strings.HasPrefix(name, "write, ") {
		err = getError(unix.Write(file, []byte("x")))
	}
	if err == nil {
		err = requestCases[name].call(directory, file)
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	os.Exit(int(errno))
}

// checkEveryRequest makes each call of requestCases during the fault that startFault starts, each in a directory from createDirectory.
// With cache-timeout a call reaches its own request. Without it, a LOOKUP or GETATTR may wait first.
func checkEveryRequest(t *testing.T, f fixture, failed dependency, createDirectory func() string, startFault func(), flags ...string) {
	type job struct {
		name       string
		hasTimeout bool
		command    *exec.Cmd
		input      io.Closer
		exited     chan error
	}
	setup, unbounded, bounded := f.mount(), f.mount(flags...), f.mount(append(flags, "--timeout", "3s")...)
	var jobs []job
	for name := range requestCases {
		for _, m := range []*harness.Mount{unbounded, bounded} {
			parent := createDirectory()
			directory := setup.Path(parent)
			require.NoError(t, errors.Join(os.Mkdir(directory+"/empty", 0o755), os.Symlink("file", directory+"/link")))
			writeFile(t, directory+"/file", "pixels")
			require.NoError(t, errors.Join(unix.Setxattr(directory+"/file", "user.name", nil, 0), unix.Mkfifo(directory+"/unvisited", 0o644)))
			jobs = append(jobs, job{name: name, hasTimeout: m == bounded, command: exec.CommandContext(t.Context(), "/proc/self/exe"), exited: make(chan error, 1)})
			jobs[len(jobs)-1].command.Env = append(os.Environ(), requestVariable+"="+name, requestDirectoryVariable+"="+m.Path(parent))
		}
	}
	for index, j := range jobs {
		input, inputError := j.command.StdinPipe()
		output, outputError := j.command.StdoutPipe()
		require.NoError(t, errors.Join(inputError, outputError, j.command.Start()))
		require.NoError(t, getError(output.Read(make([]byte, 1))), j.name)
		jobs[index].input = input
		go func() { j.exited <- j.command.Wait() }()
	}
	startFault()
	for _, j := range jobs {
		require.NoError(t, j.input.Close())
	}
	waitForExit := func(j job) syscall.Errno {
		harness.WaitUntil(t, fmt.Sprintf("%s has ended, with a timeout: %t", j.name, j.hasTimeout), func() bool { return len(j.exited) > 0 })
		return syscall.Errno(j.command.ProcessState.ExitCode())
	}
	var blocked []job
	for _, j := range jobs {
		switch {
		// A lock is granted although the refresh of its file times out.
		case requestCases[j.name].dependency&failed == 0, j.hasTimeout && failed == needsPartition && strings.HasPrefix(j.name, "SETLK"):
			assert.Zero(t, waitForExit(j), j.name)
		case j.hasTimeout: // A mutation has an unknown outcome, and a page fault has no errno.
			assert.Contains(t, []syscall.Errno{unix.ETIMEDOUT, unix.EIO, unix.EFAULT}, waitForExit(j), j.name)
		default:
			blocked = append(blocked, j)
		}
	}
	runScript(t, `cd "$1"; mkdir unrelated; mv unrelated moved; ls moved; rmdir moved`, unbounded.Directory)
	if failed != needsStorage {
		runScript(t, `cd "$1"; echo text >file; flock file grep text file`, unbounded.Directory)
	}
	for _, j := range blocked {
		assert.NoError(t, j.command.Process.Kill(), "%s must still wait", j.name)
	}
	for _, j := range blocked {
		_ = waitForExit(j)
	}
}

func TestEveryRequestEndsBesideStalledStorage(t *testing.T) {
	f, stall := startStallingFixture(t)
	var resume func()
	fileSystem := f.openFileSystem()
	checkEveryRequest(t, f, needsStorage, func() string {
		name := rand.Text()
		require.NoError(t, getError(fileSystem.Mkdir(t.Context(), name, 0o755)))
		return name
	}, func() { resume = stall() })
	resume()
}

func TestEveryRequestEndsBesideALostPartition(t *testing.T) {
	harness.SkipWithoutFUSE(t)
	t.Parallel()
	f := fixture{harness.StartCluster(t, localcluster.Config{ServerCount: 6}), t.TempDir()}
	f.RequireSuccess("fs", "create", fileSystemName, "--open-partitions", "8")
	fileSystem := f.openFileSystem()
	lost, servers := f.createDirectoryApartFromRoot(fileSystem)
	entries, err := fileSystem.ReadDir(t.Context(), ".")
	require.NoError(t, err)
	parent := entries[slices.IndexFunc(entries, func(entry client.DirEntry) bool { return entry.Inode == lost })].Name()
	checkEveryRequest(t, f, needsPartition, func() string {
		for { // The first two subdirectories stay in the partition of their parent, unless that is busy.
			name := path.Join(parent, rand.Text())
			info, err := fileSystem.Mkdir(t.Context(), name, 0o755)
			if require.NoError(t, err); info.Inode-lost < 1<<20 {
				parent = name
				return name
			}
		}
	}, func() { require.NoError(t, errors.Join(f.Kill(servers[0]), f.Kill(servers[1]))) }, "--cache-timeout", "1h")
	f.RestartNodes(servers...)
}
