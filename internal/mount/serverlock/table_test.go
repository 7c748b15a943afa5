package serverlock

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

var (
	exclusive = lockfile.Range{Type: syscall.F_WRLCK, End: math.MaxInt64}
	shared    = lockfile.Range{Type: syscall.F_RDLCK, End: math.MaxInt64}
	unlock    = lockfile.Range{Type: syscall.F_UNLCK, End: math.MaxInt64}
)

// fixture is a cluster with one file, number.
type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	root   *client.FileSystem
	number uint64
	store  *object.Memory
}

func runWithFixture(t *testing.T, run func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: testcluster.Start(t, testcluster.Config{ManagerCount: 1}), t: t, store: object.NewMemory()}
		connection, _ := f.Dial(client.Config{Credentials: &client.Credentials{}})
		var err error
		f.root, err = connection.CreateFileSystem(t.Context(), "show", client.FileSystemOptions{OpenPartitions: 2})
		require.NoError(t, err)
		info, err := f.root.Create(t.Context(), "file", 0o644)
		require.NoError(t, err)
		f.number = info.Inode
		run(t, f)
	})
}

// describeBoot returns a mount of the machine with the address host.
func describeBoot(host string, boot uint64) Mount {
	return Mount{HostName: host, Machine: 1, Boot: boot}
}

func (f *fixture) startTable(mount Mount) *Table {
	connection := f.DialFrom(mount.HostName, client.Config{Credentials: &client.Credentials{}, Timeout: 2 * time.Second})
	root, err := connection.OpenFileSystem(f.t.Context(), "show")
	require.NoError(f.t, err)
	table := New(connection, root, f.store, mount, slog.New(slog.DiscardHandler))
	f.t.Cleanup(func() {
		_ = table.Close(context.Background(), false) // It sends nothing.
		time.Sleep(time.Second)
	})
	return table
}

func (f *fixture) startTables() (first, second *Table) {
	return f.startTable(describeBoot("10.0.0.1", 1)), f.startTable(describeBoot("10.0.0.2", 1))
}

// setRange returns once other mounts see the request.
func (f *fixture) setRange(holder *owner, request lockfile.Range) error {
	return errors.Join(holder.SetRange(f.t.Context(), request), holder.table.WaitForUnlocks(f.t.Context(), f.number))
}

func (f *fixture) listSets() []client.LockSet {
	sets, err := f.root.ListLocks(f.t.Context())
	require.NoError(f.t, err)
	return sets
}

func (f *fixture) getVersion() uint64 {
	info, err := f.root.WithContents().Stat(f.t.Context(), "file")
	require.NoError(f.t, err)
	return info.Contents.Version
}

func TestOwnersOfTwoMountsBehaveLikeThoseOfTheKernel(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, second := f.startTables()
		directory, random := lockfile.Directory(t.TempDir()), rand.New(rand.NewPCG(1, 2))
		var owners [4]*owner
		var models [4]lockfile.Owner
		for step := range 1500 {
			index := random.IntN(len(owners))
			table := []*Table{first, second}[index%2]
			if owners[index] == nil {
				model, err := directory.Open(f.number, 1)
				require.NoError(t, err)
				t.Cleanup(model.Close)
				owners[index], models[index] = table.addOwner(f.number, 0), model
			}
			start := random.Uint64N(30)
			request := lockfile.Range{Type: []int16{syscall.F_RDLCK, syscall.F_WRLCK, syscall.F_UNLCK}[random.IntN(3)], Start: start, End: start + random.Uint64N(8)}
			switch random.IntN(20) {
			case 0:
				owners[index].Close()
				models[index].Close()
				owners[index] = nil
				require.NoError(t, table.WaitForUnlocks(t.Context(), f.number))
				continue
			case 1:
				request.End = math.MaxInt64
			case 2, 3:
				request.Space, request.Start, request.End = client.LockSpaceFlock, 0, 0
			}
			// The conflict of one shared byte is unique.
			probe := lockfile.Range{Type: syscall.F_RDLCK, Start: start, End: start}
			expected, modelError := models[index].FindRange(t.Context(), probe)
			actual, err := owners[index].FindRange(t.Context(), probe)
			require.NoError(t, errors.Join(modelError, err))
			require.Equal(t, expected, actual, "step %d", step)
			require.ErrorIs(t, f.setRange(owners[index], request), models[index].SetRange(t.Context(), request), "step %d: %+v", step, request)
		}
		require.NoError(t, errors.Join(first.Close(t.Context(), true), second.Close(t.Context(), true)))
		require.Empty(t, f.listSets())
	})
}

