package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
)

// runBesideLinkReplacements replaces the symbolic link /latest twice in each round trip of reader. With isRemote, its inode
// is in another partition than its name.
func runBesideLinkReplacements(t *testing.T, isRemote bool, test func(t *testing.T, reader user)) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		writer, reader := f.open(client.Config{}), f.open(client.Config{Timeout: 2 * time.Second})
		f.check(writer.Create(f.ctx, "target", 0o644))
		f.check(writer.Symlink(f.ctx, "/target", "latest"))
		directory := client.RootInode
		if isRemote {
			directory = f.createRemoteDirectory(writer, "remote").Inode
		}
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(reader.host, server.Name, 50*time.Millisecond, 50*time.Millisecond)
		}
		ctx, cancel := context.WithCancel(f.ctx)
		var replacements errgroup.Group
		defer func() {
			cancel()
			require.NoError(t, replacements.Wait())
		}()
		replacements.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				err = errors.Join(getError(writer.SymlinkAt(f.ctx, "/target", directory, "new")),
					writer.RenameAt(f.ctx, directory, "new", client.RootInode, "latest", client.RenameOptions{}))
			}
			return err
		})
		test(t, reader)
	})
}

func TestReadlinkSucceedsBesideReplacements(t *testing.T) {
	runBesideLinkReplacements(t, false, func(t *testing.T, reader user) {
		target, err := reader.Readlink(t.Context(), "latest")
		require.NoError(t, err)
		require.Equal(t, "/target", target)
	})
}

func TestReplacementsOfARemoteSymlinkDoNotStarveADistantReader(t *testing.T) {
	runBesideLinkReplacements(t, true, func(t *testing.T, reader user) {
		for range 3 {
			link, err := reader.Lstat(t.Context(), "latest")
			require.NoError(t, err)
			require.EqualValues(t, []uint64{1, 7}, []uint64{uint64(link.Attributes.LinkCount), link.Attributes.Size})
			file, err := reader.Stat(t.Context(), "latest")
			require.NoError(t, err)
			require.True(t, file.Mode().IsRegular())
			target, err := reader.Readlink(t.Context(), "latest")
			require.NoError(t, err)
			require.Equal(t, "/target", target)
		}
	})
}
