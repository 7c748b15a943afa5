package server_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// The only current replica is down with an intact disk, and another server listens at its address.
func TestRolledBackDiskAwaitsAVoterWhoseAddressIsReused(t *testing.T) {
	for name, isMember := range map[string]bool{"by a member": true, "by a new server": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, fileSystem := rollBackBeforeCreation(t, 0)
				faulty, witness, occupant := cluster.Servers()[0], cluster.Servers()[1], cluster.Servers()[2]
				if !isMember {
					occupant = cluster.AddServer()
					occupant.Kill()
				}
				occupant.Address, witness.Address = witness.Address, occupant.Address
				runOnEach(slices.Delete(cluster.Servers(), 1, 2), (*testcluster.Node).Start)
				identity := readIdentity(t, faulty)
				time.Sleep(25 * time.Second)
				require.Equal(t, identity, readIdentity(t, faulty))
				require.ErrorIs(t, getError(fileSystem.Stat(t.Context(), "/acknowledged")), client.ErrUnavailable)
				witness.Start()
				require.NoError(t, getError(fileSystem.Stat(t.Context(), "/acknowledged")))
			})
		})
	}
}

// The descriptors keep the first address of each member. The managers witness none of the lost writes.
func TestMovedPeersQuarantineAnOldDisk(t *testing.T) {
	for name, isKnown := range map[string]bool{"the disk has their addresses": true, "the disk precedes the move": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startRootPartition(t).cluster
				faulty := cluster.Servers()[0]
				connection, _ := cluster.Dial(client.Config{})
				fileSystem, err := connection.OpenFileSystem(t.Context(), "show")
				require.NoError(t, err)
				movePeers := func() {
					for _, peer := range cluster.Servers()[1:] {
						peer.Kill()
						peer.Address = peer.Name + ":7999"
						peer.Start()
						time.Sleep(3 * time.Second)
					}
				}
				timeout := 30 * time.Second
				if isKnown {
					movePeers()
					timeout = time.Second
				}
				runOnEach(cluster.Managers(), func(manager *testcluster.Node) { cluster.Network.Cut(faulty.Name, manager.Name) })
				earlierDisk, oldIdentity := faulty.Disk.Clone(), readIdentity(t, faulty)
				require.NoError(t, getError(fileSystem.Create(t.Context(), "/acknowledged", 0o644)))
				time.Sleep(time.Second)
				faulty.LosePower()
				cluster.Network.HealAll()
				if !isKnown {
					movePeers()
				}
				faulty.Disk = earlierDisk
				faulty.Start()
				time.Sleep(timeout)
				require.NotEqual(t, oldIdentity, readIdentity(t, faulty))
			})
		})
	}
}
