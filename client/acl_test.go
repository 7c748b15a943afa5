package client_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// newUserACL keeps the mode 0775, and gives uid other permissions.
func newUserACL(uid uint32, permissions inode.Permission) client.ACL {
	return client.ACL{
		{Tag: client.TagOwner, Permissions: 7}, {Tag: client.TagUser, ID: uid, Permissions: permissions}, {Tag: client.TagOwningGroup, Permissions: 5},
		{Tag: client.TagMask, Permissions: 7}, {Tag: client.TagOther, Permissions: 5},
	}
}

func TestACLOfAnAncestorAppliesAtOnceToCachedPaths(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 3}, func(t *testing.T, f *fixture) {
		root, eve := f.open(client.Config{}), f.open(client.Config{Credentials: &client.Credentials{UID: 7, GID: 7}})
		bob := eve.WithCredentials(client.Credentials{UID: 8, GID: 8})
		f.createRemoteDirectory(root, "/a")
		f.createRemoteDirectory(root, "/a/b")
		f.check(root.Mkdir(f.ctx, "/a/b/c", 0o777))
		f.check(root.Create(f.ctx, "/a/b/c/file", 0o644))
		for _, ancestor := range []string{"/", "/a", "/a/b", "/a/b/c"} {
			require.NoError(t, root.SetACL(f.ctx, ancestor, client.AccessACL, newUserACL(7, 7)))
			for range 3 {
				f.check(eve.Stat(f.ctx, "/a/b/c/file"))
			}
			require.EqualValues(t, 1, eve.countRequests(func() { f.check(eve.Stat(f.ctx, "/a/b/c/file")) }))
			require.NoError(t, root.SetACL(f.ctx, ancestor, client.AccessACL, newUserACL(7, 6)))
			for range 3 {
				require.ErrorIs(t, getError(eve.Stat(f.ctx, "/a/b/c/file")), syscall.EACCES, ancestor)
				require.ErrorIs(t, getError(eve.Create(f.ctx, "/a/b/c/new", 0o644)), syscall.EACCES, ancestor)
				f.check(bob.Stat(f.ctx, "/a/b/c/file"))
			}
			require.NoError(t, root.SetACL(f.ctx, ancestor, client.AccessACL, nil))
		}
	})
}

func TestACLsSurviveRestarts(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		root := f.open(client.Config{})
		require.NoError(t, root.SetACL(f.ctx, "/", client.DefaultACL, newUserACL(7, 7)))
		f.createRemoteDirectory(root, "/remote")
		for _, server := range f.Servers() {
			require.NoError(t, server.Stop())
			server.Start()
		}
		info := f.check(root.WithCredentials(client.Credentials{UID: 7, GID: 7}).WithUmask(0o077).Create(f.ctx, "/remote/file", 0o666))
		require.EqualValues(t, 0o664, info.Mode())
		access, accessError := root.GetACL(f.ctx, "/remote", client.AccessACL)
		absent, defaultError := root.GetACL(f.ctx, "/remote/file", client.DefaultACL)
		require.NoError(t, errors.Join(accessError, defaultError))
		require.Equal(t, newUserACL(7, 7), access)
		require.Nil(t, absent)
		f.RequireConsistent()
	})
}

func TestBadACLIsRefused(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		root := f.open(client.Config{})
		require.ErrorIs(t, root.SetACL(f.ctx, "/", client.AccessACL, newUserACL(7, 1<<16)), syscall.EINVAL)
		require.ErrorIs(t, root.SetACL(f.ctx, "/", client.AccessACL, make(client.ACL, inode.MaxACLEntries+1)), syscall.E2BIG)
		require.ErrorIs(t, root.SetXattr(f.ctx, "/", inode.ACLSetXattr, nil, 0), syscall.EOPNOTSUPP)
		require.Zero(t, f.check(root.Stat(f.ctx, "/")).Attributes.ACLID)
	})
}
