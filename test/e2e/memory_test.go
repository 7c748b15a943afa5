package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

var memoryLimitMiB = flag.Int("memory-limit", 256, "the servers' limit in TestBurstStaysWithinTheMemoryLimit, in MiB")

// growthCall adds one item with a unique name to a directory.
type growthCall func(ctx context.Context, fileSystem *client.FileSystem, directory uint64, name string) error

// runBurst makes callsPerClient concurrent calls from each of clientCount clients, until each fails with ENOSPC.
func runBurst(t *testing.T, c *harness.Cluster, clientCount, callsPerClient int, call growthCall) {
	var workers sync.WaitGroup
	start := make(chan struct{})
	for clientIndex := range clientCount {
		fileSystem, err := c.Dial(client.Config{Timeout: 5 * time.Minute}).OpenFileSystem(t.Context(), "show")
		require.NoError(t, err)
		directory, err := fileSystem.Mkdir(t.Context(), fmt.Sprint("/", clientIndex), 0o755)
		require.NoError(t, err)
		for workerIndex := range callsPerClient {
			workers.Go(func() {
				<-start
				var err error
				for index := workerIndex; err == nil; index += callsPerClient {
					err = call(t.Context(), fileSystem, directory.Inode, strconv.Itoa(index))
				}
				if !errors.Is(err, syscall.ENOSPC) {
					t.Errorf("the burst ended with another error than ENOSPC: %v", err)
				}
			})
		}
	}
	close(start)
	workers.Wait()
}

func getPeakResidentMiB(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	return kibibytes >> 10
}

func TestBurstStaysWithinTheMemoryLimit(t *testing.T) {
	if harness.HasRaceDetector() {
		t.Skip("the race detector multiplies the memory of a request")
	}
	target, value := strings.Repeat("x", 4000), make([]byte, 64<<10)
	for name, workload := range map[string]struct {
		callsPerClient int
		call           growthCall
	}{
		"many small requests": {128, func(ctx context.Context, fileSystem *client.FileSystem, directory uint64, name string) error {
			_, err := fileSystem.SymlinkAt(ctx, target, directory, name)
			return err
		}},
		// An inode takes only 1 MiB of values, so one directory would give ENOSPC far below the memory limit.
		"large requests": {8, func(ctx context.Context, fileSystem *client.FileSystem, directory uint64, name string) error {
			file, err := fileSystem.MknodAt(ctx, directory, name, client.Node{})
			for index := 0; err == nil && index < (1<<20)/len(value); index++ {
				err = fileSystem.SetXattrAt(ctx, file.Inode, "", fmt.Sprint("user.", index), value, 0)
			}
			return err
		}},
		"large layouts": {8, func(ctx context.Context, fileSystem *client.FileSystem, directory uint64, name string) error {
			_, err := fileSystem.MknodAt(ctx, directory, name, client.Node{Initial: client.AttributeChange{Fields: client.FieldLayout, Layout: value}})
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := harness.StartCluster(t, localcluster.Config{ServerCount: 4, ServerFlags: []string{fmt.Sprintf("--memory-limit=%dMiB", *memoryLimitMiB)}})
			c.RequireSuccess("fs", "create", "show", "--open-partitions", "16")
			runBurst(t, c, 64, workload.callsPerClient, workload.call)
			for _, node := range c.Nodes() {
				if node.Role == localcluster.RoleServer {
					peakMiB := getPeakResidentMiB(t, node.PID)
					t.Logf("%s: peak of %d MiB", node.Name, peakMiB)
					assert.Less(t, peakMiB, *memoryLimitMiB, node.Name)
				}
			}
		})
	}
}
