package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/manager/placement"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// countAdmitted sends one request of each client up to clientCount.
func countAdmitted(d *burstDetector, clientCount uint64, now time.Duration) (admittedCount int) {
	for clientID := range clientCount {
		if isAdmitted, _ := d.admitClient(clientID, now); isAdmitted {
			admittedCount++
		}
	}
	return admittedCount
}

func newBurstDetector() *burstDetector {
	d := new(burstDetector)
	d.applyList(&pb.OpenPartitionList{BurstThreshold: placement.MinBurstClientCount}, time.Hour)
	return d
}

func TestDirectoriesOfFewClientsNeverWait(t *testing.T) {
	d := newBurstDetector()
	for range 100 {
		require.Equal(t, 3, countAdmitted(d, 3, time.Hour))
	}
	require.Zero(t, d.countClients(time.Hour))
}

func TestDirectoriesWaitForOneReplyPerDoubling(t *testing.T) {
	d := newBurstDetector()
	require.Equal(t, 3, countAdmitted(d, 10, time.Hour))
	d.acknowledgeCount(d.countClients(time.Hour))
	require.Equal(t, 19, countAdmitted(d, 25, time.Hour))
	require.Zero(t, d.countClients(time.Hour+placement.BurstWindow))
}

func TestDirectoriesDoNotDependOnSilentManagers(t *testing.T) {
	d := newBurstDetector()
	require.Equal(t, 3, countAdmitted(d, 10, time.Hour))
	require.Equal(t, 10_000, countAdmitted(d, 10_000, time.Hour+burstReportTimeout))
	require.Len(t, d.requestTimes, maxDirectoryClients)

	d = newBurstDetector()
	growing := &pb.OpenPartitionList{BurstThreshold: placement.MinBurstClientCount, IsGrowing: true}
	d.applyList(growing, time.Hour)
	d.applyList(growing, time.Hour+time.Second)
	require.Zero(t, countAdmitted(d, 1, time.Hour+time.Second))
	require.Equal(t, 1, countAdmitted(d, 1, time.Hour+placement.MaxGrowthWait))
}
