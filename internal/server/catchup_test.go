package server_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// The other replicas of the file system "lost" never answer the rebooted server.
func TestLostPartitionDoesNotProlongTheCatchUpOfOthers(t *testing.T) {
	for name, isLate := range map[string]bool{"restart": false, "late replica": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Config{})
				connection, _ := cluster.Dial(client.Config{})
				options, rebooted := client.FileSystemOptions{OpenPartitions: 1}, cluster.Servers()[0]
				_, err := connection.CreateFileSystem(t.Context(), "lost", options)
				require.NoError(t, err)
				time.Sleep(2 * time.Second)
				runOnEach(cluster.Servers(), (*testcluster.Node).LosePower)
				rebooted.Start()
				cluster.AddServer()
				failing := cluster.AddServer()
				time.Sleep(30 * time.Second)
				for _, lost := range cluster.Servers()[1:3] { // Otherwise the next root would have five replicas.
					require.NoError(t, cluster.Admin.RemoveServer(t.Context(), lost.Name))
				}
				if isLate {
					cluster.Network.Isolate(rebooted.Name)
				}
				fileSystem, err := connection.CreateFileSystem(t.Context(), "show", options)
				require.NoError(t, err)
				time.Sleep(2 * time.Second)
				failing.Kill()
				if !isLate {
					rebooted.Kill()
					rebooted.Start()
				}
				cluster.Network.HealAll()
				require.NoError(t, getError(fileSystem.Create(t.Context(), "/file", 0o644)))
			})
		})
	}
}
