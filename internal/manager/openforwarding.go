package manager

import (
	"context"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// When a farm starts, every client opens a file system, and the TLS handshakes would take the leader seconds. So a follower
// asks the leader on behalf of its clients. Those that arrive during one call share the next, so each answer is as recent
// as a direct one. This also serves a client whose link to the leader is cut. See journal/handshake-storms.md.

// openForwardingTimeout bounds what a silent leader adds to the client's own attempt.
const openForwardingTimeout = 250 * time.Millisecond

// From crowdedOpenCount opens of a file system until the end of their crowdWindow, clients spread their first reads.
const crowdedOpenCount, crowdWindow = 64, 2 * time.Second

// listFirstReadReplicas counts an open, and returns FileSystemInfo.FirstReadReplicaIds.
func (c *controller) listFirstReadReplicas(f *fileSystem, peer *rpc.Peer) (replicaIDs []uint64) {
	root := c.partitions[f.Route.Lookup(inode.Root).GetPartitionId()]
	if root == nil || !peer.IsAuthenticated() || c.state.GetClusterVersion() < schema.Version3 {
		return nil
	}
	if now := c.clock.Now(); now-f.openWindowStart >= crowdWindow {
		f.openWindowStart, f.openCount = now, 0
	}
	if f.openCount++; f.openCount < crowdedOpenCount {
		return nil
	}
	for _, voter := range state.ListVoters(root.record.Group) {
		if c.canReplicaCommit(root, voter) && !c.servers[voter.StoreId].isSlow() {
			replicaIDs = append(replicaIDs, voter.ReplicaId)
		}
	}
	return replicaIDs
}

// openForwarding holds, for each name with a call in progress, the next call, or nil if no client waits for one.
type openForwarding struct {
	mutex sync.Mutex
	next  map[string]*forwardedOpen
}

type forwardedOpen struct {
	done chan struct{}
	// reply is nil unless the call has succeeded.
	reply *pb.ManagerReply
}

// serveGetFileSystem answers on the leader. A follower forwards the request with which a client opens a file system.
func (m *manager) serveGetFileSystem(ctx context.Context, peer *rpc.Peer, request *pb.FileSystemRequest) (*pb.ManagerReply, error) {
	if m.isRebuilding.Load() {
		return m.newErrorReply(errNotLeader), nil
	}
	reply := m.serveOnLeader(ctx, func(ctx context.Context) (rpc.Message, error) { return m.getFileSystem(ctx, peer, request) })
	isOpen := request.IncludesRoute && peer.Role == rpc.RoleClient
	if reply.LeaderAddress == "" || !isOpen || checkAccess(peer, request.Name) != nil {
		return reply, nil
	}
	call := m.joinForwardedOpen(request.Name)
	if <-call.done; call.reply != nil {
		return call.reply, nil
	}
	return m.newErrorReply(errNotLeader), nil
}

// joinForwardedOpen returns a call to the leader that has not started yet.
func (m *manager) joinForwardedOpen(name string) *forwardedOpen {
	f := &m.openForwarding
	f.mutex.Lock()
	defer f.mutex.Unlock()
	call, isRunning := f.next[name]
	if call == nil {
		if call = (&forwardedOpen{done: make(chan struct{})}); f.next == nil {
			f.next = map[string]*forwardedOpen{}
		}
		f.next[name] = call
	}
	if !isRunning {
		go m.forwardOpens(name)
	}
	return call
}

func (m *manager) forwardOpens(name string) {
	for call := m.openForwarding.takeNext(name); call != nil; call = m.openForwarding.takeNext(name) {
		ctx, cancel := context.WithTimeout(context.Background(), openForwardingTimeout)
		request, reply := &pb.FileSystemRequest{Name: name, IncludesRoute: true}, new(pb.ManagerReply)
		err := m.node.Pool.Call(ctx, m.getLeaderAddress(), rpc.Method(pb.ManagerMethod_MANAGER_METHOD_GET_FILE_SYSTEM), request, reply)
		if cancel(); err == nil && reply.Code == pb.ManagerCode_MANAGER_CODE_OK {
			call.reply = reply
		}
		close(call.done)
	}
}

func (f *openForwarding) takeNext(name string) *forwardedOpen {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	call := f.next[name]
	if f.next[name] = nil; call == nil {
		delete(f.next, name)
	}
	return call
}
