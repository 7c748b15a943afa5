package mount

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/tool/gc"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

const modelMountCount = 3

// modelMount is one run of a mount process. Its system calls may fail only once isKilled is set.
type modelMount struct {
	*harness.Mount
	index    int
	isKilled atomic.Bool
}

// workload changes files through all mounts at once, and keeps a model of their bytes.
type workload interface {
	// runStep returns a violation if it has read bytes that the model does not allow. One step at a time runs for each m.index.
	runStep(m *modelMount, random *rand.Rand) error
	// checkFiles follows the last step.
	checkFiles(m *modelMount) error
}

// violation is an error that a kill does not excuse.
type violation struct{ error }

func newViolation(format string, arguments ...any) error {
	return violation{fmt.Errorf(format, arguments...)}
}

// modelRun is three mounts with one goroutine for each workload.
type modelRun struct {
	fixture
	// Either storage or bucket is nil.
	storage *volatileStorage
	bucket  *harness.S3
	store   *storage.Store
	links   [modelMountCount]*link
	mounts  [modelMountCount]atomic.Pointer[modelMount]
	// expectedTexts has the files that the faults have written.
	expectedTexts map[string]string
	// stepCounts has the successful steps of each goroutine, and the runs of the collector.
	stepCounts []*atomic.Int64
	group      sync.WaitGroup
}

// Each run has its own process, since a child of another test would wait for the descriptors of a mount whose link is cut.
func TestMountsEqualAModelUnderFaults(t *testing.T) {
	if skipUnlessRoot(t); !runInChildProcess(t) {
		r := &modelRun{fixture: startFixture(t)}
		r.storage = mountVolatileStorage(t, r.dataDirectory)
		r.runFaults(t, r.losePower)
		require.NotZero(t, r.storage.deletedCount.Load(), "the collector has deleted no object")
	}
}

func TestMountsEqualAModelUnderFaultsWithS3(t *testing.T) {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skipf("S3 tests need SeaweedFS: %v", err)
	}
	if skipUnlessRoot(t); !runInChildProcess(t) {
		r := &modelRun{fixture: startFixture(t), bucket: harness.StartS3(t)}
		r.dataDirectory = r.bucket.URL
		r.runFaults(t)
	}
}

