package manager_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestMovedManagersElectALeaderAfterACommonRestart(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		for index, moved := range c.Managers() {
			moved.Kill()
			moved.Address = moved.Name + ":7001"
			c.ManagerAddresses = slices.Clone(c.ManagerAddresses)
			c.ManagerAddresses[index] = moved.Address
			moved.Start()
			time.Sleep(10 * time.Second)
		}
		c.Admin.LearnManagers(c.ManagerAddresses)
		restartNodes(c.Managers())
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := c.Admin.CreateFileSystem(ctx, "show", nil)
		require.NoError(t, err)
	})
}

// The moved manager has the longer log, so it leads before any record has its address.
func TestLeaderAtAnUnlistedAddressServes(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		lagging, moved := c.Managers()[0], c.Managers()[2]
		lagging.Kill()
		_, err := c.Admin.CreateFileSystem(t.Context(), "before", nil)
		require.NoError(t, err)
		c.Managers()[1].Kill()
		moved.Kill()
		lagging.Address, moved.Address = moved.Address, moved.Name+":7001"
		restartNodes([]*testcluster.Node{lagging, moved})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err = c.Admin.CreateFileSystem(ctx, "after", nil)
		require.NoError(t, err)
	})
}
