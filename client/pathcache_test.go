package client_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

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
	})
}

func TestCachedPathChecksTheGenerationOfItsStart(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.MkdirAll(f.ctx, "a/b", 0o755))
		f.check(u.Create(f.ctx, "a/b/file", 0o644))
		start := f.check(u.WithContents().Stat(f.ctx, "a"))
		stale := u.WithGeneration(start.Inode, start.Contents.Generation+1)
		require.ErrorIs(t, getError(stale.StatAt(f.ctx, start.Inode, "b")), syscall.ESTALE)
		require.ErrorIs(t, getError(stale.ReadDirAt(f.ctx, start.Inode, "b")), syscall.ESTALE)
		require.ErrorIs(t, stale.UnlinkAt(f.ctx, start.Inode, "b/file"), syscall.ESTALE)
		require.NoError(t, u.WithGeneration(start.Inode, start.Contents.Generation).UnlinkAt(f.ctx, start.Inode, "b/file"))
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
		require.ErrorIs(t, getError(guest.Stat(f.ctx, "a/b")), syscall.EACCES)
	})
}

// Scenario: a client has cached the paths of changes that another makes while it is cut off.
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
				require.Less(t, measure(func() { require.NoError(t, b.Rename(f.ctx, "old", "new")) }), 100*time.Millisecond)
				if losesConnections {
					require.ErrorIs(t, getError(a.LookupAt(f.ctx, client.RootInode, "old")), client.ErrUnavailable)
					for _, server := range f.Servers() {
						f.Network.ResetConnections(a.host, server.Name)
					}
					time.Sleep(3 * time.Second)
				}
				f.Network.HealAll()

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

func TestDeposedLeaderResolvesNoRenamedDirectory(t *testing.T) {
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
		f.check(u.Symlink(f.ctx, "b/c", "/a/link"))
		f.check(u.Stat(f.ctx, "/a/link/d/e/f/g"))
		f.check(u.Stat(f.ctx, deepDirectory))
		temporary, final := deepDirectory+"/tmp", deepDirectory+"/final"
		batch := []string{deepDirectory + "/1", deepDirectory + "/2", deepDirectory + "/3"}
		for index, call := range []func() error{
			func() error { return getError(u.Create(f.ctx, temporary, 0o644)) },
			func() error { return u.Truncate(f.ctx, temporary, 100) },
			func() error { return u.Rename(f.ctx, temporary, final) },
			func() error { return getError(u.Stat(f.ctx, final)) },
			func() error { return getError(u.Stat(f.ctx, "/a/link/d/e/f/g/final")) },
			func() error { return getError(u.Stat(f.ctx, deepDirectory)) },
			func() error { return getError(u.ReadDirPage(f.ctx, deepDirectory, client.ListOptions{})) },
			func() error { return u.Rename(f.ctx, final, "/a/b/final") },
			func() error { return u.Unlink(f.ctx, "/a/b/final") },
			func() error { return u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(batch))[2].Err },
			func() error { return errors.Join(u.UnlinkBatch(f.ctx, client.RootInode, batch)...) },
		} {
			require.EqualValues(t, 1, u.countRequests(func() { require.NoError(t, call()) }), index)
		}
		require.EqualValues(t, 1, u.countRequests(func() { require.ErrorIs(t, getError(u.Stat(f.ctx, final)), syscall.ENOENT) }))

		uncached := f.open(client.Config{DisablePathCache: true})
		// The first walk precedes any index of the last partition, where a name has been removed, so it is repeated.
		for _, walkCount := range []int{2, 1, 1} {
			require.EqualValues(t, walkCount*(strings.Count(deepDirectory, "/")+1), uncached.countRequests(func() { f.check(uncached.Stat(f.ctx, deepDirectory)) }))
		}
	})
}

