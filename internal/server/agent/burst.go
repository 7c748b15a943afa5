package agent

import (
	"maps"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/manager/placement"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// burstReportTimeout bounds the time for which new directories wait for the reply to a heartbeat.
	burstReportTimeout = 250 * time.Millisecond
	// maxDirectoryClients bounds burstDetector.requestTimes.
	maxDirectoryClients = 4096
)

// burstDetector counts the clients that create directories in one file system on this server. See journal/cold-start.md.
type burstDetector struct {
	mutex sync.Mutex
	// requestTimes holds the time of each client's last request, by client id.
	requestTimes map[uint64]time.Duration
	// threshold, isBurst and isGrowing are those of the open list.
	threshold          uint32
	isBurst, isGrowing bool
	// growthDeadline ends the wait for partitions even without the managers.
	growthDeadline time.Duration
	// acknowledgedCount is the client count in the last heartbeat that got a reply.
	acknowledgedCount uint32
	// reportDeadline ends the wait for a reply. It is zero unless a report is due, so silent managers cause one wait only.
	reportDeadline time.Duration
}

// AdmitDirectory counts a request of clientID for a new directory. It reports false if the directory should wait, because
// the managers are opening partitions, or have not yet learned of so many clients.
func (f *FileSystem) AdmitDirectory(clientID uint64) bool {
	isAdmitted, needsReport := f.burst.admitClient(clientID, f.agent.Node.Clock.Now())
	if needsReport {
		f.agent.setFlag(&f.agent.hasUrgentRequest)
	}
	return isAdmitted
}

// IsBurst reports whether the managers expect a load in the new directories.
func (f *FileSystem) IsBurst() bool {
	f.burst.mutex.Lock()
	defer f.burst.mutex.Unlock()
	return f.burst.isBurst
}

func (d *burstDetector) admitClient(clientID uint64, now time.Duration) (isAdmitted, needsReport bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.threshold == 0 {
		return true, false
	}
	if d.requestTimes == nil {
		d.requestTimes = map[uint64]time.Duration{}
	}
	if _, isKnown := d.requestTimes[clientID]; isKnown || len(d.requestTimes) < maxDirectoryClients {
		d.requestTimes[clientID] = now
	}
	if needsReport = d.reportDeadline == 0 && uint32(len(d.requestTimes)) >= max(d.threshold, 2*d.acknowledgedCount); needsReport {
		d.reportDeadline = now + burstReportTimeout
	}
	return now >= d.reportDeadline && (!d.isGrowing || now >= d.growthDeadline), needsReport
}

// countClients returns RouteSubscription.DirectoryClientCount.
func (d *burstDetector) countClients(now time.Duration) uint32 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.requestTimes, func(_ uint64, requestTime time.Duration) bool { return now-requestTime >= placement.BurstWindow })
	if len(d.requestTimes) == 0 {
		d.requestTimes = nil
	}
	if len(d.requestTimes) < placement.MinBurstClientCount {
		return 0
	}
	return uint32(len(d.requestTimes))
}

// acknowledgeCount records that the open list reflects clientCount.
func (d *burstDetector) acknowledgeCount(clientCount uint32) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.acknowledgedCount, d.reportDeadline = clientCount, 0
}

// applyList accepts a nil list.
func (d *burstDetector) applyList(list *pb.OpenPartitionList, now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if list.GetIsGrowing() && !d.isGrowing {
		d.growthDeadline = now + placement.MaxGrowthWait
	}
	d.threshold, d.isBurst, d.isGrowing = list.GetBurstThreshold(), list.GetIsBurst(), list.GetIsGrowing()
}