func TestLocksExcludeBesideFaultsAndInterruptions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, second := f.startTables()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var group sync.WaitGroup
		var writerCount, readerCount, grantCount atomic.Int64
		holdFor := func(random *rand.Rand, count *atomic.Int64) {
			count.Add(1)
			time.Sleep(time.Duration(random.IntN(50)) * time.Millisecond)
			assert.True(t, writerCount.Load() == 0 || writerCount.Load()+readerCount.Load() == 1, "an exclusive lock has another holder")
			count.Add(-1)
		}
		for index, table := range []*Table{first, first, second, second} {
			random := rand.New(rand.NewPCG(3, uint64(index)))
			group.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond) {
					holder := table.addOwner(f.number, 0)
					for range 3 {
						request, count := shared, &readerCount
						if random.IntN(2) == 0 {
							request, count = exclusive, &writerCount
						}
						attemptContext, cancel := context.WithTimeout(ctx, time.Microsecond<<random.IntN(22))
						if holder.SetRange(attemptContext, request) == nil {
							grantCount.Add(1)
							holdFor(random, count)
						}
						cancel()
					}
					holder.Close()
				}
			})
		}
		for round := range 9 {
			server := f.Servers()[round%3]
			time.Sleep(3 * time.Second)
			server.Kill()
			time.Sleep(3 * time.Second)
			server.Start()
		}
		cancel()
		group.Wait()
		require.Greater(t, grantCount.Load(), int64(100))
		testcluster.WaitUntil(t, time.Minute, "only the registrations remain", func() bool { return len(f.listSets()) == 2 })
		time.Sleep(time.Second)
		first.mutex.Lock()
		defer first.mutex.Unlock()
		require.Len(t, first.inodes, 1)
	})
}

func TestInterruptedDowngradeKeepsOnlyTheFormerLock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, second := f.startTables()
		holder, contender := first.addOwner(f.number, 0), second.addOwner(f.number, 0)
		former := lockfile.Range{Type: syscall.F_WRLCK, End: 10}
		findConflict := func(probe lockfile.Range) lockfile.Range {
			conflict, err := contender.FindRange(t.Context(), probe)
			require.NoError(t, err)
			return conflict
		}
		require.NoError(t, f.setRange(holder, former))
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(server.Name, "10.0.0.1", 20*time.Millisecond, 20*time.Millisecond)
		}
		for timeout := time.Millisecond; ; timeout += 5 * time.Millisecond {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			err := holder.SetRange(ctx, shared)
			if cancel(); err == nil {
				break
			}
			for range 50 {
				require.Equal(t, former, findConflict(shared))
				time.Sleep(5 * time.Millisecond)
			}
			require.EqualValues(t, syscall.F_UNLCK, findConflict(lockfile.Range{Type: syscall.F_WRLCK, Start: 11, End: 11}).Type)
		}
		require.NoError(t, errors.Join(first.WaitForUnlocks(t.Context(), f.number), f.setRange(contender, shared)))
	})
}

func TestRequestThatCommitsAfterItsTimeoutLeavesNoLock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, second := f.startTables()
		holder, contender := first.addOwner(f.number, 0), second.addOwner(f.number, 0)
		require.NoError(t, errors.Join(f.setRange(holder, shared), f.setRange(holder, unlock)))
		for _, server := range f.Servers() {
			server.Disk.SetStalled(true)
			time.AfterFunc(15*time.Second, func() { server.Disk.SetStalled(false) })
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, holder.SetRange(ctx, exclusive), context.DeadlineExceeded)
		time.Sleep(30 * time.Second)
		require.NoError(t, f.setRange(contender, exclusive))
	})
}

func TestUnlockDuringAnOutageFollowsIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, second := f.startTables()
		holder, contender := first.addOwner(f.number, 0), second.addOwner(f.number, 0)
		require.NoError(t, f.setRange(holder, exclusive))
		time.Sleep(5 * time.Minute) // The session of the holder expires.
		require.ErrorIs(t, f.setRange(contender, shared), syscall.EAGAIN)
		for _, server := range f.Servers()[1:] {
			server.Kill()
		}
		holder.Close()
		time.Sleep(time.Minute)
		for _, server := range f.Servers()[1:] {
			server.Start()
		}
		testcluster.WaitUntil(t, time.Minute, "the lock has ended", func() bool { return f.setRange(contender, exclusive) == nil })
	})
}

