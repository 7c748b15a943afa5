package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

const (
	// With this constant delay of every link, an interruption in each interval meets every step of a transaction.
	linkDelay = time.Millisecond
	stepCount = 16
)

// transactionFixture has a source and a destination directory, whose partitions share at most one server.
type transactionFixture struct {
	*world
	observer            *client.FileSystem
	source, destination uint64
	sourceServers       []string
}

func runWithTwoPartitions(t *testing.T, test func(t *testing.T, f *transactionFixture)) {
	skipWithProcesses(t)
	s := setup{cluster: testcluster.Config{ServerCount: 6, ManagerCount: 1}}
	s.cluster.Manager.DisableBalancing = true
	runWorld(t, s, func(t *testing.T, w *world) {
		f := &transactionFixture{world: w, observer: w.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 12})}
		w.waitUntilRepaired()
		partitions := w.listPartitions("show")
		directories := makeDirectoryPerPartition(t, f.observer, partitions)
		index := slices.IndexFunc(partitions, func(p *pb.PartitionInfo) bool {
			return len(p.Replicas) == 3 && hasMajority(p, getReplicaNames(partitions[1]))
		})
		require.Positive(t, index)
		f.source, f.destination = directories[partitions[1]], directories[partitions[index]]
		f.sourceServers = getReplicaNames(partitions[1])
		w.virtual.Network.SetDelay(linkDelay, linkDelay)
		test(t, f)
	})
}

func (f *transactionFixture) getOwner(directory uint64) (owner *pb.PartitionInfo) {
	f.waitUntil("the partition has a leader", func() bool {
		owner = findOwner(f.listPartitions("show"), directory)
		return owner.LeaderName != ""
	})
	return owner
}

func (f *transactionFixture) createFile(directory uint64, name string) uint64 {
	info, err := f.observer.CreateAt(f.t.Context(), directory, name, 0o644)
	require.NoError(f.t, err)
	return info.Inode
}

// interruptCall runs call on a new client, and interrupt in the middle of the given step. It returns call's error.
func (f *transactionFixture) interruptCall(step int, call func(context.Context, *client.FileSystem) error, interrupt func(host string, killClient func())) (err error) {
	dialed, host := f.virtual.Dial(client.Config{})
	defer dialed.Close()
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	caller, err := dialed.OpenFileSystem(ctx, "show")
	require.NoError(f.t, err)
	_, err = caller.StatAt(ctx, f.source, "")
	require.NoError(f.t, err)
	var calls sync.WaitGroup
	calls.Go(func() { err = call(ctx, caller) })
	time.Sleep(time.Duration(step)*linkDelay + linkDelay/2)
	interrupt(host, func() {
		f.virtual.Network.Crash(host)
		cancel()
	})
	calls.Wait()
	return err
}

// Scenarios 9 and 10. A cut of the coordinator's input leaves its decision proposed but not applied: if it or a
// participant then aborted, the rename would apply in one partition only.
func TestRenameAppliesOnceWhenInterruptedAtEachStep(t *testing.T) {
	for name, interrupt := range map[string]func(f *transactionFixture, host, coordinator, participant string){
		"coordinator killed": func(f *transactionFixture, _, coordinator, _ string) { f.applyToNodes(f.control.Restart, coordinator) },
		"participant killed": func(f *transactionFixture, _, _, participant string) { f.applyToNodes(f.control.Restart, participant) },
		"replies lost": func(f *transactionFixture, host, coordinator, participant string) {
			f.virtual.Network.ResetConnections(host, coordinator)
			f.virtual.Network.ResetConnections(coordinator, participant)
		},
		"input of the coordinator cut": func(f *transactionFixture, _, coordinator, _ string) {
			// The followers receive the decision, but can neither acknowledge it nor elect a leader that resolves it.
			for _, follower := range f.sourceServers {
				for _, peer := range f.sourceServers {
					if follower != coordinator {
						f.virtual.Network.CutOneWay(follower, peer)
					}
				}
			}
			time.Sleep(2 * time.Second)
			f.virtual.Network.HealAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTwoPartitions(t, func(t *testing.T, f *transactionFixture) {
				for step := range stepCount {
					name := fmt.Sprint("frame-", step)
					moved, replaced := f.createFile(f.source, name), f.createFile(f.destination, name)
					coordinator, participant := f.getOwner(f.source).LeaderName, f.getOwner(f.destination).LeaderName
					require.NoError(t, f.interruptCall(step, func(ctx context.Context, caller *client.FileSystem) error {
						return caller.RenameAt(ctx, f.source, name, f.destination, name, client.RenameOptions{})
					}, func(host string, _ func()) { interrupt(f, host, coordinator, participant) }))

					info, err := f.observer.StatAt(t.Context(), f.destination, name)
					require.NoError(t, err)
					require.Equal(t, moved, info.Inode)
					require.EqualValues(t, 1, info.Attributes.LinkCount)
					_, err = f.observer.StatAt(t.Context(), f.source, name)
					require.ErrorIs(t, err, syscall.ENOENT)
					_, err = f.observer.StatAt(t.Context(), replaced, "")
					require.ErrorIs(t, err, syscall.ESTALE)
					time.Sleep(time.Second)
				}
			})
		})
	}
}

