package operations

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

var sourceParent = flag.String("source-parent", "", "directory in which to generate local trees; a tmpfs needs 1 KB per file")

// BenchmarkGeneratedImport imports local trees of three shapes, and runs the tree commands on them.
func BenchmarkGeneratedImport(b *testing.B) {
	b.Run("shots", func(b *testing.B) {
		random := rand.New(rand.NewPCG(*seed, 0))
		var fileCounts []int
		for count := 0; count < *fileCount; count += fileCounts[len(fileCounts)-1] {
			fileCounts = append(fileCounts, 24+random.IntN(377))
		}
		measureGeneratedTree(b, len(fileCounts), func(index int) (string, int) {
			return fmt.Sprintf("sequence%d/shot%d", index/100, index), fileCounts[index]
		})
	})
	b.Run("tiny", func(b *testing.B) {
		measureGeneratedTree(b, 100_000, func(index int) (string, int) { return fmt.Sprintf("%d/%d/%d", index/2500, index/50%50, index%50), 1 })
	})
	b.Run("deep", func(b *testing.B) {
		const chainCount, depth = 4, 500
		measureGeneratedTree(b, chainCount*depth, func(index int) (string, int) {
			return fmt.Sprint(index%chainCount) + strings.Repeat("/d", index/chainCount), 1
		})
	})
}

// measureGeneratedTree creates directoryCount local directories, each with the path and the files that describe gives.
func measureGeneratedTree(b *testing.B, directoryCount int, describe func(index int) (path string, fileCount int)) {
	f := startFixture(b, client.FileSystemOptions{})
	source, err := os.MkdirTemp(*sourceParent, "rangefs-source")
	require.NoError(b, err)
	defer os.RemoveAll(source)
	f.runTasks(16, directoryCount, func(index int) error {
		path, count := describe(index)
		path = filepath.Join(source, path)
		err := os.MkdirAll(path, 0o755)
		for _, name := range generateNames(index, count) {
			err = cmp.Or(err, unix.Mknod(filepath.Join(path, name), unix.S_IFREG|0o644, 0))
		}
		return err
	})
	f.measureImport(source)
}