func TestOnlyAMountWithLocksStaysRegistered(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		table := f.startTable(describeBoot("10.0.0.1", 1))
		for range 2 {
			holder := table.addOwner(f.number, 0)
			require.NoError(t, f.setRange(holder, shared))
			time.Sleep(2 * idleTimeout)
			require.Len(t, f.listSets(), 2)
			holder.Close()
			time.Sleep(2 * idleTimeout)
			require.Empty(t, f.listSets())
		}
	})
}

func TestNextBootReleasesOnlyItsMachine(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		crashed, other := f.startTables()
		contender := other.addOwner(f.number, 0)
		require.NoError(t, f.setRange(crashed.addOwner(f.number, 0), exclusive))
		require.NoError(t, crashed.Close(t.Context(), false))
		version := f.getVersion()
		for _, mount := range []Mount{describeBoot("10.0.0.1", 1), describeBoot("10.0.0.3", 2), {HostName: "10.0.0.1", Machine: 2, Boot: 2}} {
			f.startTable(mount).ReleaseEndedMounts(t.Context())
			require.ErrorIs(t, f.setRange(contender, shared), syscall.EAGAIN)
		}
		f.startTable(describeBoot("10.0.0.1", 2)).ReleaseEndedMounts(t.Context())
		require.Empty(t, f.listSets())
		require.NotEqual(t, version, f.getVersion())
	})
}

func TestOnlyAProcessThatIsGoneHasEnded(t *testing.T) {
	own := DescribeMount("/mnt")
	reused, absent, foreign := own, own, own
	reused.StartTime += "0"
	absent.ProcessID, foreign.ProcessID, foreign.Namespace = math.MaxInt32, math.MaxInt32, own.Namespace+1
	self, _ := os.Readlink("/proc/self")
	require.Equal(t, []bool{false, self == fmt.Sprint(os.Getpid()), true, false}, []bool{own.hasEnded(own), own.hasEnded(reused), own.hasEnded(absent), own.hasEnded(foreign)})
}

func TestReleasedHostCannotWriteUntilItUnlocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		paused, other := f.startTables()
		holder, contender, ctx := paused.addOwner(f.number, 0), other.addOwner(f.number, 0), t.Context()
		release := func(host string, hasEnded bool) error {
			_, err := ReleaseHosts(ctx, f.root, Release{[]string{host}, []uint64{paused.holderID}, hasEnded}, func(hosts []string) error { return f.Admin.BlockClient(ctx, hosts...) })
			return err
		}
		write := func() error {
			_, err := paused.root.ChangeExtents(ctx, f.number, client.NewVersionChange())
			return err
		}
		require.NoError(t, f.setRange(holder, lockfile.Range{Type: syscall.F_WRLCK, End: 10}))
		require.ErrorContains(t, release("10.0.0.2", false), "no such mount")
		require.NoError(t, release("10.0.0.1", false))
		require.ErrorIs(t, write(), client.ErrBlocked)
		require.NoError(t, f.setRange(contender, shared))

		require.NoError(t, f.Admin.UnblockClient(ctx, "10.0.0.1"))
		require.ErrorIs(t, write(), syscall.EKEYREVOKED)
		require.NoError(t, f.setRange(contender, unlock))
		require.ErrorIs(t, f.setRange(holder, exclusive), syscall.ENOLCK)
		require.NoError(t, f.setRange(holder, lockfile.Range{Type: syscall.F_UNLCK, End: 5}))
		require.ErrorIs(t, write(), syscall.EKEYREVOKED)
		require.NoError(t, errors.Join(f.setRange(holder, unlock), f.setRange(holder, exclusive), write()))

		require.NoError(t, errors.Join(release("10.0.0.1", false), release("10.0.0.1", true)))
		require.Len(t, f.listSets(), 1)
	})
}

