package testcluster

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// ConnectAdministrator returns an administrator's access to the servers, which ends with the test.
func (c *Cluster) ConnectAdministrator() cut.Cluster {
	access := cut.Connect(rpc.TransportConfig{Network: c.Network.Host("admin"), Logger: c.config.Logger}, c.ManagerAddresses, clock.Virtual{})
	c.t.Cleanup(access.Pool.Close)
	return access
}

// RequireConsistent runs fsck, and fails the test if it finds a problem.
func (c *Cluster) RequireConsistent() *fsck.Report {
	c.t.Helper()
	report, err := fsck.Check(c.t.Context(), c.ConnectAdministrator(), fsck.Options{})
	require.NoError(c.t, err)
	require.Empty(c.t, report.Problems)
	return report
}

// RecoverPartition executes a recovery in which every server that is not running is declared stopped.
func (c *Cluster) RecoverPartition(ctx context.Context, fileSystemName string, partitionID uint64) (*pb.PartitionRecovery, error) {
	options := admin.RecoveryOptions{AcceptDataLoss: true}
	for _, server := range c.Servers() {
		if !server.IsRunning() {
			options.StoppedServers = append(options.StoppedServers, server.Name)
		}
	}
	return c.Admin.RecoverPartition(ctx, fileSystemName, partitionID, options)
}
