package client_test

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// runWithFullRoot runs a test in which the range of the root's partition is used up, so that the inode of
// every new entry of the root is in another partition.
func runWithFullRoot(t *testing.T, test func(t *testing.T, f *fixture)) {
	const rangeSize = 1000
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{RangeSize: rangeSize}, func(t *testing.T, f *fixture) {
		u, names := f.open(client.Config{}), generateNames("filler", rangeSize)
		f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(names)))
		require.NoError(t, errors.Join(u.UnlinkBatch(f.ctx, client.RootInode, names)...))
		test(t, f)
		f.RequireConsistent()
	})
}

func generateNames(prefix string, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("%s.%04d", prefix, index))
	}
	return names
}

// getCreateRequests gives each file its index as its size.
func getCreateRequests(names []string) (requests []client.CreateRequest) {
	for index, name := range names {
		requests = append(requests, client.CreateRequest{Path: name, Node: client.Node{
			Mode: 0o644, Initial: client.AttributeChange{Fields: client.FieldSize, Size: uint64(index)},
		}})
	}
	return requests
}

func (f *fixture) requireCreated(results []client.Result) []client.Result {
	for _, result := range results {
		require.NoError(f.t, result.Err)
	}
	return results
}

// requireListed checks that the root holds exactly the files that getCreateRequests described.
func (f *fixture) requireListed(u user, names []string, results []client.Result) {
	entries, err := u.ReadDir(f.ctx, "/")
	require.NoError(f.t, err)
	require.Equal(f.t, names, getNames(entries))
	for index, entry := range entries {
		require.Equal(f.t, results[index].Info.Inode, entry.Inode)
		require.Equal(f.t, results[index].Info.Attributes, entry.Attributes)
		require.EqualValues(f.t, index, entry.Attributes.Size)
	}
}

func TestListingReadsRemoteInodesInFewRequests(t *testing.T) {
	runWithFullRoot(t, func(t *testing.T, f *fixture) {
		u, names := f.open(client.Config{}), generateNames("frame", 2500)
		results := f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(names)))
		f.requireListed(u, names, results)
		time.Sleep(time.Second)
		requestCount := u.countRequests(func() { f.requireListed(u, names, results) })
		require.LessOrEqual(t, requestCount, uint64(1+len(f.listPartitions())))
	})
}

func TestConflictingMutationsDoNotShareATransaction(t *testing.T) {
	runWithFullRoot(t, func(t *testing.T, f *fixture) {
		const nameCount, copyCount = 100, 4
		u := f.open(client.Config{})
		var names []string
		for _, name := range generateNames("frame", nameCount) {
			for range copyCount {
				names = append(names, name)
			}
		}
		requireOneSuccessPerName := func(results []error, expected syscall.Errno) {
			successCounts := map[string]int{}
			for index, err := range results {
				if err == nil {
					successCounts[names[index]]++
				} else {
					require.ErrorIs(t, err, expected)
				}
			}
			for _, name := range names {
				require.Equal(t, 1, successCounts[name], name)
			}
		}
		var results []error
		for _, result := range u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(names)) {
			results = append(results, result.Err)
		}
		requireOneSuccessPerName(results, syscall.EEXIST)
		requireOneSuccessPerName(u.UnlinkBatch(f.ctx, client.RootInode, names), syscall.ENOENT)
	})
}

func TestBatchOfMkdirsCountsEveryLink(t *testing.T) {
	runWithFullRoot(t, func(t *testing.T, f *fixture) {
		u, requests := f.open(client.Config{}), getCreateRequests(generateNames("shot", 300))
		for index := range requests {
			requests[index].Node = client.Node{Mode: syscall.S_IFDIR | 0o755}
		}
		f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, requests))
		require.EqualValues(t, 2+len(requests), f.check(u.Stat(f.ctx, "/")).Attributes.LinkCount)
	})
}

// Each pair of moves would form a cycle, and each rmdir races with a create, while all wait for the same participants.
func TestConcurrentMovesAndRemovalsExcludeEachOther(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		const count = 100
		u := f.open(client.Config{DisablePathCache: true})
		f.Network.SetDelay(500*time.Microsecond, time.Millisecond)
		var calls sync.WaitGroup
		var moves, removals [count][2]error
		var numbers [count][3]uint64
		for index := range count {
			for position, prefix := range []string{"a", "b", "c"} {
				numbers[index][position] = f.check(u.Mkdir(f.ctx, fmt.Sprint("/", prefix, index), 0o755)).Inode
			}
		}
		for index := range count {
			for position, prefix := range []string{"a", "b"} {
				calls.Go(func() {
					moves[index][position] = u.RenameAt(f.ctx, client.RootInode, fmt.Sprint(prefix, index), numbers[index][1-position], "moved", client.RenameOptions{})
				})
			}
			calls.Go(func() { removals[index][0] = u.Rmdir(f.ctx, fmt.Sprint("/c", index)) })
			calls.Go(func() { removals[index][1] = getError(u.MkdirAt(f.ctx, numbers[index][2], "child", 0o755)) })
		}
		calls.Wait()
		for index := range count {
			require.NotEqual(t, moves[index][0] == nil, moves[index][1] == nil, moves[index])
			require.ErrorIs(t, errors.Join(moves[index][:]...), syscall.EINVAL)
			require.NotEqual(t, removals[index][0] == nil, removals[index][1] == nil, removals[index])
		}
		f.RequireConsistent()
	})
}