// Scenario 7. The final fsck would report an inode without a name.
func TestCreationIsAtomicWhenItsClientAndCoordinatorDie(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *transactionFixture) {
		for step := range stepCount {
			coordinator := f.getOwner(f.source).LeaderName
			_ = f.interruptCall(step, func(ctx context.Context, caller *client.FileSystem) error {
				_, err := caller.MkdirAt(ctx, f.source, fmt.Sprint(step), 0o755)
				return err
			}, func(_ string, killClient func()) {
				killClient()
				f.applyToNodes(f.control.Restart, coordinator)
			})
			time.Sleep(2 * time.Second)
		}
		entries, err := f.observer.ReadDirAt(t.Context(), f.source, "")
		require.NoError(t, err)
		require.NotEmpty(t, entries)
		require.Less(t, len(entries), stepCount)
		for _, entry := range entries {
			f.createFile(entry.Inode, "file")
		}
	})
}

// While the coordinator's partition is down, its intent blocks one name with a retryable error and never an errno.
func TestIntentOfALostCoordinatorBlocksOnlyItsName(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *transactionFixture) {
		blockedCount, prober := 0, f.openFileSystem("show", shortTimeout)
		for step := range stepCount {
			name := fmt.Sprint("frame-", step)
			f.createFile(f.source, name)
			_ = f.interruptCall(step, func(ctx context.Context, caller *client.FileSystem) error {
				return caller.RenameAt(ctx, f.source, name, f.destination, name, client.RenameOptions{})
			}, func(_ string, killClient func()) {
				killClient()
				f.applyToNodes(f.control.Kill, f.sourceServers...)
			})
			f.createFile(f.destination, name+".other")
			page, outageErr := prober.ReadDirPageAt(t.Context(), f.destination, "", client.ListOptions{NamesOnly: true})
			if errors.Is(outageErr, client.ErrUnavailable) {
				blockedCount++
				_, err := prober.StatAt(t.Context(), f.destination, name+".other")
				require.NoError(t, err)
				_, err = prober.LookupAt(t.Context(), f.destination, name)
				require.ErrorIs(t, err, client.ErrUnavailable)
				_, err = prober.CreateAt(t.Context(), f.destination, name, 0o644)
				require.True(t, errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknownOutcome), "%v", err)
			}
			f.applyToNodes(f.control.Restart, f.sourceServers...)
			_, sourceErr := f.observer.StatAt(t.Context(), f.source, name)
			_, destinationErr := f.observer.StatAt(t.Context(), f.destination, name)
			require.NotEqual(t, sourceErr == nil, destinationErr == nil, "step %d: %v; %v", step, sourceErr, destinationErr)
			if !errors.Is(outageErr, client.ErrUnavailable) {
				require.NoError(t, outageErr)
				require.Equal(t, slices.Contains(getNames(page.Entries, client.DirEntry.Name), name), destinationErr == nil, "step %d", step)
			}
			f.waitUntilRepaired()
		}
		require.Positive(t, blockedCount)
	})
}

// Scenario 11.
func TestExactlyOneOfTwoCrossingMovesSucceeds(t *testing.T) {
	runWorld(t, setup{}, func(t *testing.T, w *world) {
		ctx := t.Context()
		movers := []*client.FileSystem{w.createFileSystem("show", client.FileSystemOptions{}), w.openFileSystem("show", 0)}
		for round := range 1000 {
			top := fmt.Sprint("/", round)
			for _, path := range []string{"/a/c", "/b/d/e"} {
				_, err := movers[0].MkdirAll(ctx, top+path, 0o755)
				require.NoError(t, err)
			}
			var errs [2]error
			var moves sync.WaitGroup
			moves.Go(func() { errs[0] = movers[0].Rename(ctx, top+"/a", top+"/b/d/e/a") })
			moves.Go(func() { errs[1] = movers[1].Rename(ctx, top+"/b/d", top+"/a/c/d") })
			moves.Wait()
			require.NotEqual(t, errs[0] == nil, errs[1] == nil, "round %d: %v", round, errs)
			err := errors.Join(errs[:]...)
			assert.True(t, errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.ENOENT), "round %d: %v", round, err)
		}
	})
}
