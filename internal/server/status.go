package server

import (
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// replicaStatus is what goroutines read of a replica without a lock. It is immutable, and replaced under the replica's mutex, so
// one that is read under that mutex describes the state.
type replicaStatus struct {
	leadership
	appliedIndex            uint64
	capacity                pb.PartitionState
	inodeCount              uint64
	inodeQuota              uint64
	storedResultCount       int
	sessionWatermark        uint64
	servedTime              time.Duration
	flushedRecoveryCount    uint64
	edgeChangeCount         uint64
	directUsageChangeCount  uint64
	hasUsageWork, hasQuotas bool
	// trashStep is zero while the trash is empty.
	trashStep       time.Duration
	hasTransactions bool
	// hasSessions is set while the session epoch must advance.
	hasSessions         bool
	hasEdgeRecords      bool
	isRecoveryUnchecked bool
	// clientRules is nil until the first limit or block.
	clientRules *pb.ClientRules
}

// leadership is the part of a replicaStatus that changes only with the serving term.
type leadership struct {
	// servingTerm is zero unless the replica serves. It becomes zero before an entry of a later leader applies.
	servingTerm uint64
	// inheritedInodeCount is inodeCount when the replica began to serve.
	inheritedInodeCount uint64
	// leaseExpiry is the time of the server's clock at which the leases of earlier leaders have ended.
	leaseExpiry time.Duration
}

func (r *replica) getStatus() *replicaStatus { return r.status.Load() }

// publishStatus replaces the status with that of the current state. The caller holds r.mutex for writing.
func (r *replica) publishStatus(current leadership) {
	state := r.state
	status := &replicaStatus{
		leadership: current, appliedIndex: state.AppliedIndex(), capacity: state.GetState(),
		inodeCount: state.InodeCount(), inodeQuota: state.GetAssignment().GetInodeQuota(),
		storedResultCount: state.StoredResultCount(), sessionWatermark: state.GetSessionWatermark(), servedTime: state.GetServedTime(),
		flushedRecoveryCount: state.GetFlushedRecoveryCount(), edgeChangeCount: state.CountEdgeChanges(),
		trashStep: state.GetTrashStep(), hasTransactions: state.HasTransactions(), hasSessions: state.HasSessions() || state.HasRemovedInodes(),
		hasEdgeRecords: state.EdgeRecordCount() > 0, isRecoveryUnchecked: state.GetAssignment().GetUncheckedRecoveryVersion() != 0,
	}
	status.clientRules = state.GetAssignment().GetClientRules()
	status.hasUsageWork, status.hasQuotas, status.directUsageChangeCount = state.HasUsageWork(), state.HasQuotas(), state.CountDirectUsageChanges()
	r.markMemoryChanged()
	if delta := status.storedResultCount - r.status.Swap(status).storedResultCount; delta != 0 {
		r.server.admission.storedResultCount.Add(int64(delta))
	}
}

// GetServingTerm implements transaction.Replica.
func (r *replica) GetServingTerm() uint64 { return r.getStatus().servingTerm }

// IsFull implements transaction.Replica.
func (r *replica) IsFull() bool {
	return r.getStatus().capacity == pb.PartitionState_PARTITION_STATE_FULL
}
