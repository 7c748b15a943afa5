package client_test

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

const deepDirectory = "/a/b/c/d/e/f/g"

// createDeepDirectory crosses a partition boundary at every component.
func (f *fixture) createDeepDirectory(u user) {
	for end := 2; end <= len(deepDirectory); end += 2 {
		f.createRemoteDirectory(u, deepDirectory[:end])
	}
}

func TestWarmCacheMakesEachCallOneRequest(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createDeepDirectory(u)
		f.check(u.Stat(f.ctx, deepDirectory))
		temporary, final := deepDirectory+"/tmp", deepDirectory+"/final"
		for index, call := range []func() error{
			func() error { return getError(u.Create(f.ctx, temporary, 0o644)) },
			func() error { return u.Truncate(f.ctx, temporary, 100) },
			func() error { return u.Rename(f.ctx, temporary, final) },
			func() error { return getError(u.Stat(f.ctx, final)) },
			func() error { return getError(u.Stat(f.ctx, deepDirectory)) },
			func() error { return getError(u.ReadDirPage(f.ctx, deepDirectory, client.ListOptions{})) },
			func() error { return u.Unlink(f.ctx, final) },
		} {
			require.EqualValues(t, 1, u.countRequests(func() { require.NoError(t, call()) }), index)
		}
		require.EqualValues(t, 1, u.countRequests(func() { require.ErrorIs(t, getError(u.Stat(f.ctx, final)), syscall.ENOENT) }))
		require.Zero(t, u.countRequests(func() {
			entry, err := u.LookupAt(f.ctx, client.RootInode, "a")
			require.NoError(t, err)
			require.True(t, entry.IsDir())
		}))

		uncached := f.open(client.Config{DisablePathCache: true})
		// The first walk precedes any index of the last partition, where a name has been removed, so it is repeated.
		for _, walkCount := range []int{2, 1, 1} {
			require.EqualValues(t, walkCount*(strings.Count(deepDirectory, "/")+1), uncached.countRequests(func() { f.check(uncached.Stat(f.ctx, deepDirectory)) }))
		}
	})
}

func TestExpiredTimersAreRenewedOnUseAndInParallel(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createDeepDirectory(u)
		f.check(u.Stat(f.ctx, deepDirectory))
		require.Zero(t, u.countRequests(func() { time.Sleep(3 * leaseDuration) }))

		const delay = 20 * time.Millisecond
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(u.host, server.Name, delay, delay)
		}
		before := u.client.Statistics()
		require.Less(t, measure(func() { f.check(u.Stat(f.ctx, deepDirectory)) }), 3*delay)
		after := u.client.Statistics()
		require.Equal(t, before.CacheMissCount, after.CacheMissCount)
		require.Greater(t, after.RenewalCount, before.RenewalCount+1)
	})
}

func TestConcurrentCallsShareTheRenewalOfASlowServer(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Mkdir(f.ctx, "d", 0o755))
		f.check(u.Stat(f.ctx, "d"))
		time.Sleep(2 * leaseDuration)
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(u.host, server.Name, 100*time.Millisecond, 100*time.Millisecond)
		}
		require.EqualValues(t, 1, u.countRequests(func() {
			var calls sync.WaitGroup
			for range 50 {
				calls.Go(func() { assert.NoError(t, getError(u.LookupAt(f.ctx, client.RootInode, "d"))) })
			}
			calls.Wait()
		}))
	})
}

func TestTimerInUseIsRenewedBeforeItExpires(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createDeepDirectory(u)
		f.check(u.Stat(f.ctx, deepDirectory))
		for range 200 {
			time.Sleep(leaseDuration / 50)
			require.Zero(t, measure(func() {
				require.NoError(t, getError(u.LookupAt(f.ctx, client.RootInode, strings.TrimPrefix(deepDirectory, "/"))))
			}))
		}
		require.LessOrEqual(t, u.client.Statistics().RenewalCount, uint64(6*len(f.Servers())))
	})
}

func TestProbeOfTheCacheDoesNotPreventAnEarlyRenewal(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createDeepDirectory(u)
		name, _, _ := strings.Cut(strings.TrimPrefix(deepDirectory, "/"), "/")
		f.check(u.Stat(f.ctx, deepDirectory))
		expected, err := u.LookupAt(f.ctx, client.RootInode, name)
		require.NoError(t, err)
		for range 200 {
			time.Sleep(leaseDuration / 50)
			require.Equal(t, expected.Inode, u.GetCachedDirectory(client.RootInode, name))
		}
		time.Sleep(2 * leaseDuration)
		require.False(t, u.IsDirectoryCached(client.RootInode, name), "the timer has expired")
	})
}

func TestReadsRenewTheTimerWithoutExtraRequests(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Mkdir(f.ctx, "d", 0o755))
		f.check(u.Stat(f.ctx, "d"))
		for range 20 {
			time.Sleep(time.Second)
			f.check(u.Stat(f.ctx, "/"))
			require.Zero(t, u.countRequests(func() { require.NoError(t, getError(u.LookupAt(f.ctx, client.RootInode, "d"))) }))
		}
	})
}

