package manager_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

const testMemoryLimit, idleFileSystemCount = 8 << 20, 8

// updateMemoryUsage gives each server the size of its replicas of "show", and returns the highest.
func (c cluster) updateMemoryUsage() (highest uint64) {
	usages := map[string]uint64{}
	for _, info := range c.listPartitions("show") {
		for _, replica := range info.Replicas {
			usages[replica.ServerName] += info.Report.SizeBytes
		}
	}
	for _, node := range c.Servers() {
		node.MemoryUsage.Store(usages[node.Name])
		highest = max(highest, usages[node.Name])
	}
	return highest
}

// fillServers spreads percent of testMemoryLimit over directories of "show", beside idle file systems.
func (c cluster) fillServers(percent int) (fileSystem *client.FileSystem, directories []string) {
	for index := range idleFileSystemCount {
		c.createFileSystem(fmt.Sprint("idle", index), client.FileSystemOptions{})
	}
	const valueSize = 64 << 10
	fileSystem = c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 8})
	c.waitUntilSettled(time.Minute)
	for index := range testMemoryLimit / valueSize * percent / 100 {
		directories = append(directories, fmt.Sprint("/", index))
		_, err := fileSystem.Mkdir(c.t.Context(), directories[index], 0o755)
		require.NoError(c.t, err)
		require.NoError(c.t, fileSystem.SetXattr(c.t.Context(), directories[index], "user.a", make([]byte, valueSize), 0))
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(2 * time.Second)
	c.updateMemoryUsage()
	time.Sleep(2 * time.Second)
	return fileSystem, directories
}

func TestCreatesResumeAfterServersJoinAFullCluster(t *testing.T) {
	runCluster(t, testcluster.Config{Server: server.Config{MemoryLimit: testMemoryLimit}}, func(t *testing.T, c cluster) {
		fileSystem, directories := c.fillServers(92)
		_, err := fileSystem.Create(t.Context(), directories[0]+"/file", 0o644)
		require.ErrorIs(t, err, syscall.ENOSPC)
		partitionCount := len(c.listPartitions("idle0"))
		for range 3 {
			c.AddServer()
		}
		time.Sleep(4 * time.Second)
		require.Len(t, c.listPartitions("idle0"), partitionCount+1, "an idle file system needs only one usable partition")
		c.waitUntil(26*time.Second, "every directory takes a file", func() bool {
			c.updateMemoryUsage()
			for ; len(directories) > 0; directories = directories[1:] {
				if _, err := fileSystem.Create(t.Context(), directories[0]+"/file", 0o644); err != nil {
					require.ErrorIs(t, err, syscall.ENOSPC)
					time.Sleep(200 * time.Millisecond)
					return false
				}
			}
			return true
		})
		c.RequireConsistent()
	})
}

func TestAddedServersTakeBytesBeforeAnyIsFull(t *testing.T) {
	runCluster(t, testcluster.Config{Server: server.Config{MemoryLimit: testMemoryLimit}}, func(t *testing.T, c cluster) {
		c.fillServers(60)
		for range 3 {
			c.AddServer()
		}
		for range 30 {
			time.Sleep(time.Second)
			c.updateMemoryUsage()
		}
		require.Less(t, c.updateMemoryUsage(), uint64(testMemoryLimit*45/100))
		for range 50 {
			require.Zero(t, c.getStatus().MovingPartitionCount, "the balancers undo each other's moves")
			time.Sleep(100 * time.Millisecond)
		}
	})
}
