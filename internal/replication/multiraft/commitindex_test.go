package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// TestRemovedVoterDoesNotBlockElection loses only the leader of a group with four voters, during the removal of
// one. The removed replica has the longest log, and is the only one that knows that its removal is committed.
func TestRemovedVoterDoesNotBlockElection(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader, first, second, removed := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
		c.createGroups(1, c.nodes...)
		c.mustIncrement(leader, 3)
		c.waitForQuiescence(c.nodes...)

		leader.disk.SetSyncLatency(100 * time.Millisecond) // The leader applies the removal late.
		go func() { _ = c.changeMembers(leader, RemoveMember, removed.describe(4)) }()
		time.Sleep(500 * time.Microsecond) // Every follower has received the removal.
		c.network.CutOneWay(leader.name, first.name)
		c.network.CutOneWay(leader.name, second.name)
		time.Sleep(2 * time.Millisecond)
		c.startProposal(leader.group(), 100) // Only the removed replica receives this entry and the commit index.
		time.Sleep(time.Millisecond)
		c.network.CrashSilently(leader.name)
		leader.crash()

		time.Sleep(5 * time.Minute)
		for _, n := range []*testNode{first, second, removed} {
			progress := n.group().GetProgress()
			t.Logf("%s: last index %d, commit index %d, %d voters, %d campaigns", n.name, progress.LastIndex, progress.CommitIndex,
				countVoters(progress.Descriptor), n.getStatistics().Campaigns)
		}
		require.True(t, first.group().Status().IsServing || second.group().Status().IsServing, "no leader after 5 minutes with 3 of 4 voters live")
	})
}

// TestPromotedLearnerDoesNotBlockElection loses the leader of four voters. The newest voter has the longest log,
// and is the only one that does not know that its promotion is committed.
func TestPromotedLearnerDoesNotBlockElection(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader, promoted := c.nodes[0], c.nodes[3]
		c.createGroups(1, c.nodes[:3]...)
		require.NoError(t, c.changeMembers(leader, AddLearner, promoted.describe(4)))
		require.NoError(t, promoted.host.Load().JoinGroup(leader.group().Status().Descriptor))
		c.waitForQuiescence(c.nodes...)

		// The leader's last messages are injected, so that each follower gets exactly the stated entries.
		status, lastIndex := leader.group().Status(), leader.group().GetProgress().LastIndex
		change, err := encodeMemberChange(&pb.RaftMemberChange{ExpectedVersion: status.Descriptor.ConfigurationVersion,
			Type: uint32(PromoteLearner), Member: promoted.describe(4)})
		require.NoError(t, err)
		data, err := proto.Marshal(change)
		require.NoError(t, err)
		entries := []*raftpb.Entry{
			{Term: &status.Term, Index: new(lastIndex + 1), Type: raftpb.EntryConfChange.Enum(), Data: data},
			{Term: &status.Term, Index: new(lastIndex + 2)},
		}
		sendAppend := func(replicaID, commitIndex uint64, entries []*raftpb.Entry) {
			leader.inject(c.nodes[replicaID-1], envelope{}, &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: &replicaID,
				Term: &status.Term, Index: &lastIndex, LogTerm: &status.Term, Commit: &commitIndex, Entries: entries})
		}
		sendAppend(2, lastIndex+1, entries[:1])
		sendAppend(3, lastIndex+1, entries[:1])
		sendAppend(4, lastIndex, entries)
		time.Sleep(500 * time.Microsecond)
		leader.crash()

		require.Same(t, promoted, c.waitForLeader(c.nodes[1:]...))
	})
}
