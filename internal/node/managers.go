package node

import (
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/rpc"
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
	for _, replica := range n.Store.Replicas() {
		for _, member := range replica.Descriptor().GetMembers() {
			if !member.IsLearner {
				addresses = append(addresses, member.Address)
			}
		}
	}
	return addresses
}
