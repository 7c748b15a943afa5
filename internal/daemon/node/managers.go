package node

import (
	"cmp"
	"maps"
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/platform/compression"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const managersKey = "agent/managers/1"

// StoreManagers durably records the managers' addresses on a server.
func (n *Node) StoreManagers(addresses []string) error {
	return n.Store.PutMetadata(managersKey, []byte(strings.Join(addresses, "\n")))
}

// ListStoredManagers returns the addresses from StoreManagers or, on a manager, those of its group's voters. They differ
// from Config.Managers after managers were replaced.
func (n *Node) ListStoredManagers() (addresses []string) {
	if n.role != rpc.RoleManager {
		stored, _ := n.Store.GetMetadata(managersKey)
		return strings.Fields(string(stored))
	}
	movedAddresses := n.readMovedAddresses()
	for _, replica := range n.Store.Replicas() {
		for _, member := range replica.Descriptor().GetMembers() {
			if !member.IsLearner {
				addresses = append(addresses, cmp.Or(movedAddresses[member.StoreId], member.Address))
			}
		}
	}
	return addresses
}

// StoreMovedManagers records, on a manager, the addresses in managers that differ from those in its group's descriptor.
// It does not wait for the disk.
func (n *Node) StoreMovedManagers(managers []*pb.GroupMember) error {
	control, movedAddresses := new(pb.StoredControlState), map[uint64]string{}
	for _, replica := range n.Store.Replicas() {
		for _, member := range replica.Descriptor().GetMembers() {
			for _, manager := range managers {
				if manager.StoreId == member.StoreId && manager.Address != member.Address {
					control.MovedStores = append(control.MovedStores, &pb.GroupMember{StoreId: manager.StoreId, Address: manager.Address})
					movedAddresses[manager.StoreId] = manager.Address
				}
			}
		}
	}
	if maps.Equal(movedAddresses, n.readMovedAddresses()) {
		return nil
	}
	encoded, err := compression.Marshal(control)
	if err != nil {
		return err
	}
	return n.Store.QueueMetadata(ControlStateKey, encoded)
}
