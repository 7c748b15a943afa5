package client_test

import (
	"fmt"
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
