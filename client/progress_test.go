package client_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

var contendingCallerCount = flag.Int("contending-callers", 16, "concurrent callers in the tests of contention with high latencies")

var namespaceErrors = []error{syscall.ENOENT, syscall.EEXIST, syscall.EISDIR, syscall.ENOTDIR, syscall.EPERM}

// maxCommitsPerCall covers the registration of a path, a refused attempt and a transaction with an edge.
const maxCommitsPerCall = 10

// latencies are those of every server's disk and of every link.
type latencies struct{ sync, roundTrip time.Duration }

var slowLatencies = []latencies{
	{300 * time.Millisecond, time.Millisecond}, {time.Second, time.Millisecond}, {3 * time.Second, time.Millisecond}, {time.Millisecond, 50 * time.Millisecond},
}

func (l latencies) String() string { return fmt.Sprintf("sync=%s,round-trip=%s", l.sync, l.roundTrip) }

// getCommitDuration is the longest commit: it waits for the running sync, and then for its own. The reads before it, their
// confirmations and the request take a few round trips.
func (l latencies) getCommitDuration() time.Duration { return 2*l.sync + 5*l.roundTrip }

func (f *fixture) setLatencies(l latencies) {
	f.Network.SetDelay(l.roundTrip/2, l.roundTrip/2)
	for _, server := range f.Servers() {
		server.Disk.SetSyncLatency(l.sync)
	}
}

// runWithLatencies runs test once for each element of list, with the directories /0 to /3 in four partitions.
func runWithLatencies(t *testing.T, list []latencies, test func(t *testing.T, f *fixture, l latencies)) {
	t.Parallel()
	for _, l := range list {
		t.Run(l.String(), func(t *testing.T) {
			runWithCluster(t, testcluster.Config{ServerCount: 4}, client.FileSystemOptions{OpenPartitions: 4}, func(t *testing.T, f *fixture) {
				u := f.open(client.Config{})
				for index, partition := range f.listPartitions()[:4] {
					f.createDirectoryIn(u, fmt.Sprint("/", index), partition.Start)
				}
				test(t, f, l)
				f.setLatencies(latencies{})
				f.RequireConsistent()
			})
		})
	}
}

func (u user) exchange(f *fixture, first, second string) error {
	return u.RenameAt(f.ctx, client.RootInode, first, client.RootInode, second, client.RenameOptions{Exchange: true})
}

// Each mutation is the first after the latencies have risen, so no server has measured them.
func TestEveryMutationCompletesAloneWithHighLatencies(t *testing.T) {
	runWithLatencies(t, slowLatencies, func(t *testing.T, f *fixture, l latencies) {
		u, partitions := f.open(client.Config{Timeout: time.Minute}), f.listPartitions()
		mutations := map[string]func(name string) error{
			"create":               func(name string) error { return getError(u.Create(f.ctx, "/1/"+name+"new", 0o644)) },
			"mkdir":                func(name string) error { return getError(u.Mkdir(f.ctx, "/1/"+name+"new", 0o755)) },
			"link":                 func(name string) error { return getError(u.Link(f.ctx, "/1/"+name+"file", "/2/"+name+"new")) },
			"unlink":               func(name string) error { return u.Unlink(f.ctx, "/1/"+name+"file") },
			"rmdir":                func(name string) error { return u.Rmdir(f.ctx, "/1/"+name+"directory") },
			"chmod of a file":      func(name string) error { return u.Chmod(f.ctx, "/1/"+name+"file", 0o600) },
			"chmod of a parent":    func(string) error { return u.Chmod(f.ctx, "/1", 0o755) },
			"setxattr":             func(name string) error { return u.SetXattr(f.ctx, "/1/"+name+"file", "user.key", nil, 0) },
			"replace a file":       func(name string) error { return u.Rename(f.ctx, "/1/"+name+"file", "/2/"+name+"file") },
			"replace a link":       func(name string) error { return u.Rename(f.ctx, "/1/"+name+"link", "/2/"+name+"link") },
			"move a directory":     func(name string) error { return u.Rename(f.ctx, "/1/"+name+"directory", "/2/"+name+"new") },
			"replace a directory":  func(name string) error { return u.Rename(f.ctx, "/1/"+name+"directory", "/2/"+name+"directory") },
			"exchange files":       func(name string) error { return u.exchange(f, "/1/"+name+"file", "/2/"+name+"file") },
			"exchange directories": func(name string) error { return u.exchange(f, "/1/"+name+"directory", "/2/"+name+"directory") },
		}
		for name, mutate := range mutations {
			f.setLatencies(latencies{})
			time.Sleep(l.getCommitDuration())
			for index, parent := range []string{"/1/", "/2/"} {
				// The inodes are in neither parent's partition, and other partitions hold copies of the edges.
				f.createDirectoryIn(u, parent+name+"directory", partitions[3*index].Start)
				f.check(u.Create(f.ctx, "/3/file", 0o644))
				require.NoError(t, u.Rename(f.ctx, "/3/file", parent+name+"file"))
				f.check(u.Symlink(f.ctx, "/3", parent+name+"link"))
				for _, path := range slices.Repeat([]string{"directory/absent", "link/absent"}, 3) {
					require.Error(t, getError(u.Stat(f.ctx, parent+name+path)))
				}
			}
			f.setLatencies(l)
			require.Less(t, measure(func() { require.NoError(t, mutate(name), name) }), maxCommitsPerCall*l.getCommitDuration(), name)
		}
	})
}