// Scenario: a create follows another client's rename or replacement of a directory that is cached.
func TestCreateFollowsTheRenameOfACachedDirectory(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		a, b := f.open(client.Config{}), f.open(client.Config{})
		for round := range 20 {
			f.check(b.Mkdir(f.ctx, "x", 0o755))
			f.check(a.Stat(f.ctx, "x"))
			replacement := f.check(b.Mkdir(f.ctx, "y", 0o755))
			require.Less(t, measure(func() { require.NoError(t, b.Rename(f.ctx, "y", "x")) }), 100*time.Millisecond)
			created := f.check(a.Create(f.ctx, "x/f", 0o644))
			require.Equal(t, created.Inode, f.check(b.StatAt(f.ctx, replacement.Inode, "f")).Inode)

			require.NoError(t, b.Rename(f.ctx, "x", fmt.Sprint("trash", round)))
			require.ErrorIs(t, getError(a.Create(f.ctx, "x/g", 0o644)), syscall.ENOENT)
		}
		require.GreaterOrEqual(t, a.client.Statistics().RevocationCount, uint64(40))
	})
}

func TestChmodRevokesCachedSearchPermission(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		owner, other := f.open(client.Config{}), f.open(client.Config{})
		guest := other.WithCredentials(client.Credentials{UID: 7, GID: 7})
		f.check(owner.MkdirAll(f.ctx, "a/b", 0o755))
		f.check(guest.Stat(f.ctx, "a/b"))
		require.NoError(t, owner.Chmod(f.ctx, "a", 0o700))
		require.ErrorIs(t, getError(guest.Stat(f.ctx, "a/b")), syscall.EACCES)

		// An entry that root has cached does not admit the guest.
		f.check(other.Stat(f.ctx, "a/b"))
		require.Zero(t, other.countRequests(func() { require.ErrorIs(t, getError(guest.Stat(f.ctx, "a/b")), syscall.EACCES) }))
	})
}

// Scenario: a client misses the revocations of changes that another makes while it is cut off.
func TestCutOffClientNeverServesTheOldState(t *testing.T) {
	for _, losesConnections := range []bool{false, true} {
		t.Run(fmt.Sprint("losesConnections=", losesConnections), func(t *testing.T) {
			runWithDefaults(t, func(t *testing.T, f *fixture) {
				a, b := f.open(client.Config{Timeout: time.Second}), f.open(client.Config{})
				f.check(b.MkdirAll(f.ctx, "old/inner", 0o755))
				f.check(b.Create(f.ctx, "deleted", 0o644))
				f.check(a.Stat(f.ctx, "old/inner"))
				f.check(a.Stat(f.ctx, "deleted"))
				require.ErrorIs(t, getError(a.Stat(f.ctx, "created")), syscall.ENOENT)

				f.Network.Isolate(a.host)
				require.Less(t, measure(func() {
					f.check(b.Create(f.ctx, "created", 0o644))
					require.NoError(t, b.Unlink(f.ctx, "deleted"))
				}), 100*time.Millisecond)
				require.InDelta(t, leaseDuration, measure(func() { require.NoError(t, b.Rename(f.ctx, "old", "new")) }), float64(time.Second))
				if losesConnections {
					require.ErrorIs(t, getError(a.LookupAt(f.ctx, client.RootInode, "old")), client.ErrUnavailable)
					for _, server := range f.Servers() {
						f.Network.ResetConnections(a.host, server.Name)
					}
					time.Sleep(3 * time.Second)
				}
				f.Network.HealAll()

				// A read renews the timer, which must not revive the entry.
				for err := client.ErrUnavailable; err != nil; err = getError(a.Stat(f.ctx, "created")) {
					require.ErrorIs(t, err, client.ErrUnavailable)
				}
				require.ErrorIs(t, getError(a.LookupAt(f.ctx, client.RootInode, "old")), syscall.ENOENT)
				require.ErrorIs(t, getError(a.Stat(f.ctx, "deleted")), syscall.ENOENT)
				f.check(a.Stat(f.ctx, "new/inner"))
			})
		})
	}
}

func TestGrantsOfADeposedLeaderAreNotRenewed(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		a, b := f.open(client.Config{}), f.open(client.Config{})
		f.check(b.Mkdir(f.ctx, "old", 0o755))
		f.check(a.Stat(f.ctx, "old"))
		leader := f.getPartition(client.RootInode).LeaderName
		for _, node := range f.Nodes() {
			f.Network.Cut(leader, node.Name)
		}
		f.Network.Cut(leader, b.host)
		renamed := make(chan error, 1)
		go func() { renamed <- b.Rename(f.ctx, "old", "new") }()
		for len(renamed) == 0 {
			_, _ = a.LookupAt(f.ctx, client.RootInode, "old")
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(t, <-renamed)
		require.ErrorIs(t, getError(a.LookupAt(f.ctx, client.RootInode, "old")), syscall.ENOENT)
	})
}

func TestClosedClientDelaysNoRename(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		a, b := f.open(client.Config{}), f.open(client.Config{})
		f.check(b.Mkdir(f.ctx, "old", 0o755))
		f.check(a.Stat(f.ctx, "old"))
		require.NoError(t, a.client.Close())
		require.Less(t, measure(func() { require.NoError(t, b.Rename(f.ctx, "old", "new")) }), 100*time.Millisecond)
		err := getError(a.LookupAt(f.ctx, client.RootInode, "old"))
		require.ErrorIs(t, err, client.ErrClosed)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestRenameAfterATransferWaitsForACutOffHolder(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		a, b := f.open(client.Config{Timeout: time.Second}), f.open(client.Config{})
		f.check(b.Mkdir(f.ctx, "old", 0o755))
		f.check(a.Stat(f.ctx, "old"))
		f.Network.Isolate(a.host)
		leader := f.getPartition(client.RootInode).LeaderName
		require.NoError(t, f.GetNode(leader).Stop())
		require.NoError(t, b.Rename(f.ctx, "old", "new"))
		require.ErrorIs(t, getError(a.LookupAt(f.ctx, client.RootInode, "old")), client.ErrUnavailable)
	})
}