func TestBatchRetriesItsRequestsTogether(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		const delay, requestCount = 10 * time.Millisecond, 500
		u := f.open(client.Config{})
		f.check(u.Create(f.ctx, "/first", 0o644))
		f.Network.SetDelay(delay, delay)
		f.GetNode(f.getPartition(client.RootInode).LeaderName).Kill()
		requests := getCreateRequests(generateNames("frame", requestCount))
		elapsed := measure(func() { f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, requests)) })
		require.Less(t, elapsed, requestCount*delay, "less than one message delay per request")
	})
}

// A mutation that applied twice, or whose result was not stored, would fail with EEXIST or ENOENT.
func TestBatchesApplyOnceWhileServersLosePower(t *testing.T) {
	runWithFullRoot(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.Network.SetDelay(500*time.Microsecond, time.Millisecond)
		for round := range 12 {
			faultyNode := f.Servers()[round%len(f.Servers())]
			runWithFault := func(action func()) {
				var fault sync.WaitGroup
				fault.Go(func() {
					time.Sleep(time.Duration(3+2*round) * time.Millisecond)
					faultyNode.LosePower()
				})
				action()
				fault.Wait()
				faultyNode.Start()
				time.Sleep(3 * time.Second)
			}
			names := generateNames(fmt.Sprint("round", round), 600)
			var results []client.Result
			runWithFault(func() { results = f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(names))) })
			f.requireListed(u, names, results)
			runWithFault(func() { require.NoError(t, errors.Join(u.UnlinkBatch(f.ctx, client.RootInode, names)...)) })
		}
	})
}

// Links, renames and rmdirs that read another partition share transactions too. One that applied twice would fail.
func TestFetchingBatchesApplyOnceWhileServersLosePower(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, names := f.open(client.Config{}), generateNames("frame", 200)
		remote := f.createRemoteDirectory(u, "/remote").Inode
		f.Network.SetDelay(500*time.Microsecond, time.Millisecond)
		for round := range 6 {
			runWithFault := func(call func(index int, name string) error) {
				faultyNode, results := f.Servers()[round%len(f.Servers())], make([]error, len(names))
				var calls sync.WaitGroup
				for index, name := range names {
					calls.Go(func() { results[index] = call(index, name) })
				}
				time.Sleep(time.Duration(3+3*round) * time.Millisecond)
				faultyNode.LosePower()
				calls.Wait()
				require.NoError(t, errors.Join(results...))
				faultyNode.Start()
				time.Sleep(3 * time.Second)
			}
			files := f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(names)))
			linked := make([]client.FileInfo, len(names))
			runWithFault(func(index int, name string) (err error) {
				linked[index], err = u.LinkAt(f.ctx, files[index].Info.Inode, "", remote, name+".link")
				return err
			})
			for index, name := range names {
				require.Equal(t, f.check(u.StatAt(f.ctx, client.RootInode, name)).Attributes, linked[index].Attributes)
			}
			// Each round replaces the files of the previous one.
			runWithFault(func(_ int, name string) error {
				return u.RenameAt(f.ctx, client.RootInode, name, remote, name, client.RenameOptions{})
			})
			runWithFault(func(_ int, name string) error { return u.UnlinkAt(f.ctx, remote, name+".link") })
			runWithFault(func(_ int, name string) error { return getError(u.MkdirAt(f.ctx, client.RootInode, name, 0o755)) })
			runWithFault(func(_ int, name string) error { return u.RmdirAt(f.ctx, client.RootInode, name) })
			require.EqualValues(t, 3, f.check(u.Stat(f.ctx, "/")).Attributes.LinkCount)
		}
		f.RequireConsistent()
	})
}

func TestUnreachableClientDelaysNoRmdir(t *testing.T) {
	runWithFullRoot(t, func(t *testing.T, f *fixture) {
		u, holder, names := f.open(client.Config{}), f.open(client.Config{}), generateNames("shot", 100)
		for _, name := range names {
			f.check(u.MkdirAt(f.ctx, client.RootInode, name, 0o755))
		}
		const cachedIndex = 50
		f.check(holder.Create(f.ctx, "/"+names[cachedIndex]+"/file", 0o644))
		require.NoError(t, holder.Unlink(f.ctx, "/"+names[cachedIndex]+"/file"))
		f.Network.Isolate(holder.host)
		f.Network.SetDelay(500*time.Microsecond, time.Millisecond)
		results, durations := make([]error, len(names)), make([]time.Duration, len(names))
		var calls sync.WaitGroup
		for index, name := range names {
			calls.Go(func() {
				durations[index] = measure(func() { results[index] = u.RmdirAt(f.ctx, client.RootInode, name) })
			})
		}
		calls.Wait()
		require.NoError(t, errors.Join(results...))
		for index, duration := range durations {
			require.Less(t, duration, time.Second, "rmdir %d took %s", index, duration)
		}
	})
}
