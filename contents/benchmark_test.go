package contents_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// BenchmarkFile has its objects in the temporary directory, and the cluster in memory. Give it a count with -benchtime.
func BenchmarkFile(b *testing.B) {
	const size = 256 << 20
	for _, test := range []struct {
		name string
		// initialSize is written before the timer starts.
		initialSize, length int64
		run                 func(b *testing.B, files *contents.FileSystem, file *contents.File, data []byte, index int64) error
	}{
		{"write 1 MiB", 0, 1 << 20, func(b *testing.B, _ *contents.FileSystem, file *contents.File, data []byte, index int64) error {
			return file.WriteAt(b.Context(), data, index<<20)
		}},
		{"write 4 KiB", 0, 4096, func(b *testing.B, _ *contents.FileSystem, file *contents.File, data []byte, index int64) error {
			return file.WriteAt(b.Context(), data, index*4096)
		}},
		{"random write 4 KiB", size, 4096, func(b *testing.B, _ *contents.FileSystem, file *contents.File, data []byte, _ int64) error {
			return file.WriteAt(b.Context(), data, rand.Int64N(size)&^4095)
		}},
		{"synced random write 4 KiB", size, 4096, func(b *testing.B, _ *contents.FileSystem, file *contents.File, data []byte, _ int64) error {
			return errors.Join(file.WriteAt(b.Context(), data, rand.Int64N(size)&^4095), file.Sync(b.Context()))
		}},
		{"synced append 100 B", 0, 100, func(b *testing.B, _ *contents.FileSystem, file *contents.File, data []byte, _ int64) error {
			return errors.Join(file.Append(b.Context(), data), file.Sync(b.Context()))
		}},
		{"new file 4 KiB", 0, 4096, func(b *testing.B, files *contents.FileSystem, _ *contents.File, data []byte, index int64) error {
			return files.WriteFile(b.Context(), fmt.Sprint("/", index), data, 0o644)
		}},
		{"read 1 MiB", size, 1 << 20, func(b *testing.B, _ *contents.FileSystem, file *contents.File, data []byte, index int64) error {
			return getError(file.ReadAt(b.Context(), data, index<<20%size))
		}},
		{"random read 4 KiB", size, 4096, func(b *testing.B, _ *contents.FileSystem, file *contents.File, data []byte, _ int64) error {
			return getError(file.ReadAt(b.Context(), data, rand.Int64N(size)&^4095))
		}},
	} {
		b.Run(test.name, func(b *testing.B) {
			cluster := testcluster.Start(b, testcluster.Config{})
			cluster.Network.SetDelay(0, 0)
			dialed, _ := cluster.Dial(client.Config{})
			metadata, err := dialed.CreateFileSystem(b.Context(), fileSystemName, client.FileSystemOptions{})
			require.NoError(b, err)
			store, err := object.OpenDirectory(b.TempDir())
			require.NoError(b, err)
			defer store.Close()
			files, data := contents.New(metadata, contents.Config{Store: store}), []byte(generateText(1, int(test.length)))
			require.NoError(b, files.WriteFile(b.Context(), filePath, make([]byte, test.initialSize), 0o644))
			file, err := files.OpenFile(b.Context(), filePath, os.O_RDWR, 0)
			require.NoError(b, err)
			before := files.Statistics()
			b.SetBytes(test.length)
			b.ResetTimer()
			for index := range int64(b.N) {
				if err := test.run(b, files, file, data, index); err != nil {
					b.Fatal(err)
				}
			}
			require.NoError(b, errors.Join(file.Sync(b.Context()), files.Close(b.Context())))
			b.StopTimer()
			b.ReportMetric(float64(files.Statistics().UploadedBytes-before.UploadedBytes)/float64(int64(b.N)*test.length), "uploaded/byte")
			b.ReportMetric(float64(file.Info().Contents.ExtentCount), "extents")
		})
	}
}
