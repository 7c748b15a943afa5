package mount

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// createDirectoryApartFromRoot returns a directory and a majority of its servers that is a minority of the root's.
func (f fixture) createDirectoryApartFromRoot(fileSystem *client.FileSystem) (directory uint64, servers []string) {
	harness.WaitUntil(f.T, "a directory has other servers than the root", func() bool {
		info, err := fileSystem.Mkdir(f.T.Context(), rand.Text(), 0o755)
		require.NoError(f.T, err)
		partitions := harness.RunJSON[struct {
			Partitions []struct {
				Start    uint64
				Replicas []string
			}
		}](f.CLI, "partition", "list", fileSystemName).Partitions
		for _, partition := range partitions {
			if partition.Start <= info.Inode {
				directory, servers = info.Inode, partition.Replicas
			}
		}
		exclusiveIndex := slices.IndexFunc(servers, func(server string) bool { return !slices.Contains(partitions[0].Replicas, server) })
		if exclusiveIndex >= 0 {
			servers = []string{servers[exclusiveIndex], servers[(exclusiveIndex+1)%len(servers)]}
		}
		return exclusiveIndex >= 0
	})
	return directory, servers
}

// The kernel's permission checks read the attributes of each directory on a path.
// startWithUnfinishedTransaction returns a mount with "file" and a symbolic link "self", and a descriptor of its root,
// in which a rename waits for a lost partition.
func startWithUnfinishedTransaction(t *testing.T) (*harness.Mount, int) {
	harness.SkipWithoutFUSE(t)
	t.Parallel()
	f := fixture{harness.StartCluster(t, localcluster.Config{ServerCount: 6}), t.TempDir()}
	f.RequireSuccess("fs", "create", fileSystemName, "--open-partitions", "8")
	m, fileSystem := f.StartMount(fileSystemName, "--timeout", "8s"), f.openFileSystem()
	runScript(t, `cd "$1"; touch file; ln -s . self`, m.Directory)
	root := int(openFile(t, m.Directory, os.O_RDONLY).Fd())
	harness.WaitUntil(t, "a rename in the root is unfinished", func() bool {
		lost, servers := f.createDirectoryApartFromRoot(fileSystem)
		ctx, cancel := context.WithCancel(t.Context())
		var renames, started sync.WaitGroup
		defer renames.Wait()
		defer cancel()
		for range 16 {
			name := rand.Text()
			_, err := fileSystem.Create(ctx, name, 0o644)
			require.NoError(t, err)
			started.Add(1)
			renames.Go(func() {
				markStarted := sync.OnceFunc(started.Done)
				for from, to := client.RootInode, lost; ctx.Err() == nil; from, to = to, from {
					_ = fileSystem.RenameAt(ctx, from, name, to, name, client.RenameOptions{})
					markStarted()
				}
			})
		}
		started.Wait()
		require.NoError(t, errors.Join(f.Kill(servers[0]), f.Kill(servers[1])))
		if _, err := fileSystem.Lstat(ctx, "file"); err == nil && errors.Is(unix.Fstat(root, &unix.Stat_t{}), syscall.ETIMEDOUT) {
			return true
		}
		f.RestartNodes(servers...)
		return false
	})
	return m, root
}

func TestUnfinishedTransactionBlocksOnlyTheStatOfItsDirectory(t *testing.T) {
	m, root := startWithUnfinishedTransaction(t)
	getStatus(t, m.Path("file"))
	getStatus(t, m.Path("self/file"))
	require.NoError(t, unix.Fstatat(root, "file", &unix.Stat_t{}, 0))
	require.NoError(t, unix.Access(m.Path("file"), unix.R_OK))
	require.NoError(t, tryOpen(m.Path("file"), os.O_RDONLY))
	var stats sync.WaitGroup
	for _, path := range []string{"", ".", "self"} {
		stats.Go(func() {
			if err := unix.Stat(m.Path(path), &unix.Stat_t{}); !errors.Is(err, syscall.ETIMEDOUT) {
				t.Errorf("stat of %q: expected ETIMEDOUT, got %v", path, err)
			}
		})
	}
	stats.Wait()
}
