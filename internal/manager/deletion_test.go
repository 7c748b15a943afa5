package manager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A leader that briefly lacks its majority fails a commit without losing its controller.
func TestDeletionIsRepeatedIfItsConfirmationDoesNotCommit(t *testing.T) {
	m := newModel(t, 3, 40)
	sender := m.models[0]
	m.servers[sender.heartbeat.Server.StoreId].Deletions[1000] = 2
	sendHeartbeat := func(completed ...*pb.ReplicaDeletion) []*pb.Instruction {
		sender.heartbeat.Sequence++
		sender.heartbeat.CompletedDeletions = completed
		return m.processHeartbeat(sender, sender.heartbeat).Instructions
	}
	require.Len(t, sendHeartbeat(), 1)
	require.Empty(t, sendHeartbeat(&pb.ReplicaDeletion{PartitionId: 1000, ReplicaId: 2}))
	m.commands = nil
	m.time.now += 2 * time.Second
	require.Len(t, sendHeartbeat(), 1)
}
