package manager

import (
	"context"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const controllerPollInterval = 10 * time.Millisecond

// handleMutation registers the handler of an administrator's change. After a final reply, no attempt with
// the same request id has an effect. See journal/late-admin-attempts.md.
func handleMutation[Request any, Pointer interface {
	*Request
	rpc.Decodable
}, Result rpc.Message](m *manager, method pb.ManagerMethod, getRequestID func(Pointer) uint64, handler func(context.Context, *rpc.Peer, Pointer) (Result, error)) {
	handleOnLeader(m, method, []rpc.Role{rpc.RoleAdmin}, func(ctx context.Context, peer *rpc.Peer, request Pointer) (rpc.Bytes, error) {
		reply, err := m.executeOnce(ctx, getRequestID(request), func() *pb.ManagerReply { return m.newReply(handler(ctx, peer, request)) })
		if err != nil {
			return nil, err
		}
		if reply.Code != pb.ManagerCode_MANAGER_CODE_OK {
			return nil, &admin.Error{Code: reply.Code, Message: reply.Message}
		}
		return reply.Result, nil
	})
}

// executeOnce returns the stored reply to a request, or else that of execute, which it stores if it is final
// and no command has completed the request. It fails if a concurrent attempt has decided the request first.
func (m *manager) executeOnce(ctx context.Context, requestID uint64, execute func() *pb.ManagerReply) (*pb.ManagerReply, error) {
	stored, wasCompleted := m.findRequest(requestID)
	if stored != nil {
		return stored, nil
	}
	reply := execute()
	if requestID == 0 || wasCompleted {
		return reply, nil
	}
	switch reply.Code {
	case pb.ManagerCode_MANAGER_CODE_RETRY, pb.ManagerCode_MANAGER_CODE_NOT_LEADER:
		return reply, nil
	case pb.ManagerCode_MANAGER_CODE_OK:
		if _, isCompleted := m.findRequest(requestID); isCompleted {
			return reply, nil
		}
	}
	return reply, m.commitCommands(ctx, &pb.ManagerCommand{
		Operation: &pb.ManagerCommand_StoreReply{StoreReply: &pb.StoredReply{RequestId: requestID, Reply: reply}}})
}

func (m *manager) findRequest(requestID uint64) (reply *pb.ManagerReply, isCompleted bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.FindReply(requestID), m.state.IsRequestCompleted(requestID)
}

// waitForController calls getObstacle until it fails or returns "". If ctx ends first, the last obstacle is the message of a
// MANAGER_CODE_RETRY.
func (m *manager) waitForController(ctx context.Context, getObstacle func(*controller) (string, error)) error {
	for {
		var obstacle string
		if err := m.withController(func(c *controller) (err error) {
			obstacle, err = getObstacle(c)
			return err
		}); err != nil || obstacle == "" {
			return err
		}
		m.wakeReconciler()
		if clock.Sleep(ctx, controllerPollInterval) != nil {
			return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "%s", obstacle)
		}
	}
}
