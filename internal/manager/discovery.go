package manager

import (
	"context"
	"maps"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// runAddressDiscovery finds the other managers while no leader is known. The group's descriptor has only their first
// addresses, and heartbeat results, which have the current ones, require a leader.
func (m *manager) runAddressDiscovery(ctx context.Context) error {
	for {
		if err := clock.Sleep(ctx, managerHeartbeatInterval); err != nil {
			return err
		}
		m.mutex.Lock()
		hasLeader, records := m.status.Leader != nil, m.listManagers()
		m.mutex.Unlock()
		if hasLeader {
			continue
		}
		addresses := map[uint64]string{}
		for _, record := range records {
			addresses[record.StoreId] = record.Address
		}
		probes, _ := m.probeManagers(ctx, slices.Collect(maps.Values(addresses))...) // a failed probe is empty
		for _, probe := range probes {
			if _, isMember := addresses[probe.StoreId]; isMember {
				m.host.SetAddress(probe.StoreId, probe.Address)
			}
		}
	}
}
