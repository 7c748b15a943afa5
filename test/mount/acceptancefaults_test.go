package mount

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

const (
	jobKindVariable, jobPathVariable = "TEST_JOB_KIND", "TEST_JOB_PATH"
	// The texts have the same length, so that a retry needs no truncation.
	formerText, killedText, retryText = "former", "killed", "output"
)

// jobKinds has the changes of a job. Each calls waitForCut once.
var jobKinds = map[string]func(descriptor int, waitForCut func()) error{
	"write": func(descriptor int, waitForCut func()) error {
		waitForCut()
		_, err := unix.Write(descriptor, []byte(killedText))
		return errors.Join(err, unix.Close(descriptor))
	},
	"append": func(descriptor int, waitForCut func()) error {
		waitForCut()
		_, err := unix.Pwritev2(descriptor, [][]byte{[]byte(killedText)}, 0, unix.RWF_APPEND)
		return errors.Join(err, unix.Close(descriptor))
	},
	"truncation": func(descriptor int, waitForCut func()) error {
		waitForCut()
		return unix.Ftruncate(descriptor, 1)
	},
	"allocation": func(descriptor int, waitForCut func()) error {
		waitForCut()
		return unix.Fallocate(descriptor, 0, 0, 100)
	},
	"hole": func(descriptor int, waitForCut func()) error {
		waitForCut()
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 2)
	},
	"mapping": func(descriptor int, waitForCut func()) error {
		mapping, err := unix.Mmap(descriptor, 0, len(killedText), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err = errors.Join(err, unix.Close(descriptor)); err == nil {
			copy(mapping, killedText)
			waitForCut()
		}
		return err
	},
}

// With jobKindVariable, the test binary is a job. It prints a newline before and after it waits for a byte of its standard input.
func init() {
	change := jobKinds[os.Getenv(jobKindVariable)]
	if change == nil {
		return
	}
	descriptor, err := unix.Open(os.Getenv(jobPathVariable), unix.O_RDWR, 0)
	if err != nil || change(descriptor, func() { fmt.Println(); _, _ = os.Stdin.Read(make([]byte, 1)); fmt.Println() }) != nil {
		os.Exit(1)
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}

// job is a process that has opened its file.
type job struct {
	*exec.Cmd
	input  io.Writer
	output io.Reader
}

func startJob(t *testing.T, kind, path string) job {
	command := exec.CommandContext(t.Context(), "/proc/self/exe")
	command.Env = append(os.Environ(), jobKindVariable+"="+kind, jobPathVariable+"="+path)
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, command.Start()))
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err, kind)
	return job{command, input, output}
}

func (j job) resume(t *testing.T) {
	_, writeError := j.input.Write([]byte("\n"))
	_, readError := j.output.Read(make([]byte, 1))
	require.NoError(t, errors.Join(writeError, readError))
}

// chooseMounts returns two different mounts.
func (r *modelRun) chooseMounts(random *rand.Rand) (first, second *modelMount) {
	index := random.IntN(modelMountCount)
	return r.mounts[index].Load(), r.mounts[(index+1)%modelMountCount].Load()
}

// createFile returns the name of a new file with formerText. The end of the run checks that it has expected.
func (r *modelRun) createFile(m *modelMount, prefix, expected string) (name string) {
	name = fmt.Sprint(prefix, "-", len(r.expectedTexts))
	writeFile(r.T.(*testing.T), m.Path(name), formerText)
	r.expectedTexts[name] = expected
	return name
}

// retryKilledJobs kills each kind of job on a mount whose link is cut, and runs it again on another mount. A sweep meanwhile deletes
// the objects of the commits that wait, which include the append of a program that is not killed.
func (r *modelRun) retryKilledJobs(random *rand.Rand) {
	t := r.T.(*testing.T)
	node, other := r.chooseMounts(random)
	jobs, retryFlags := map[string]job{}, map[string]int{}
	for kind := range jobKinds {
		for _, flags := range []int{0, os.O_TRUNC} {
			if kind != "append" || flags != 0 { // An append undoes no write.
				name := r.createFile(other, kind, retryText)
				jobs[name], retryFlags[name] = startJob(t, kind, node.Path(name)), flags
			}
		}
	}
	logName := r.createFile(other, "shared", retryText+"daemon")
	jobs[logName], retryFlags[logName] = startJob(t, "append", node.Path(logName)), os.O_TRUNC
	log := openFile(t, node.Path(logName), os.O_WRONLY|os.O_APPEND)

	restore := r.links[node.index].cut()
	defer restore()
	_, err := log.WriteString("daemon")
	require.NoError(t, err)
	for _, j := range jobs {
		j.resume(t)
	}
	sleepDuringFault(random)
	for _, j := range jobs {
		require.NoError(t, j.Process.Kill())
	}
	for name, j := range jobs {
		require.ErrorContains(t, j.Wait(), "killed", name)
		require.NoError(t, writeDurably(other.Path(name), retryFlags[name], retryText))
	}
	require.NoError(t, r.collect(t.Context(), true))
	restore()

	require.NoError(t, log.Close())
	for name := range jobs {
		require.NoError(t, writeDurably(node.Path(name), 0, "")) // It waits for the queue of the inode.
		assert.NoError(t, compareText(t, r.expectedTexts[name], other.Path(name)), name)
	}
}

