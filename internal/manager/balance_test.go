package manager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newBalancingModel returns a settled cluster of four servers in which every partition has a leader.
func newBalancingModel(t *testing.T) *model {
	m := newModel(t, 4, 320)
	m.time.now += time.Hour
	m.config.DisableBalancing = false
	return m
}

func (m *model) setLoad(p *partition, load int64) { m.storeReport(p, p.leader, p.report, load) }

func TestLeaderStaysAfterABurstOnItsPartition(t *testing.T) {
	m := newBalancingModel(t)
	for _, p := range m.servers[1].led {
		m.setLoad(p, 3000)
		m.servers[1].averageLoad = 50_000
		for range 30 {
			m.balanceLeaders()
			require.Zero(t, p.transferTarget, "the transfer of the only busy partition relieves nothing")
		}
		break
	}
}

func TestReturnedServerTakesLoadGradually(t *testing.T) {
	const partitionLoad = 100
	m := newBalancingModel(t)
	returned := m.servers[1]
	for _, p := range m.partitions {
		for _, member := range p.record.Group.Members {
			if p.leader == returned {
				m.storeReport(p, m.servers[member.StoreId], p.report, 0)
			}
		}
		m.countLeader(p)
		m.setLoad(p, partitionLoad)
	}
	for _, s := range m.servers {
		s.averageLoad = float64(s.load)
	}
	returned.livenessTime = m.time.now - settleDuration
	var loads []int64
	for range 60 {
		m.balanceLeaders()
		for _, p := range m.partitions {
			if p.transferTarget != 0 {
				m.storeReport(p, m.servers[p.countedLeader], p.report, partitionLoad)
				p.transferTarget = 0
			}
		}
		loads = append(loads, returned.load)
		m.time.now += time.Second
	}
	share := m.load / int64(len(m.servers))
	require.LessOrEqual(t, loads[0], int64(partitionLoad), "%v", loads)
	for second := 1; second < 40; second++ {
		require.LessOrEqual(t, loads[second]-loads[second-1], int64(partitionLoad), "%v", loads)
	}
	require.Greater(t, loads[59], share*8/10, "%v", loads)
}
