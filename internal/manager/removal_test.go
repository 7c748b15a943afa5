package manager_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// The delays cover every phase of the removed manager's heartbeats.
func TestRemovedManagerVotesUntilItsRemovalIsDurable(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 70 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runCluster(t, testcluster.Config{ServerCount: 1}, func(t *testing.T, c cluster) {
				leader := c.getManagerLeader()
				followers := slices.DeleteFunc(c.Managers(), func(n *testcluster.Node) bool { return n == leader })
				time.Sleep(2100 * time.Millisecond)
				followers[1].Kill() // Its heartbeats get a phase between two membership passes of the leader.
				followers[1].Start()
				c.Admin.LearnManagers([]string{c.AddManager().Address})
				c.waitForManagers(4)
				followers[0].Kill()
				time.Sleep(5*time.Second + delay)
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				require.NoError(t, c.Admin.RemoveManager(ctx, followers[1].Name))
				require.ErrorContains(t, followers[1].Wait(), "was removed")
				_, err := c.Admin.CreateFileSystem(ctx, "show", nil)
				require.NoError(t, err)
			})
		})
	}
}