// runFaults runs each fault once, or as often as RANGEFS_MODEL_ROUNDS says.
func (r *modelRun) runFaults(t *testing.T, storageFaults ...func(*rand.Rand)) {
	harness.SkipWithoutNamespace(t, "--net")
	var nodeAddresses, storageAddresses []string
	for _, node := range r.Nodes() {
		nodeAddresses = append(nodeAddresses, node.Address)
	}
	if r.bucket != nil {
		storageAddresses = []string{strings.TrimPrefix(os.Getenv("AWS_ENDPOINT_URL"), "http://")}
	}
	r.expectedTexts = map[string]string{}
	for index := range r.mounts {
		r.links[index] = startLink(t, nodeAddresses, storageAddresses)
		r.startMount(index)
	}
	first := r.mounts[0].Load()
	workloads := []workload{
		newLockedFile(t, first, "flock", setFileLock), newLockedFile(t, first, "fcntl", setWholeRangeLock),
		newSharedLog(t, first), newReplacedFiles(t, first), newSharedPages(t, first),
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer r.group.Wait()
	defer cancel()
	for workloadIndex, w := range workloads {
		for index := range r.mounts {
			random := rand.New(rand.NewPCG(uint64(workloadIndex), uint64(index)))
			r.startLoop(ctx, func() bool { return r.runStep(w, r.mounts[index].Load(), random) })
		}
	}
	r.startCollector(ctx)

	roundCount, random := 1, rand.New(rand.NewPCG(1, 1))
	_, _ = fmt.Sscan(os.Getenv("RANGEFS_MODEL_ROUNDS"), &roundCount) // An unset variable keeps the default.
	for range roundCount {
		for _, injectFault := range slices.Concat([]func(*rand.Rand){r.killMount, r.pauseMount, r.interruptServers, r.killMountInOutage, r.killServer},
			storageFaults, []func(*rand.Rand){r.retryKilledJobs, r.cutLink, r.delayLink, r.failUploads, r.loseLock, r.renameOpenFile}) {
			r.waitForProgress()
			injectFault(random)
		}
	}
	r.waitForProgress()
	cancel()
	r.group.Wait()

	r.RequireSuccess("gc", fileSystemName, "--data-dir", r.dataDirectory, "--retention", "0", "--sweep")
	if r.storage != nil {
		r.storage.losePower()
	}
	for _, m := range []*modelMount{r.mounts[0].Load(), r.mounts[1].Load(), r.mounts[2].Load(), {Mount: r.mount()}} {
		for _, w := range workloads {
			require.NoError(t, w.checkFiles(m))
		}
		for name, expected := range r.expectedTexts {
			requireText(t, expected, m.Path(name))
		}
	}
}

func (r *modelRun) startMount(index int) {
	r.links[index].runInside(func() { r.mounts[index].Store(&modelMount{Mount: r.mount(), index: index}) })
}

// startCollector deletes garbage at once. Unlike "gc --retention 0", it leaves deleted files readable for their two minutes.
func (r *modelRun) startCollector(ctx context.Context) {
	connection := r.Dial(client.Config{})
	fileSystem, err := connection.OpenFileSystem(ctx, fileSystemName)
	require.NoError(r.T, err)
	r.store, err = storage.Open(ctx, connection, fileSystem, storage.Config{DataDirectory: r.dataDirectory})
	require.NoError(r.T, err)
	r.T.Cleanup(func() { assert.NoError(r.T, r.store.Close(context.Background())) })
	// The faults do not wait for sweeps, whose duration grows with the count of objects.
	r.startLoop(ctx, func() bool { return r.collect(ctx, true) == nil })
	r.stepCounts = r.stepCounts[:len(r.stepCounts)-1]
	r.startLoop(ctx, func() bool { return r.collect(ctx, false) == nil })
}

func (r *modelRun) collect(ctx context.Context, sweeps bool) error {
	_, err := gc.Collect(ctx, r.store, gc.Options{Retention: new(time.Duration), Sweeps: sweeps})
	return err
}

func (r *modelRun) startLoop(ctx context.Context, runStep func() (isSuccess bool)) {
	stepCount := new(atomic.Int64)
	r.stepCounts = append(r.stepCounts, stepCount)
	r.group.Go(func() {
		for ; ctx.Err() == nil && !r.T.Failed(); time.Sleep(50 * time.Millisecond) {
			if runStep() {
				stepCount.Add(1)
			}
		}
	})
}

func (r *modelRun) runStep(w workload, m *modelMount, random *rand.Rand) (isSuccess bool) {
	if m.isKilled.Load() {
		return false
	}
	err := w.runStep(m, random)
	if _, isViolation := errors.AsType[violation](err); isViolation || err != nil && !m.isKilled.Load() {
		r.T.Errorf("%T on mount %d: %v", w, m.index, err)
	}
	return err == nil
}

// waitForProgress waits until every goroutine has begun and completed a step.
func (r *modelRun) waitForProgress() {
	var expectedCounts []int64
	for _, stepCount := range r.stepCounts {
		expectedCounts = append(expectedCounts, stepCount.Load()+2)
	}
	for index, stepCount := range r.stepCounts {
		harness.WaitUntil(r.T, fmt.Sprintf("goroutine %d makes progress", index), func() bool { return stepCount.Load() >= expectedCounts[index] || r.T.Failed() })
	}
	if r.T.Failed() {
		r.T.FailNow()
	}
}

func sleepDuringFault(random *rand.Rand) {
	time.Sleep(time.Duration(200+random.IntN(600)) * time.Millisecond)
}

func (r *modelRun) stopRandomMount(random *rand.Rand) (index int) {
	m := r.mounts[random.IntN(modelMountCount)].Load()
	m.isKilled.Store(true)
	m.Stop(syscall.SIGKILL)
	return m.index
}

func (r *modelRun) killMount(random *rand.Rand) { r.startMount(r.stopRandomMount(random)) }

func (r *modelRun) pauseMount(random *rand.Rand) {
	m := r.mounts[random.IntN(modelMountCount)].Load()
	m.SendSignal(syscall.SIGSTOP)
	defer m.SendSignal(syscall.SIGCONT)
	sleepDuringFault(random)
}

func (r *modelRun) interruptServers(random *rand.Rand) {
	defer r.pauseServers()()
	sleepDuringFault(random)
}

// killMountInOutage makes the last commits of a mount arrive after its locks have ended.
func (r *modelRun) killMountInOutage(random *rand.Rand) {
	resume := r.pauseServers()
	defer resume()
	sleepDuringFault(random)
	index := r.stopRandomMount(random)
	sleepDuringFault(random)
	resume()
	r.startMount(index)
}

func (r *modelRun) killServer(random *rand.Rand) {
	servers := r.listServers()
	server := servers[random.IntN(len(servers))]
	require.NoError(r.T, r.Kill(server))
	sleepDuringFault(random)
	require.NoError(r.T, r.Restart(server))
	r.RequireReady()
}

func (r *modelRun) losePower(random *rand.Rand) {
	r.storage.syncGate.Lock()
	defer r.storage.syncGate.Unlock()
	sleepDuringFault(random)
	r.storage.losePower()
}

// volatileStorage is a data directory that can lose the objects that have not been synced.
type volatileStorage struct {
	// syncGate delays each sync while it is held exclusively.
	syncGate sync.RWMutex
	// lossMutex makes a power loss atomic with respect to renames and syncs.
	lossMutex sync.Mutex
	// isLost maps the path of each unsynced object to whether a power loss has emptied it.
	isLost       sync.Map
	deletedCount atomic.Int64
	failsSyncs   atomic.Bool
}

type volatileNode struct {
	*gofuse.LoopbackNode
	storage *volatileStorage
}

func mountVolatileStorage(t *testing.T, directory string) *volatileStorage {
	volatile := &volatileStorage{}
	root, err := gofuse.NewLoopbackRoot(t.TempDir())
	require.NoError(t, err)
	_, err = gofuse.Mount(directory, &volatileNode{root.(*gofuse.LoopbackNode), volatile},
		&gofuse.Options{MountOptions: fuse.MountOptions{DirectMount: true, MaxBackground: 512, DisabledCapabilities: fuse.CAP_PASSTHROUGH}})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return volatile
}

func (s *volatileStorage) losePower() {
	s.lossMutex.Lock()
	defer s.lossMutex.Unlock()
	for path := range s.isLost.Range {
		s.isLost.Store(path, true)
		_ = os.Truncate(path.(string), 0) // A sweep may have deleted it.
	}
}

func (n *volatileNode) WrapChild(_ context.Context, child gofuse.InodeEmbedder) gofuse.InodeEmbedder {
	return &volatileNode{child.(*gofuse.LoopbackNode), n.storage}
}

func (n *volatileNode) getPath(name string) string {
	return filepath.Join(n.RootData.Path, n.Path(nil), name)
}

func (n *volatileNode) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*gofuse.Inode, gofuse.FileHandle, uint32, syscall.Errno) {
	if path := n.getPath(name); getObjectInode(path) != 0 {
		n.storage.isLost.Store(path, false)
	}
	return n.LoopbackNode.Create(ctx, name, flags, mode, out)
}

