package admin

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// ActivityTimeout bounds the wait for one server.
	ActivityTimeout = 1500 * time.Millisecond
	// maxActivityCalls bounds the servers that are asked at once.
	maxActivityCalls = 128
)

// GetOverview describes every file system, and the busiest partitions.
func (c *Client) GetOverview(ctx context.Context, request *pb.OverviewRequest) (*pb.ClusterOverview, error) {
	return fetchResult[pb.ClusterOverview](ctx, c, pb.ManagerMethod(pb.TelemetryMethod_TELEMETRY_METHOD_GET_OVERVIEW), request)
}

// GetPartitionSlice returns consecutive partitions of a file system.
func (c *Client) GetPartitionSlice(ctx context.Context, request *pb.PartitionSliceRequest) (*pb.PartitionList, error) {
	return fetchResult[pb.PartitionList](ctx, c, pb.ManagerMethod(pb.TelemetryMethod_TELEMETRY_METHOD_GET_PARTITION_SLICE), request)
}

// CollectActivity asks each live server once. The result is parallel to servers, with nil for a
// server that is down or did not answer.
func (c *Client) CollectActivity(ctx context.Context, servers []*pb.ServerInfo, request *pb.ActivityRequest) []*pb.ServerActivity {
	activities := make([]*pb.ServerActivity, len(servers))
	var calls errgroup.Group
	calls.SetLimit(maxActivityCalls)
	for index, server := range servers {
		if !server.IsLive {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, ActivityTimeout)
			defer cancel()
			activity := new(pb.ServerActivity)
			if c.pool.Call(ctx, server.Address, rpc.Method(pb.TelemetryMethod_TELEMETRY_METHOD_GET_ACTIVITY), request, activity) == nil {
				activities[index] = activity
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	return activities
}