// No open partition answers within the timeout of the first attempt.
func TestMkdirBelowSealedPartitionCompletesWithHighLatencies(t *testing.T) {
	t.Parallel()
	for _, l := range slowLatencies {
		t.Run(l.String(), func(t *testing.T) {
			runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 8, PartitionThreshold: 100}, func(t *testing.T, f *fixture) {
				u := f.open(client.Config{})
				for _, name := range generateNames("file", 120) {
					f.check(u.Create(f.ctx, name, 0o644))
				}
				time.Sleep(5 * time.Second)
				f.setLatencies(l)
				defer f.setLatencies(latencies{})
				require.NotEqual(t, f.getPartition(client.RootInode).Id, f.getPartition(f.check(u.Mkdir(f.ctx, "directory", 0o755)).Inode).Id)
			})
		})
	}
}

// runCallers has callerCount callers make calls until each has made callCount. It returns the calls per second, and the longest call.
func (f *fixture) runCallers(callerCount, callCount int, call func(u user, random *rand.Rand) error) (rate float64, longest time.Duration) {
	users := make([]user, 4)
	for index := range users {
		users[index] = f.open(client.Config{Timeout: 24 * time.Hour})
	}
	var mutex sync.Mutex
	var callers errgroup.Group
	var totalCount, finishedCount atomic.Int64
	startTime := time.Now()
	for index := range callerCount {
		callers.Go(func() (err error) {
			for random, count := rand.New(rand.NewPCG(1, uint64(index))), 0; finishedCount.Load() < int64(callerCount) && err == nil; count++ {
				duration := measure(func() { err = call(users[index%len(users)], random) })
				mutex.Lock()
				longest = max(longest, duration)
				mutex.Unlock()
				if totalCount.Add(1); count+1 == callCount || err != nil {
					finishedCount.Add(1)
				}
			}
			return err
		})
	}
	require.NoError(f.t, callers.Wait())
	return float64(totalCount.Load()) / time.Since(startTime).Seconds(), longest
}

// createContendedNames returns six paths with three parents in three partitions.
func (f *fixture) createContendedNames(create func(u user, path string) error) (paths []string) {
	u := f.open(client.Config{})
	for index := range 6 {
		paths = append(paths, fmt.Sprintf("/%d/name%d", 1+index/2, index))
		require.NoError(f.t, create(u, paths[index]))
	}
	return paths
}

// measureContention returns the calls per second of a single caller and of callerCount callers, and the longest call of those.
func (f *fixture) measureContention(l latencies, callerCount, callCount int, call func(u user, random *rand.Rand) error) (singleRate, rate float64, longest time.Duration) {
	f.setLatencies(l)
	singleRate, _ = f.runCallers(1, 10, call)
	rate, longest = f.runCallers(callerCount, callCount, call)
	f.t.Logf("%.3f calls/s alone; %.3f calls/s and at most %s with %d callers", singleRate, rate, longest, callerCount)
	return singleRate, rate, longest
}

