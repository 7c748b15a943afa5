package faults

import (
	"context"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// queryManagers calls the managers, which must answer within harness.Timeout.
func queryManagers[Result any](w *world, query func(context.Context) (Result, error)) Result {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), harness.Timeout)
	defer cancel()
	result, err := query(ctx)
	require.NoError(w.t, err)
	return result
}

func (w *world) getStatus() *pb.ClusterStatus { return queryManagers(w, w.access.Admin.GetStatus) }

func (w *world) listServers() []*pb.ServerInfo {
	return queryManagers(w, w.access.Admin.ListServers).Servers
}

func (w *world) listPartitions(fileSystemName string) []*pb.PartitionInfo {
	return queryManagers(w, func(ctx context.Context) (*pb.PartitionList, error) {
		return w.access.Admin.ListPartitions(ctx, fileSystemName)
	}).Partitions
}

func (w *world) getManagerLeader() string {
	return queryManagers(w, func(ctx context.Context) (string, error) { return harness.GetManagerLeader(ctx, w.access.Admin) })
}

func (w *world) listServerNames() []string {
	return getNames(w.listServers(), (*pb.ServerInfo).GetName)
}

func (w *world) listManagerNames() []string {
	return getNames(w.getStatus().Managers, (*pb.ManagerInfo).GetName)
}

func getReplicaNames(partition *pb.PartitionInfo) []string {
	return getNames(partition.Replicas, (*pb.ReplicaInfo).GetServerName)
}

func getNames[Element any](elements []Element, getName func(Element) string) (names []string) {
	for _, element := range elements {
		names = append(names, getName(element))
	}
	return names
}

// findOwner returns the partition whose range has the inode number.
func findOwner(partitions []*pb.PartitionInfo, number uint64) *pb.PartitionInfo {
	return partitions[slices.IndexFunc(partitions, func(p *pb.PartitionInfo) bool { return p.End == 0 || number < p.End })]
}

// hasMajority reports whether a majority of the replicas is on servers other than downNames.
func hasMajority(partition *pb.PartitionInfo, downNames []string) bool {
	live := slices.DeleteFunc(getReplicaNames(partition), func(name string) bool { return slices.Contains(downNames, name) })
	return 2*len(live) > len(partition.Replicas)
}

func isOpen(partition *pb.PartitionInfo) bool {
	return partition.State == pb.PartitionState_PARTITION_STATE_OPEN && partition.LeaderName != ""
}

// waitUntil returns the time until condition held.
func (w *world) waitUntil(description string, condition func() bool) time.Duration {
	w.t.Helper()
	startTime := time.Now()
	testcluster.WaitUntil(w.t, harness.Timeout, description, condition)
	return time.Since(startTime)
}

// waitUntilRepaired also waits for the end of every creation and move.
func (w *world) waitUntilRepaired() time.Duration {
	w.t.Helper()
	return w.waitUntil("the cluster is repaired", func() bool {
		status := w.getStatus()
		return status.CreatingPartitionCount+status.MovingPartitionCount == 0 && harness.CheckRepaired(w.t.Context(), w.access.Admin) == nil
	})
}

// getStoreID returns the store that the managers list under the name of a node, or zero.
func (w *world) getStoreID(name string) uint64 {
	list := queryManagers(w, w.access.Admin.ListServers)
	for _, server := range list.Servers {
		if server.Name == name {
			return server.StoreId
		}
	}
	for _, manager := range list.Managers {
		if manager.Name == name {
			return manager.StoreId
		}
	}
	return 0
}
