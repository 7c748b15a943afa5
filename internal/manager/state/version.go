package state

import "github.com/mulberry-render-works/rangefs/internal/protocol/schema"

// GetClusterVersion returns the committed cluster version. The managers propose a command or a field of version v only
// if it is at least v, because a manager of an earlier release stops at it.
func (s *State) GetClusterVersion() schema.Version {
	return schema.DecodeVersion(s.Counters.ClusterVersion)
}
