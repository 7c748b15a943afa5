package node

import "github.com/mulberry-render-works/rangefs/internal/protocol/schema"

// GetClusterVersion returns a lower bound of the cluster version, which is schema.Version1 until the first heartbeat
// of this store has a reply. A server proposes a command or a field of version v only if the result is at least v.
func (n *Node) GetClusterVersion() schema.Version {
	return schema.DecodeVersion(n.clusterVersion.Load())
}

// LearnClusterVersion records a stored cluster version, or that of a heartbeat result. Only one goroutine may call it.
func (n *Node) LearnClusterVersion(stated uint32) {
	n.clusterVersion.Store(max(stated, n.clusterVersion.Load()))
}