// requireCombinedProgress is requireFairProgress for calls that join the transactions of older ones. Each that does so raises the rate,
// and delays nobody. So the rate does not bound the wait of a call that misses those transactions between two of its requests.
func (f *fixture) requireCombinedProgress(l latencies, callerCount, callCount int, call func(u user, random *rand.Rand) error) {
	singleRate, rate, longest := f.measureContention(l, callerCount, callCount, call)
	require.Greater(f.t, rate, 2*singleRate)
	require.Less(f.t, longest.Seconds(), float64(callerCount)/singleRate, "a call waits for at most one call of each other caller")
}

// requireFairProgress compares callerCount contending callers with a single one.
func (f *fixture) requireFairProgress(l latencies, callerCount, callCount int, call func(u user, random *rand.Rand) error) {
	singleRate, rate, longest := f.measureContention(l, callerCount, callCount, call)
	require.Greater(f.t, rate, singleRate/2)
	require.Less(f.t, longest.Seconds(), 3*float64(callerCount)/rate, "a call waits for about one call of each other caller")
}

func (f *fixture) requireFairExchanges(l latencies, callerCount, callCount int) {
	paths := f.createContendedNames(func(u user, path string) error { return getError(u.Mkdir(f.ctx, path, 0o755)) })
	f.requireFairProgress(l, callerCount, callCount, func(u user, random *rand.Rand) error {
		order := random.Perm(len(paths))
		return u.exchange(f, paths[order[0]], paths[order[1]])
	})
}

func TestHundredsOfContendingExchangesDoNotDeadlock(t *testing.T) {
	runWithLatencies(t, []latencies{{time.Millisecond, time.Millisecond}}, func(_ *testing.T, f *fixture, l latencies) { f.requireFairExchanges(l, 700, 1) })
}

// The reads and the claims of one exchange take several times as long as its commits.
func TestManyContendingExchangesKeepTheirRateOnSlowNetwork(t *testing.T) {
	runWithLatencies(t, slowLatencies[3:], func(_ *testing.T, f *fixture, l latencies) { f.requireFairExchanges(l, 150, 1) })
}

func TestContendingExchangesCompleteWithHighLatencies(t *testing.T) {
	runWithLatencies(t, slowLatencies, func(_ *testing.T, f *fixture, l latencies) { f.requireFairExchanges(l, *contendingCallerCount, 1) })
}

func TestContendingMutationsOfEveryKindCompleteWithHighLatencies(t *testing.T) {
	runWithLatencies(t, slowLatencies, func(_ *testing.T, f *fixture, l latencies) {
		paths := f.createContendedNames(func(u user, path string) error { return getError(u.Create(f.ctx, path, 0o644)) })
		f.setLatencies(l)
		rate, longest := f.runCallers(*contendingCallerCount, 2, func(u user, random *rand.Rand) error {
			order := random.Perm(len(paths))
			first, second := paths[order[0]], paths[order[1]]
			err := []func() error{
				func() error { return getError(u.Create(f.ctx, first, 0o644)) },
				func() error { return getError(u.Mkdir(f.ctx, first, 0o755)) },
				func() error { return getError(u.Symlink(f.ctx, "/0", first)) },
				func() error { return getError(u.Link(f.ctx, first, second)) },
				func() error { return u.Rename(f.ctx, first, second) },
				func() error { return u.exchange(f, first, second) },
				func() error { return u.Chmod(f.ctx, first, 0o755) },
				func() error { return u.Unlink(f.ctx, first) },
				func() error { return u.Rmdir(f.ctx, first) },
			}[random.IntN(9)]()
			return ignoreNamespaceError(err)
		})
		f.t.Logf("%.3f calls/s and at most %s", rate, longest)
		require.Less(f.t, longest, time.Duration(*contendingCallerCount)*maxCommitsPerCall*l.getCommitDuration())
	})
}

// ignoreNamespaceError returns nil for the errnos that concurrent changes of a name cause.
func ignoreNamespaceError(err error) error {
	if slices.ContainsFunc(namespaceErrors, func(expected error) bool { return errors.Is(err, expected) }) {
		return nil
	}
	return err
}