func TestReleaseOfOneMountKeepsTheOthersOfItsHost(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		crashed, running := f.startTable(describeBoot("10.0.0.1", 1)), f.startTable(describeBoot("10.0.0.1", 1))
		require.NoError(t, errors.Join(f.setRange(crashed.addOwner(f.number, 0), shared), f.setRange(running.addOwner(f.number, 0), shared)))
		release := func(holderIDs ...uint64) client.LockSet {
			_, err := ReleaseHosts(t.Context(), f.root, Release{[]string{"10.0.0.1"}, holderIDs, true}, func([]string) error { return nil })
			set, readError := f.root.GetLocks(t.Context(), f.number, running.holderID)
			require.NoError(t, errors.Join(err, readError))
			return set
		}
		require.Len(t, release(crashed.holderID).Ranges, 1)
		require.Len(t, f.listSets(), 2)
		require.True(t, release().IsRevoked)
	})
}

func TestReleasedLockIsNotSharedWithAnotherOwner(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		paused, other := f.startTables()
		set := client.LockSet{Inode: f.number, HolderID: paused.holderID, IsRevoked: true}
		require.NoError(t, errors.Join(f.setRange(paused.addOwner(f.number, 0), shared), f.root.SetLocks(t.Context(), set)))
		require.ErrorIs(t, f.setRange(paused.addOwner(f.number, 0), shared), syscall.ENOLCK)
		set.IsRevoked = false
		require.NoError(t, errors.Join(f.root.SetLocks(t.Context(), set), f.setRange(other.addOwner(f.number, 0), exclusive)))
		require.ErrorIs(t, f.setRange(paused.addOwner(f.number, 0), shared), syscall.ENOLCK)
	})
}

// An operator revokes a set, and a recovery of its partition loses it.
func TestLostLockIsNeitherGrantedAgainNorRestored(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		table := f.startTable(describeBoot("10.0.0.1", 1))
		for _, isRevoked := range []bool{false, true} {
			holder := table.addOwner(f.number, 0)
			require.NoError(t, errors.Join(f.setRange(holder, lockfile.Range{Type: syscall.F_WRLCK, End: 10}), holder.Verify(t.Context())))
			require.NoError(t, f.root.SetLocks(t.Context(), client.LockSet{Inode: f.number, HolderID: table.holderID, IsRevoked: isRevoked}))
			for _, request := range []lockfile.Range{{Type: syscall.F_WRLCK, End: 10}, {Type: syscall.F_RDLCK, End: 10}, {Type: syscall.F_WRLCK, End: 5}, exclusive} {
				require.ErrorIs(t, f.setRange(holder, request), syscall.ENOLCK)
			}
			require.NoError(t, f.setRange(holder, lockfile.Range{Type: syscall.F_UNLCK, End: 5}))
			require.ErrorIs(t, holder.Verify(t.Context()), lockfile.ErrLost)
			require.NoError(t, errors.Join(f.setRange(holder, unlock), f.setRange(holder, exclusive), holder.Verify(t.Context()), f.setRange(holder, unlock)))
		}
	})
}

func TestReleaseOfASharedLockReplacesTheVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		crashed := f.startTable(describeBoot("10.0.0.1", 1))
		require.NoError(t, errors.Join(f.setRange(crashed.addOwner(f.number, 0), shared), crashed.Close(t.Context(), false)))
		version := f.getVersion()
		f.startTable(describeBoot("10.0.0.1", 2)).ReleaseEndedMounts(t.Context())
		require.NotEqual(t, version, f.getVersion())
	})
}

func TestRangesOfAFileAreBounded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		holder := f.startTable(describeBoot("10.0.0.1", 1)).addOwner(f.number, 0)
		for index := range uint64(inode.MaxLockRanges - 1) {
			holder.ranges = append(holder.ranges, client.LockRange{Start: 100 + 2*index, End: 100 + 2*index})
		}
		require.NoError(t, f.setRange(holder, lockfile.Range{Type: syscall.F_WRLCK, End: 2}))
		require.ErrorIs(t, f.setRange(holder, lockfile.Range{Type: syscall.F_WRLCK, Start: 10, End: 10}), syscall.ENOLCK)
		require.ErrorIs(t, f.setRange(holder, lockfile.Range{Type: syscall.F_UNLCK, Start: 1, End: 1}), syscall.ENOLCK)
		require.NoError(t, f.setRange(holder, unlock))
		require.Len(t, f.listSets(), 1)
	})
}
