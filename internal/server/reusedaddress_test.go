package server_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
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
