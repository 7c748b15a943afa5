// Package resources reports the resources that a daemon has used.
package resources

import (
	"context"
	"fmt"
	"os"

	"github.com/mulberry-render-works/rangefs/internal/daemon/node"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// Register serves METHOD_GET_USAGE.
func Register(process *node.Node, host *multiraft.Host, getRequestCount func() uint64) {
	startTime := process.Clock.WallTime().UnixNano()
	roles := append(rpc.DaemonRoles(), rpc.RoleAdmin)
	rpc.HandleCall(process.Server, rpc.Method(pb.Method_METHOD_GET_USAGE), roles, func(context.Context, *rpc.Peer, *pb.Empty) (*pb.ProcessUsage, error) {
		residentBytes, err := GetResidentBytes()
		statistics := host.Statistics()
		return &pb.ProcessUsage{
			CpuNanoseconds: uint64(node.GetProcessCPUTime()), ResidentBytes: residentBytes,
			DiskBytes: uint64(process.Store.GetDiskBytes()), RequestCount: getRequestCount(),
			ReplicaCount: uint64(statistics.GroupCount), ElectionCount: statistics.Elections, PeerMessageCount: statistics.MessagesSent,
			StartTime: startTime,
		}, err
	})
}

// GetResidentBytes returns the resident set size of this process.
func GetResidentBytes() (uint64, error) {
	statistics, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return 0, err
	}
	var virtualPages, residentPages uint64
	if _, err := fmt.Sscan(string(statistics), &virtualPages, &residentPages); err != nil {
		return 0, fmt.Errorf("parse /proc/self/statm: %w", err)
	}
	return residentPages * uint64(os.Getpagesize()), nil
}