// All calls of a kind change one name or one inode, and most of them need several partitions.
func TestContentionDoesNotHalveTheRateOfAnyKindOfMutation(t *testing.T) {
	t.Parallel()
	replace := func(f *fixture, u user, random *rand.Rand, create func(path string) error) error {
		path := fmt.Sprintf("/%d/new%d", 2+random.IntN(2), random.Uint64())
		return errors.Join(create(path), u.Rename(f.ctx, path, "/1/name"))
	}
	for kind, call := range map[string]func(f *fixture, u user, random *rand.Rand) error{
		"mkdir and rmdir": func(f *fixture, u user, _ *rand.Rand) error {
			return errors.Join(ignoreNamespaceError(getError(u.Mkdir(f.ctx, "/1/name", 0o755))), ignoreNamespaceError(u.Rmdir(f.ctx, "/1/name")))
		},
		"link and unlink": func(f *fixture, u user, random *rand.Rand) error {
			path := fmt.Sprintf("/%d/new%d", 1+random.IntN(2), random.Uint64())
			return errors.Join(getError(u.Link(f.ctx, "/1/file", path)), u.Unlink(f.ctx, path))
		},
		"change attributes": func(f *fixture, u user, _ *rand.Rand) error {
			return errors.Join(u.Chmod(f.ctx, "/1/file", 0o600), u.SetXattr(f.ctx, "/1/file", "user.key", nil, 0))
		},
		"chmod of an ancestor": func(f *fixture, u user, _ *rand.Rand) error {
			return errors.Join(getError(u.Stat(f.ctx, "/1/file")), u.Chmod(f.ctx, "/", 0o755))
		},
		"replace a file": func(f *fixture, u user, random *rand.Rand) error {
			return replace(f, u, random, func(path string) error { return getError(u.Create(f.ctx, path, 0o644)) })
		},
		"replace a link": func(f *fixture, u user, random *rand.Rand) error {
			return replace(f, u, random, func(path string) error { return getError(u.Symlink(f.ctx, "/0", path)) })
		},
		"replace a directory": func(f *fixture, u user, random *rand.Rand) error {
			return replace(f, u, random, func(path string) error { return getError(u.Mkdir(f.ctx, path, 0o755)) })
		},
	} {
		t.Run(kind, func(t *testing.T) {
			runWithLatencies(t, slowLatencies, func(t *testing.T, f *fixture, l latencies) {
				u := f.open(client.Config{})
				f.check(u.Create(f.ctx, "/3/file", 0o644))
				require.NoError(t, u.Rename(f.ctx, "/3/file", "/1/file"))
				requireProgress := f.requireFairProgress
				if l.roundTrip > l.sync && (kind == "replace a file" || kind == "replace a link") {
					requireProgress = f.requireCombinedProgress
				}
				requireProgress(l, *contendingCallerCount, 1, func(u user, random *rand.Rand) error { return call(f, u, random) })
			})
		})
	}
}

// The reads of the ancestors outlast two of the client's requests.
func TestMoveBelowManyAncestorsCompletesOnSlowNetwork(t *testing.T) {
	runWithLatencies(t, slowLatencies[3:], func(t *testing.T, f *fixture, l latencies) {
		u, deepest := f.open(client.Config{Timeout: time.Minute}), client.RootInode
		for range 400 {
			deepest = f.check(u.MkdirAt(f.ctx, deepest, "d", 0o755)).Inode
		}
		f.setLatencies(l)
		require.Greater(t, measure(func() {
			require.NoError(t, u.RenameAt(f.ctx, client.RootInode, "1", deepest, "moved", client.RenameOptions{}))
		}), 20*time.Second)
	})
}

// The revocation takes more messages than fit into the timeout of one.
func TestChmodRevokesManyEdgesOnSlowNetwork(t *testing.T) {
	runWithLatencies(t, []latencies{{time.Millisecond, 200 * time.Millisecond}}, func(t *testing.T, f *fixture, l latencies) {
		var scans errgroup.Group
		scans.SetLimit(256)
		u := f.open(client.Config{})
		for _, name := range generateNames("/1/job", 5000) {
			scans.Go(func() error {
				_, err := u.Mkdir(f.ctx, name, 0o755)
				for range 2 {
					_, _ = u.Stat(f.ctx, name+"/absent")
				}
				return err
			})
		}
		require.NoError(t, scans.Wait())
		f.setLatencies(l)
		require.NoError(t, u.Chmod(f.ctx, "/1", 0o700))
	})
}
