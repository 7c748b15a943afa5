package mount

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// repeatedCall has the same registers and buffers in each repetition, so the mount cannot see where one ends.
type repeatedCall struct {
	number        uintptr
	first, second string
	flags         uintptr
}

func listRepeatedCalls() (calls []repeatedCall) {
	for _, path := range []string{"a", "./a", "a/", ".", "a/."} {
		for _, flags := range []uintptr{unix.O_CREAT | unix.O_EXCL, unix.O_CREAT, unix.O_WRONLY} {
			calls = append(calls, repeatedCall{number: unix.SYS_OPENAT, first: path, flags: flags | unix.O_CLOEXEC})
		}
		calls = append(calls, repeatedCall{unix.SYS_RENAMEAT2, path, "./a", 0}, repeatedCall{unix.SYS_RENAMEAT2, path, "./b/", 0})
	}
	for _, paths := range [][2]string{{"b/.", "./b/"}, {"./b/", "b/."}, {"b/.", "b"}, {"b/..", "./b/"}} {
		calls = append(calls, repeatedCall{unix.SYS_RENAMEAT2, paths[0], paths[1], 0})
	}
	return calls
}

// setRandomState gives the names a and b new inodes, and the directory a new mode.
func setRandomState(directory string, random *rand.Rand) (state string, err error) {
	for _, name := range []string{"a", "b"} {
		path, kind := directory+"/"+name, []string{"absent", "file", "directory", "link"}[random.IntN(4)]
		switch _ = os.Remove(path); kind {
		case "file":
			err = errors.Join(err, unix.Mknod(path, unix.S_IFREG|0o644, 0), unix.Chown(path, otherID, otherID))
		case "directory":
			err = errors.Join(err, unix.Mkdir(path, []uint32{0o755, 0o700}[random.IntN(2)]))
		case "link":
			err = errors.Join(err, unix.Symlink("d", path), unix.Lchown(path, otherID, otherID))
		}
		state += fmt.Sprint(name, "=", kind, " ")
	}
	mode := []uint32{0o777, 0o777, 0o755, 0o700}[random.IntN(4)]
	return fmt.Sprintf("%s%o", state, mode), errors.Join(err, unix.Chmod(directory, mode))
}

// listResults repeats the call below reader, and before each repetition changes that directory through writer.
func (c repeatedCall) listResults(t *testing.T, reader, writer string, seed uint64, count int) (results []string) {
	assert.NoError(t, os.MkdirAll(writer+"/d", 0o755))
	directory, err := unix.Open(reader, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	assert.NoError(t, err)
	defer unix.Close(directory)
	first, second, random := []byte(c.first+"\x00"), []byte(c.second+"\x00"), rand.New(rand.NewPCG(seed, 0))
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(&first[0])
	pinner.Pin(&second[0])
	arguments := [...]uintptr{uintptr(directory), uintptr(unsafe.Pointer(&first[0])), c.flags, 0}
	if c.second != "" {
		arguments[2], arguments[3] = uintptr(directory), uintptr(unsafe.Pointer(&second[0]))
	}
	for range count {
		state, err := setRandomState(writer, random)
		assert.NoError(t, err)
		runAs(t, otherID, otherID, nil, func() {
			descriptor, _, errno := syscall.Syscall6(c.number, arguments[0], arguments[1], arguments[2], arguments[3], 0, 0)
			if results = append(results, fmt.Sprint(state, ": ", errno)); errno == 0 && c.number == unix.SYS_OPENAT {
				unix.Close(int(descriptor))
			}
		})
	}
	return results
}

func TestRepeatedCallsEqualTmpfs(t *testing.T) {
	const repetitionCount = 50
	skipUnlessRoot(t)
	f, local, calls := startFixture(t), newTmpfsView(t).reader, listRepeatedCalls()
	reader, writer := f.mount(), f.mount()
	require.NotEmpty(t, calls)
	var group sync.WaitGroup
	for index, call := range calls {
		group.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			name := fmt.Sprint("/", index)
			expected := call.listResults(t, local+name, local+name, uint64(index), repetitionCount)
			actual := call.listResults(t, reader.Directory+name, writer.Directory+name, uint64(index), repetitionCount)
			assert.Equal(t, expected, actual, "%+v", call)
		})
	}
	group.Wait()
}
