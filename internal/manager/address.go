package manager

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/admin"
	"github.com/mulberry-render-works/rangefs/internal/rpc"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// addressCheckTimeout leaves time for the registration within requestTimeout.
const addressCheckTimeout = requestTimeout / 3

// checkAdvertiseAddress refuses a registration if a connection to the sender's address fails or reaches another store.
// A server exits after it has received MANAGER_CODE_EXISTS for several seconds. A timeout proves nothing, since a burst
// of handshakes causes one too. See journal/bug-wrong-advertise-address.md.
func (m *manager) checkAdvertiseAddress(ctx context.Context, sender *pb.ServerRecord) error {
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	pool := m.node.Transport.NewPool(rpc.PoolConfig{}) // A shared connection may belong to a process that has ended.
	defer pool.Close()
	peer, err := pool.GetPeer(ctx, sender.Address)
	if err != nil && ctx.Err() == nil {
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_EXISTS, "the managers cannot connect to the advertise address %s of server %q: %v",
			sender.Address, sender.Name, err)
	}
	if err == nil && peer.StoreID != sender.StoreId {
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_EXISTS, "another process answers at the advertise address %s of server %q", sender.Address, sender.Name)
	}
	return nil
}
