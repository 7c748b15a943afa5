package admin

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// AddHold records a hold in the settings of a file system. The cluster must have version 4.
func (c *Client) AddHold(ctx context.Context, fileSystemName, name string) error {
	return c.changeHolds(ctx, &pb.FileSystemRequest{Name: fileSystemName, AddHold: []byte(name)})
}

// ReleaseHold is the inverse of AddHold.
func (c *Client) ReleaseHold(ctx context.Context, fileSystemName, name string) error {
	return c.changeHolds(ctx, &pb.FileSystemRequest{Name: fileSystemName, ReleaseHold: []byte(name)})
}

func (c *Client) changeHolds(ctx context.Context, request *pb.FileSystemRequest) error {
	request.RequestId = NewRequestID()
	return c.Call(ctx, pb.ManagerMethod_MANAGER_METHOD_SET_FILE_SYSTEM, request, new(pb.FileSystemInfo))
}
