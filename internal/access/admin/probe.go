package admin

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// IsManagerVoting reports whether listed is a live voter whose store is the one that runs at its address. The leader
// still lists an erased store for a moment after its successor has started.
func (c *Client) IsManagerVoting(ctx context.Context, listed *pb.ManagerInfo) bool {
	if !listed.IsVoter || !listed.IsLive {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, AttemptTimeout)
	defer cancel()
	var probe pb.ManagerProbe
	err := c.pool.Call(ctx, listed.Address, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_PROBE), &pb.Empty{}, &probe)
	return err == nil && probe.StoreId == listed.StoreId
}