// cutLink lasts 0.2 to 20 s.
func (r *modelRun) cutLink(random *rand.Rand) {
	defer r.links[random.IntN(modelMountCount)].cut()()
	time.Sleep(time.Duration(math.Pow(100, random.Float64()) * float64(200*time.Millisecond)))
}

func (r *modelRun) delayLink(random *rand.Rand) {
	l := r.links[random.IntN(modelMountCount)]
	l.delay.Store(int64(10 * time.Millisecond))
	defer l.delay.Store(0)
	r.waitForProgress()
}

// failUploads outlasts several attempts of each upload.
func (r *modelRun) failUploads(random *rand.Rand) {
	if r.bucket != nil {
		r.bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if request.Method == http.MethodPut {
				writer.WriteHeader(http.StatusInternalServerError)
			} else {
				server.ServeHTTP(writer, request)
			}
		})
		defer r.bucket.Intercept(nil)
	} else {
		r.storage.failsSyncs.Store(true)
		defer r.storage.failsSyncs.Store(false)
	}
	time.Sleep(1500 * time.Millisecond)
	sleepDuringFault(random)
}

// loseLock ends an exclusive lock without telling its holder, as a server of NFS or the recovery of a partition can.
func (r *modelRun) loseLock(random *rand.Rand) {
	t := r.T.(*testing.T)
	node, other := r.chooseMounts(random)
	name := r.createFile(other, "lost-lock", retryText)
	holder, next := openFile(t, node.Path(name), os.O_RDWR), openFile(t, other.Path(name), os.O_RDWR)
	require.NoError(t, tryFlock(holder, unix.LOCK_EX))
	if number := getOpenStatus(t, holder).Ino; r.bucket == nil {
		releaseStorageLocks(t, node.GetProcessID(), number)
	} else {
		root := r.openFileSystem().WithCredentials(client.Credentials{})
		sets, err := root.FindLocks(t.Context(), number, 0, client.LockRange{Space: client.LockSpaceFlock}, 0)
		require.NoError(t, err)
		require.NoError(t, root.SetLocks(t.Context(), client.LockSet{Inode: number, HolderID: sets[0].HolderID}))
	}
	require.NoError(t, tryFlock(next, unix.LOCK_EX))
	writeAt(t, next, retryText, 0)
	require.NoError(t, errors.Join(tryFlock(next, unix.LOCK_UN), next.Close()))

	writeAt(t, holder, killedText, 0)
	require.ErrorIs(t, holder.Sync(), unix.EIO)
	require.ErrorIs(t, tryFlock(holder, unix.LOCK_EX), unix.ENOLCK)
	require.ErrorIs(t, holder.Close(), unix.EIO)
	requireText(t, retryText, other.Path(name))
}

// releaseStorageLocks unlocks each descriptor that a mount has of the lock file of an inode.
func releaseStorageLocks(t *testing.T, processID int, number uint64) {
	process, err := unix.PidfdOpen(processID, 0)
	require.NoError(t, err)
	defer unix.Close(process)
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
	require.NoError(t, err)
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.Contains(target, fmt.Sprintf("/locks/%02x/%x-", number&0xff, number)) {
			foreign, _ := strconv.Atoi(filepath.Base(path))
			descriptor, err := unix.PidfdGetfd(process, foreign, 0)
			require.NoError(t, err)
			require.NoError(t, errors.Join(unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}), unix.Close(descriptor)))
		}
	}
}

// renameOpenFile avoids each lookup on the writer's mount, which would commit the file too.
func (r *modelRun) renameOpenFile(random *rand.Rand) {
	t := r.T.(*testing.T)
	node, other := r.mount("--cache-timeout", "1h"), r.mounts[random.IntN(modelMountCount)].Load()
	name := r.createFile(other, "renamed", retryText)
	file := openFile(t, node.Path(name+".new"), os.O_CREATE|os.O_WRONLY)
	writeAt(t, file, retryText, 0)
	require.NoError(t, unix.Rename(file.Name(), node.Path(name)))
	requireText(t, retryText, other.Path(name))
	require.NoError(t, file.Close())
}
