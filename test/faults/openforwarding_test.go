package faults

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestEveryManagerOpensOnlyTheFileSystemsOfACertificate(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, ServerCount: 1, ManagerCount: 3})
	_, pool := newTransport(t, c, "--role", "client", "--fs", "first,second")
	for _, name := range []string{"first", "second", "other"} {
		c.RequireSuccess("fs", "create", name)
	}
	openFileSystem := func(address, name string) (openedName string) {
		reply, info := new(pb.ManagerReply), new(pb.FileSystemInfo)
		request := &pb.FileSystemRequest{Name: name, IncludesRoute: true}
		if pool.Call(ctx, address, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_GET_FILE_SYSTEM), request, reply) == nil {
			assert.NoError(t, info.UnmarshalVT(reply.Result))
		}
		return info.Name
	}
	var callers sync.WaitGroup
	for index := range 60 {
		callers.Go(func() {
			address, name, openedName := c.Managers()[index%3], []string{"first", "second"}[index%2], ""
			for openedName == "" && ctx.Err() == nil { // A follower gives up on a slow leader.
				openedName = openFileSystem(address, name)
			}
			assert.Equal(t, name, openedName, address)
			assert.Empty(t, openFileSystem(address, "other"), address)
		})
	}
	callers.Wait()
}