func TestNoErrorComesFromUncheckedHints(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, other := f.open(client.Config{}), f.open(client.Config{})
		f.check(other.Mkdir(f.ctx, "d", 0o755))
		f.check(other.Symlink(f.ctx, "loop", "loop"))
		require.ErrorIs(t, getError(u.Stat(f.ctx, "loop")), syscall.ELOOP)
		require.NoError(t, other.Unlink(f.ctx, "loop"))
		f.check(other.Symlink(f.ctx, "d", "loop"))
		f.check(u.Stat(f.ctx, "loop"))

		require.NoError(t, other.Rmdir(f.ctx, "d"))
		node := client.Node{Initial: client.AttributeChange{Fields: client.FieldLayout, Layout: make([]byte, 1<<17)}}
		require.ErrorIs(t, getError(u.Mknod(f.ctx, "d/file", node)), syscall.ENOENT, "the error of the path precedes that of the layout")
	})
}

func TestEveryCallFollowsAReplacedAncestor(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, other := f.open(client.Config{}), f.open(client.Config{DisablePathCache: true})
		batch := []string{"/top/d/1", "/top/d/2", "/top/e/3", "/top/d/4"}
		joinResults := func(results []client.Result) (err error) {
			for _, result := range results {
				err = errors.Join(err, result.Err)
			}
			return err
		}
		for index, call := range []func() error{
			func() error { return getError(u.Create(f.ctx, "/top/d/new", 0o644)) },
			func() error { return getError(u.MkdirAll(f.ctx, "/top/d/new/new", 0o755)) },
			func() error { return u.Rename(f.ctx, "/top/d/file", "/top/e/new") },
			func() error { return getError(u.Link(f.ctx, "/top/d/file", "/top/e/new")) },
			func() error { return u.Chmod(f.ctx, "/top/d/file", 0o600) },
			func() error { return u.Chmod(f.ctx, "/top/d", 0o700) },
			func() error { return u.SetXattr(f.ctx, "/top/d", "user.a", nil, 0) },
			func() error { return u.Rmdir(f.ctx, "/top/d/directory") },
			func() error { return getError(u.Stat(f.ctx, "/top/d/../d/file")) },
			func() error {
				return errors.Join(u.UnlinkBatch(f.ctx, client.RootInode, []string{"/top/d/file", "/top/d/second"})...)
			},
			func() error {
				return joinResults(u.StatBatch(f.ctx, client.RootInode, []string{"/top/d/file", "/top/d/second"}))
			},
			func() error { return joinResults(u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(batch))) },
		} {
			createTree := func() {
				f.check(other.Mkdir(f.ctx, "/top", 0o755))
				f.createRemoteDirectory(other, "/top/d")
				f.createRemoteDirectory(other, "/top/e")
			}
			createTree()
			var former []client.FileInfo
			for _, path := range []string{"/top/d", "/top/e", "/top/d", "/top/e"} {
				former = append(former, f.check(u.Stat(f.ctx, path)))
			}
			require.NoError(t, other.Rename(f.ctx, "/top", fmt.Sprint("/former", index)))
			createTree()
			f.requireCreated(other.CreateBatch(f.ctx, client.RootInode, getCreateRequests([]string{"/top/d/file", "/top/d/second"})))
			f.check(other.Mkdir(f.ctx, "/top/d/directory", 0o755))
			require.NoError(t, call(), index)
			for _, info := range former {
				require.Equal(t, info.Attributes, f.check(other.StatAt(f.ctx, info.Inode, "")).Attributes, index)
			}
			require.NoError(t, other.Rename(f.ctx, "/top", fmt.Sprint("/done", index)))
		}
	})
}

func TestPathWithMoreEdgesThanARequestOrTheCacheHolds(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, small, path := f.open(client.Config{}), f.open(client.Config{PathCacheEntries: 10}), strings.Repeat("/d", 150)
		expected := f.check(u.MkdirAll(f.ctx, path, 0o755)).Inode
		for range 2 {
			require.Equal(t, expected, f.check(small.Stat(f.ctx, path)).Inode)
			require.LessOrEqual(t, u.countRequests(func() { require.Equal(t, expected, f.check(u.Stat(f.ctx, path)).Inode) }), uint64(4))
		}
		require.LessOrEqual(t, small.client.Statistics().CacheEntryCount, 10)
	})
}
