package compatibility

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/gc"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/upgrade"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestUpgradeExcludesTheMountsOfTheRelease(t *testing.T) {
	harness.SkipWithoutFUSE(t)
	t.Parallel()
	ctx, config := t.Context(), storage.Config{DataDirectory: t.TempDir()}
	cluster := harness.StartCluster(t, localcluster.Config{})
	cluster.RequireSuccess("fs", "create", fileSystemName)
	connection := cluster.Dial(client.Config{Credentials: &client.Credentials{}})
	fileSystem, err := connection.OpenFileSystem(ctx, fileSystemName)
	require.NoError(t, err)
	administrator := cut.Connect(rpc.TransportConfig{}, cluster.Managers(), clock.System{})
	defer administrator.Pool.Close()
	runUpgrade := func() error {
		_, err := upgrade.Run(ctx, administrator, connection, fileSystem, upgrade.Options{})
		return err
	}
	openContents := func() (*storage.Store, *contents.FileSystem) {
		store, err := storage.Open(ctx, connection, fileSystem, config)
		require.NoError(t, err)
		files := contents.New(fileSystem, contents.Config{Store: store, IsReadOnly: !store.IsUpgraded()})
		t.Cleanup(func() {
			require.NoError(t, files.Close(context.Background()))
			require.NoError(t, store.Close(context.Background()))
		})
		return store, files
	}
	requireFile := func(files *contents.FileSystem, name, expected string) {
		actual, err := files.ReadFile(ctx, name)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}

	released := cluster.WithReleasedBinary()
	writable := released.StartMount(fileSystemName, "--data-dir", config.DataDirectory)
	readOnly := released.StartMount(fileSystemName, "--data-dir", config.DataDirectory, "-o", "ro")
	for name, data := range map[string]string{"kept": "former", "changed": "former", "deleted": "former", "empty": ""} {
		require.NoError(t, os.WriteFile(writable.Path(name), []byte(data), 0o644))
		actual, err := os.ReadFile(readOnly.Path(name))
		require.NoError(t, err)
		require.Equal(t, data, string(actual))
	}
	earlyStore, early := openContents()
	require.False(t, earlyStore.IsUpgraded())
	requireFile(early, "kept", "former")

	require.ErrorContains(t, runUpgrade(), "a writable mount uses")
	require.NoError(t, os.WriteFile(writable.Path("later"), []byte("former"), 0o644), "a refusal changes nothing")
	require.Zero(t, writable.Stop(syscall.SIGTERM))
	require.NoError(t, fileSystem.Unlink(ctx, "deleted"))
	opened, err := os.Open(readOnly.Path("changed"))
	require.NoError(t, err)
	require.ErrorContains(t, runUpgrade(), "a read-only mount has inode")
	require.NoError(t, opened.Close())
	require.NoError(t, runUpgrade())

	store, files := openContents()
	for _, name := range []string{"changed", "empty", "created"} {
		require.NoError(t, files.WriteFile(ctx, name, []byte("latest"), 0o644))
		requireFile(early, name, "latest")
	}
	requireFile(early, "later", "former")
	for _, name := range []string{"kept", "changed", "empty", "created"} {
		data, err := os.ReadFile(readOnly.Path(name))
		require.Error(t, err, "%s reads as %q", name, data)
	}
	for _, options := range []string{"rw", "ro"} {
		require.Contains(t, released.RequireMountFailure(fileSystemName, "--data-dir", config.DataDirectory, "-o", options), "mounts need a newer release")
	}
	summary, err := gc.Collect(ctx, store, gc.Options{})
	require.NoError(t, err)
	require.GreaterOrEqual(t, summary.WaitingObjectCount, uint64(2), "the content files of deleted and changed")
	requireFile(files, "kept", "former")
}

func TestCommandsForContentsNameTheClusterVersion(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Config{Executable: harness.GetReleasedBinary(t)})
	dumpPath := filepath.Join(t.TempDir(), "dump")
	cluster.RequireSuccess("fs", "create", fileSystemName)
	cluster.RequireSuccess("dump", fileSystemName, dumpPath)
	cluster.RequireSuccess("status")
	for _, arguments := range [][]string{
		{"load", "restored", dumpPath, "--timeout", "10s"},
		{"dump", fileSystemName, dumpPath, "--hold", "nightly"},
		{"fs", "create", "other", "--contents-retention", "1h"},
		{"fs", "upgrade-contents", fileSystemName, "--data-dir", t.TempDir()},
	} {
		cluster.RequireFailure(1, "version 3", arguments...)
	}
	cluster.RequireFailure(1, "must be upgraded", "fs", "set", fileSystemName, "--contents-retention", "1h")
}
