package mount

import (
	"context"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	gofuse "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// faultyStorage is a data directory whose objects can fail or wait.
type faultyStorage struct {
	// While isFull is set it discards each write, and reports ENOSPC once, at the next flush or fsync of that file.
	isFull atomic.Bool
	// hasCreateConflicts fails each create with EEXIST, as if another host had been first. writeErrno fails each write.
	hasCreateConflicts atomic.Bool
	writeErrno         atomic.Uintptr
	// blockedSyncs and blockedReads map an inode number to a *blockage.
	blockedSyncs, blockedReads sync.Map
}

// blockage makes calls wait until resume is called.
type blockage struct {
	t            *testing.T
	resumed      chan struct{}
	resume       func()
	waitingCount atomic.Int64
}

func addBlockage(t *testing.T, table *sync.Map, number uint64) *blockage {
	b := &blockage{t: t, resumed: make(chan struct{})}
	b.resume = sync.OnceFunc(func() { close(b.resumed) })
	table.Store(number, b)
	t.Cleanup(b.resume)
	return b
}

// blockCommits makes each upload for an inode wait, and so each commit of its writes.
func (s *faultyStorage) blockCommits(t *testing.T, number uint64) *blockage {
	return addBlockage(t, &s.blockedSyncs, number)
}

// admitLaterCommits waits until count uploads are blocked, and lets later ones pass.
func (s *faultyStorage) admitLaterCommits(b *blockage, count int64) {
	b.waitForCalls(count)
	for number, value := range s.blockedSyncs.Range {
		if value == b {
			s.blockedSyncs.Delete(number)
		}
	}
}

func (b *blockage) waitForCalls(count int64) {
	harness.WaitUntil(b.t, "the storage blocks a call", func() bool { return b.waitingCount.Load() >= count })
}

type faultyNode struct {
	*gofuse.LoopbackNode
	storage         *faultyStorage
	hasPendingError atomic.Bool
}

func (n *faultyNode) WrapChild(_ context.Context, child gofuse.InodeEmbedder) gofuse.InodeEmbedder {
	return &faultyNode{LoopbackNode: child.(*gofuse.LoopbackNode), storage: n.storage}
}

func (n *faultyNode) waitWhileBlocked(table *sync.Map) {
	if value, found := table.Load(getObjectInode(n.Path(nil))); found {
		value.(*blockage).waitingCount.Add(1)
		<-value.(*blockage).resumed
	}
}

func (n *faultyNode) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*gofuse.Inode, gofuse.FileHandle, uint32, syscall.Errno) {
	if n.storage.hasCreateConflicts.Load() && flags&syscall.O_EXCL == 0 {
		_ = syscall.Mknod(n.RootData.Path+"/"+n.Path(nil)+"/"+name, syscall.S_IFREG|mode, 0) // A later open reports a failure.
		return nil, nil, 0, syscall.EEXIST
	}
	return n.LoopbackNode.Create(ctx, name, flags, mode, out)
}

func (n *faultyNode) Read(ctx context.Context, file gofuse.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	n.waitWhileBlocked(&n.storage.blockedReads)
	return file.(gofuse.FileReader).Read(ctx, buffer, offset)
}

func (n *faultyNode) Write(ctx context.Context, file gofuse.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	isObject := getObjectInode(n.Path(nil)) != 0
	if errno := n.storage.writeErrno.Load(); errno != 0 && isObject {
		return 0, syscall.Errno(errno)
	}
	if n.storage.isFull.Load() && isObject {
		n.hasPendingError.Store(true)
		return uint32(len(data)), 0
	}
	return file.(gofuse.FileWriter).Write(ctx, data, offset)
}

func (n *faultyNode) Flush(context.Context, gofuse.FileHandle) syscall.Errno {
	if n.hasPendingError.Swap(false) {
		return syscall.ENOSPC
	}
	return 0
}

func (n *faultyNode) Fsync(ctx context.Context, file gofuse.FileHandle, _ uint32) syscall.Errno {
	n.waitWhileBlocked(&n.storage.blockedSyncs)
	return n.Flush(ctx, file)
}

// startFaultyFixture is startSerialFixture on a faultyStorage.
func startFaultyFixture(t *testing.T) (fixture, *faultyStorage) {
	skipUnlessRoot(t)
	f, storage := startSerialFixture(t), &faultyStorage{}
	// A page fault of this process may wait for the storage. A garbage collection would stop the storage and wait for that fault.
	formerPercent := debug.SetGCPercent(-1)
	t.Cleanup(func() { debug.SetGCPercent(formerPercent) })
	root, err := gofuse.NewLoopbackRoot(t.TempDir())
	require.NoError(t, err)
	_, err = gofuse.Mount(f.dataDirectory, &faultyNode{LoopbackNode: root.(*gofuse.LoopbackNode), storage: storage},
		&gofuse.Options{MountOptions: fuse.MountOptions{DirectMount: true, MaxBackground: 512, DisabledCapabilities: fuse.CAP_PASSTHROUGH}})
	require.NoError(t, err)
	// Server.Unmount would wait for every mount namespace that another process has created meanwhile.
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(f.dataDirectory, unix.MNT_DETACH)) })
	return f, storage
}

// pauseServers stops every server until the result is called, or the test ends.
func (f fixture) pauseServers() (resume func()) {
	for _, server := range f.listServers() {
		require.NoError(f.T, f.Pause(server))
	}
	resume = sync.OnceFunc(func() {
		for _, server := range f.listServers() {
			assert.NoError(f.T, f.Resume(server))
		}
	})
	f.T.Cleanup(resume)
	return resume
}
