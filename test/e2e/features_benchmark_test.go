package e2e

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

var benchmarkFileCount = flag.Int("file-count", 1_000_000, "the files of BenchmarkAdministration, a multiple of 1,000")

// BenchmarkAdministration times the commands for usage, snapshots and the trash once each, on directories of 1,000 files.
func BenchmarkAdministration(b *testing.B) {
	const filesPerDirectory = 1000
	c := harness.StartCluster(b, localcluster.Config{ServerCount: 6})
	fileSystem, err := c.Dial(client.Config{}).CreateFileSystem(b.Context(), "show", client.FileSystemOptions{})
	require.NoError(b, err)
	requests := make([]client.CreateRequest, filesPerDirectory)
	for index := range requests {
		requests[index] = client.CreateRequest{Path: fmt.Sprintf("beauty.%04d.exr", index), Node: client.Node{Mode: 0o644}}
	}
	var creators errgroup.Group
	creators.SetLimit(32)
	directoryCount := *benchmarkFileCount / filesPerDirectory
	for index := range directoryCount {
		creators.Go(func() error {
			directory, err := fileSystem.MkdirAll(b.Context(), fmt.Sprintf("/seq/%03d/%03d", index/100, index%100), 0o755)
			if err != nil {
				return err
			}
			for _, result := range fileSystem.CreateBatch(b.Context(), directory.Inode, requests) {
				if result.Err != nil {
					return result.Err
				}
			}
			return nil
		})
	}
	require.NoError(b, creators.Wait())

	total := fmt.Sprint(*benchmarkFileCount+directoryCount+(directoryCount+99)/100+1, "\t")
	measure := func(name string, action func()) {
		start := time.Now()
		action()
		b.ReportMetric(time.Since(start).Seconds(), name+"-s")
	}
	measureCommand := func(name, expectedOutput string, arguments ...string) {
		measure(name, func() { require.Contains(b, c.RequireSuccess(arguments...), expectedOutput) })
	}
	measure("usage-delay", func() {
		harness.WaitUntil(b, "the usage is complete", func() bool {
			return strings.HasPrefix(c.RequireSuccess("du", "--inodes", "--cached", "show:/seq"), total)
		})
	})
	measureCommand("du-cached", total, "du", "--inodes", "--cached", "show:/seq")
	measureCommand("du", total, "du", "--inodes", "-s", "show:/seq")
	measureCommand("snapshot-create", "Created", "snapshot", "create", "show", "first")
	measureCommand("rm", "", "rm", "-r", "show:/seq")
	measureCommand("snapshot-first-read", "beauty", "stat", "show@first:/seq/000/000/beauty.0000.exr")
	measureCommand("snapshot-du", total, "du", "--inodes", "-s", "show@first:/seq")
	measureCommand("snapshot-delete", "Deleted", "snapshot", "delete", "show", "first")
	measureCommand("trash-restore", "Restored "+strings.TrimSpace(total), "trash", "restore", "show:/seq")
	measureCommand("rm-again", "", "rm", "-r", "show:/seq")
	measureCommand("trash-purge", "Purged", "trash", "purge", "show", "--yes")
}
