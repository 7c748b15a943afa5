package client

import (
	"maps"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// minAcknowledgedResults is the count of stored results in one partition from which Close frees them, with one commit.
const minAcknowledgedResults = 16

// startAcknowledgements declares the finished sequences to each partition that may hold many of their results. Those
// would otherwise stay until the session expires.
func (c *Client) startAcknowledgements() (calls []*rpc.PendingCall) {
	c.mutex.Lock()
	states := slices.Collect(maps.Values(c.fileSystems))
	c.mutex.Unlock()
	for _, s := range states {
		s.mutex.Lock()
		for partitionID, current := range s.sessions {
			entry := s.route.Load().GetPartition(partitionID)
			if entry == nil || current.lastSequence-current.declaredSequence < minAcknowledgedResults {
				continue
			}
			request := &pb.Request{
				FileSystemId: s.id, PartitionId: partitionID, Session: &pb.Session{},
				Mutation: &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_RENEW_RETAINED, Inode: entry.Start},
			}
			s.assignSequence(current, request.Session, 0)
			calls = append(calls, c.pool.Start(c.caller.GetLeader(entry), rpc.Method(pb.Method_METHOD_MUTATE), request, nil))
		}
		s.mutex.Unlock()
	}
	return calls
}

// waitBeforeClose waits briefly for the responses to calls, each of which only spares a server a timeout.
func (c *Client) waitBeforeClose(calls []*rpc.PendingCall) {
	deadline := time.Now().Add(router.SilenceTimeout)
	for _, call := range calls {
		_ = call.Wait(c.lifetime, max(time.Until(deadline), time.Nanosecond))
		call.Cancel()
	}
}
