package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const drainPollInterval = 250 * time.Millisecond

// GetStatus summarizes the cluster.
func (c *Client) GetStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	return fetchResult[pb.ClusterStatus](ctx, c, pb.ManagerMethod_MANAGER_METHOD_GET_STATUS, &pb.Empty{})
}

// ListServers returns the servers and the managers.
func (c *Client) ListServers(ctx context.Context) (*pb.ServerList, error) {
	return fetchResult[pb.ServerList](ctx, c, pb.ManagerMethod_MANAGER_METHOD_LIST_SERVERS, &pb.Empty{})
}

// DrainServer starts moving every replica off a server. See WaitDrained.
func (c *Client) DrainServer(ctx context.Context, name string) error {
	return c.setServerState(ctx, name, pb.ServerState_SERVER_STATE_DRAINING)
}

// RemoveServer starts a drain, after which the server leaves the cluster and its process exits.
// See WaitDrained.
func (c *Client) RemoveServer(ctx context.Context, name string) error {
	return c.setServerState(ctx, name, pb.ServerState_SERVER_STATE_REMOVING)
}

// ResumeServer cancels a drain or an unfinished removal.
func (c *Client) ResumeServer(ctx context.Context, name string) error {
	return c.setServerState(ctx, name, pb.ServerState_SERVER_STATE_ACTIVE)
}

func (c *Client) setServerState(ctx context.Context, name string, state pb.ServerState) error {
	return c.Call(ctx, pb.ManagerMethod_MANAGER_METHOD_SET_SERVER_STATE, &pb.ServerStateRequest{Name: name, State: state, RequestId: NewRequestID()}, nil)
}

// WaitDrained returns once a draining server has no replica, or a removed one is no longer listed.
// Until then it passes the state of the server to onProgress, which may be nil, and whose error ends the wait.
func (c *Client) WaitDrained(ctx context.Context, name string, onProgress func(*pb.ServerInfo) error) error {
	for {
		list, err := c.ListServers(ctx)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(list.Servers, func(server *pb.ServerInfo) bool { return server.Name == name })
		if index < 0 {
			return nil
		}
		server := list.Servers[index]
		switch {
		case server.State == pb.ServerState_SERVER_STATE_ACTIVE:
			return NewError(pb.ManagerCode_MANAGER_CODE_INVALID, "server %q is not draining", name)
		case server.State == pb.ServerState_SERVER_STATE_DRAINING && server.ReplicaCount == 0:
			return nil
		case onProgress != nil:
			if err := onProgress(server); err != nil {
				return err
			}
		}
		if clock.Sleep(ctx, drainPollInterval) != nil {
			return &unavailableError{contextError: ctx.Err(),
				message: fmt.Sprintf("server %q still has %d replicas; the drain continues", name, server.ReplicaCount)}
		}
	}
}

// RemoveManager removes a manager from the managers' group. A manager is added, or replaced, by
// starting it with the addresses of the others.
func (c *Client) RemoveManager(ctx context.Context, name string) error {
	return c.Call(ctx, pb.ManagerMethod_MANAGER_METHOD_REMOVE_MANAGER, &pb.ManagerRemovalRequest{Name: name, RequestId: NewRequestID()}, nil)
}

// ListStrayReplicas returns the replicas on live servers that belong to no partition and are not
// scheduled for deletion.
func (c *Client) ListStrayReplicas(ctx context.Context) ([]*pb.StrayReplica, error) {
	var replicas []*pb.StrayReplica
	for request := new(pb.PageRequest); ; {
		page, err := fetchResult[pb.StrayReplicaList](ctx, c, pb.ManagerMethod_MANAGER_METHOD_LIST_STRAY_REPLICAS, request)
		if err != nil {
			return nil, err
		}
		replicas = append(replicas, page.Replicas...)
		if request.FirstId = page.NextId; page.NextId == 0 {
			return replicas, nil
		}
	}
}
