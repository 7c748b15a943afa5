package server_test

import (
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
)

// The test is not parallel, since btree.UsedBytes covers the process.
func TestDumpHoldsNoDeletedPagesAtTheMemoryLimit(t *testing.T) {
	const fileCount, valueSize = 200, 64 << 10
	for fullServerCount, expected := range map[int]error{2: nil, 3: client.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			ctx, config := t.Context(), testcluster.Config{Server: server.Config{MemoryLimit: 100 << 30}}
			cluster, fileSystem := startWithDirectories(t, config, client.FileSystemOptions{OpenPartitions: 1, TrashRetention: -1}, 0)
			node := client.Node{Initial: client.AttributeChange{Fields: client.FieldLayout, Layout: make([]byte, valueSize)}}
			var numbers []uint64
			for index := range fileCount {
				info, err := fileSystem.Mknod(ctx, fmt.Sprint(index), node)
				require.NoError(t, err)
				numbers = append(numbers, info.Inode)
			}
			setUsage := func(percent uint64) {
				for _, node := range cluster.Servers()[:fullServerCount] {
					node.MemoryUsage.Store(percent << 30)
				}
				time.Sleep(time.Second)
			}
			var freedBytes int
			deleteFiles := sync.OnceFunc(func() {
				for index, number := range numbers {
					require.NoError(t, fileSystem.Unlink(ctx, fmt.Sprint(index)))
					require.NoError(t, fileSystem.AcknowledgeDeleted(ctx, number))
				}
				setUsage(98)
				usedBytes := int(btree.UsedBytes())
				setUsage(99)
				freedBytes = usedBytes - int(btree.UsedBytes())
			})
			setUsage(90)
			_, err := dump.Write(ctx, cluster.ConnectAdministrator(), "show", io.Discard, dump.Options{OnProgress: func(dump.Summary) { deleteFiles() }})
			require.GreaterOrEqual(t, freedBytes, fullServerCount*fileCount*valueSize)
			require.ErrorIs(t, err, expected)
		})
	}
}

func TestDumpFailsAtTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := testcluster.Config{Server: server.Config{MemoryLimit: 100 << 30}}
		cluster, _ := startWithDirectories(t, config, client.FileSystemOptions{}, 1)
		raiseUsage := sync.OnceFunc(func() {
			for _, percent := range []uint64{90, 99} {
				for _, node := range cluster.Servers() {
					node.MemoryUsage.Store(percent << 30)
				}
				time.Sleep(time.Second)
			}
		})
		_, err := dump.Write(t.Context(), cluster.ConnectAdministrator(), "show", hookedWriter(raiseUsage), dump.Options{})
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "memory limit")
	})
}

// hookedWriter calls itself at each write, and discards the data. A dump first writes its header, just after the cut.
type hookedWriter func()

func (w hookedWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}