func (n *volatileNode) Rename(ctx context.Context, name string, newParent gofuse.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	n.storage.lossMutex.Lock()
	defer n.storage.lossMutex.Unlock()
	target := newParent.(*volatileNode)
	errno := n.LoopbackNode.Rename(ctx, name, target, newName, flags)
	if errno == 0 {
		if isLost, isUnsynced := n.storage.isLost.LoadAndDelete(n.getPath(name)); isUnsynced {
			n.storage.isLost.Store(target.getPath(newName), isLost)
		}
	}
	return errno
}

func (n *volatileNode) Fsync(context.Context, gofuse.FileHandle, uint32) syscall.Errno {
	n.storage.syncGate.RLock()
	defer n.storage.syncGate.RUnlock()
	n.storage.lossMutex.Lock()
	defer n.storage.lossMutex.Unlock()
	if isLost, _ := n.storage.isLost.LoadAndDelete(n.getPath("")); isLost == true || n.storage.failsSyncs.Load() {
		return syscall.EIO
	}
	return 0
}

func (n *volatileNode) Unlink(ctx context.Context, name string) syscall.Errno {
	if getObjectInode(n.getPath(name)) != 0 {
		n.storage.deletedCount.Add(1)
	}
	return n.LoopbackNode.Unlink(ctx, name)
}
