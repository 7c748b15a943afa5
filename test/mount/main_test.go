// Package mount tests rangefs mount through system calls, on clusters of real processes.
package mount

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestMain(m *testing.M) {
	syscall.Umask(0o022)
	harness.MainWithShards(m)
}

const fileSystemName = "show"

// fixture is a cluster with one file system and its data directory.
type fixture struct {
	*harness.Cluster
	dataDirectory string
}

// startFixture makes the test parallel. flags are those of rangefs fs create.
func startFixture(t *testing.T, flags ...string) fixture {
	harness.SkipWithoutFUSE(t)
	t.Parallel()
	f := fixture{harness.StartCluster(t, localcluster.Config{}), t.TempDir()}
	if server := harness.FindS3(t); server != nil {
		f.dataDirectory = server.URL
	}
	f.RequireSuccess(append([]string{"fs", "create", fileSystemName}, flags...)...)
	return f
}

// startTinyFixture uses partitions so small that most operations cross them.
func startTinyFixture(t *testing.T) fixture {
	return startFixture(t, "--partition-threshold", "8", "--range-size", "32")
}

// mount starts a mount with the data directory.
func (f fixture) mount(flags ...string) *harness.Mount {
	return f.StartMount(fileSystemName, append(flags, "--data-dir", f.dataDirectory)...)
}

func (f fixture) openFileSystem() *client.FileSystem {
	fileSystem, err := f.Dial(client.Config{}).OpenFileSystem(f.T.Context(), fileSystemName)
	require.NoError(f.T, err)
	return fileSystem
}

// listObjects returns the paths of the objects of an inode, or of all if number is zero.
func (f fixture) listObjects(number uint64) []string {
	paths, err := filepath.Glob(f.dataDirectory + "/*/objects/??/??/*")
	require.NoError(f.T, err)
	return slices.DeleteFunc(paths, func(path string) bool { return number != 0 && getObjectInode(path) != number })
}

// getObjectInode returns zero unless path is that of an object.
func getObjectInode(path string) uint64 {
	number, _, _ := object.ParseKey(path[max(0, strings.LastIndex(path, object.Prefix)):])
	return number
}

// waitUntilCollected collects the garbage of removed files until objectCount objects remain.
func (f fixture) waitUntilCollected(objectCount int) {
	harness.WaitUntil(f.T, "the garbage is deleted", func() bool {
		f.RequireSuccess("trash", "purge", fileSystemName, "--yes")
		f.RequireSuccess("gc", fileSystemName, "--data-dir", f.dataDirectory, "--retention", "0")
		return len(f.listObjects(0)) == objectCount
	})
}

func requireUnreadable(t *testing.T, path string) {
	t.Helper()
	_, err := os.ReadFile(path)
	require.ErrorIs(t, err, syscall.EIO)
}

func writeFile(t *testing.T, path, text string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(text), 0o666))
}

func requireText(t *testing.T, expected, path string) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(data))
}

// openFile returns a file that is closed when the test ends.
func openFile(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, flags, 0o666)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

func writeAt(t *testing.T, file *os.File, text string, offset int64) {
	t.Helper()
	_, err := file.WriteAt([]byte(text), offset)
	require.NoError(t, err)
}

func getStatus(t *testing.T, path string) (status unix.Stat_t) {
	t.Helper()
	require.NoError(t, unix.Lstat(path, &status), path)
	return status
}

func getOpenStatus(t *testing.T, file *os.File) (status unix.Stat_t) {
	t.Helper()
	require.NoError(t, unix.Fstat(int(file.Fd()), &status))
	return status
}

func requireAbsent(t *testing.T, path string) {
	t.Helper()
	_, err := os.Lstat(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func listNames(t *testing.T, path string) (names []string) {
	t.Helper()
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// tryOpen returns the result of open(2).
func tryOpen(path string, flags int) error {
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o666)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

func skipUnlessRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		harness.SkipOutsideCI(t, "the test needs root to act as other users")
	}
}

// runInChildProcess runs the test alone in a new process, after the command line in prefix. It returns false in that process.
func runInChildProcess(t *testing.T, prefix ...string) bool {
	const variable = "RANGEFS_TEST_CHILD"
	if os.Getenv(variable) != "" {
		return false
	}
	harness.SkipWithoutFUSE(t)
	t.Parallel()
	arguments := slices.Concat(prefix, []string{os.Args[0], "-test.v", "-test.timeout=10m", "-test.run=^" + t.Name() + "$"})
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), variable+"=1", "RANGEFS_TEST_BINARY="+harness.GetBinary(t))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
	if strings.HasPrefix(t.Name(), "TestKnownBug") {
		t.Logf("%s", output)
	}
	return true
}

// runAs calls action on a thread with other file system credentials.
func runAs(t *testing.T, uid, gid int, groups []int, action func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setCredentials := func(uid, gid int, groups []int) {
		require.NoError(t, unix.Setgroups(groups))
		require.NoError(t, unix.Setfsgid(gid))
		require.NoError(t, unix.Setfsuid(uid))
	}
	originalGroups, err := unix.Getgroups()
	require.NoError(t, err)
	defer setCredentials(0, os.Getegid(), originalGroups)
	setCredentials(uid, gid, groups)
	action()
}

// runScript runs a shell script whose $1, $2, ... are arguments, and returns its output.
func runScript(t *testing.T, script string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "sh", append([]string{"-ec", script, "sh"}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// startBlockedCall returns once the thread of call has waited in one system call for several checks, or call has returned.
func startBlockedCall(t *testing.T, call func() error) (result <-chan error) {
	threadIDs, results := make(chan int), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		results <- call()
	}()
	path, lastText, equalCount := fmt.Sprintf("/proc/%d/syscall", <-threadIDs), "", 0
	harness.WaitUntil(t, "the call is blocked", func() bool {
		text, _ := os.ReadFile(path)
		if equalCount++; string(text) != lastText || strings.HasPrefix(lastText, "running") {
			lastText, equalCount = string(text), 0
		}
		return equalCount > 2 || len(results) > 0
	})
	return results
}
