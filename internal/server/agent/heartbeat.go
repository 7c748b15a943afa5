package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	heartbeatInterval = time.Second
	// heartbeatTimeout allows for one silent manager.
	heartbeatTimeout = admin.AttemptTimeout + time.Second
	// Scans for changes are limited to this rate per second, after a burst.
	maxScanRate, maxScanBurst = 200, 32
	// rescanDelay covers a Notify that is called just before its change becomes visible.
	rescanDelay = 2 * time.Millisecond
	// unchangedInterval is the least time between heartbeats after a Notify that changed no report.
	unchangedInterval = 100 * time.Millisecond
	// maxSyncStall is the age of a sync at which heartbeats stop, so that the managers treat the
	// server as down and place no replica on it.
	maxSyncStall = 2 * time.Second
	// nameConflictTimeout is longer than the managers need to notice that a name's holder is gone.
	nameConflictTimeout = 10 * time.Second
	failureLogInterval  = 30 * time.Second
)

// heartbeatLoop is the state of Agent.runHeartbeats.
type heartbeatLoop struct {
	*Agent
	reporter        reporter
	runID, sequence uint64
	// isReset is true if the next reports start from nothing.
	isReset        bool
	managers       []string
	quarantinedIDs []uint64
	isRegistered   bool
	// allowsForwarding is true from a failed heartbeat until the leader has answered directly.
	allowsForwarding, isProbingLeader atomic.Bool

	updateInterval time.Duration
	// sendTime is that of the last heartbeat. The next one is sent at dueTime even without changes.
	sendTime, dueTime, periodicTime time.Duration
	// conflictTime and logTime are zero while heartbeats succeed.
	conflictTime, logTime time.Duration
}

func (a *Agent) runHeartbeats(ctx context.Context) error {
	if len(a.Node.Managers) == 0 {
		return errors.New("a server needs the address of at least one manager")
	}
	l := &heartbeatLoop{Agent: a, reporter: newReporter(a), runID: rand.Uint64() | 1, isReset: true}
	l.managers = a.Node.ListStoredManagers()
	l.publishManagersHash()
	l.loadQuarantinedIDs()
	limiter := rate.NewLimiter(maxScanRate, maxScanBurst)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-a.wakeup:
		case <-timer.C:
		}
		if err := clock.Sleep(ctx, limiter.Reserve().Delay()); err != nil {
			return err
		}
		isNotified := a.isNotified.Swap(false)
		if err := l.sendIfDue(ctx, isNotified); err != nil {
			return err
		}
		delay := l.dueTime - a.Node.Clock.Now()
		if isNotified {
			delay = min(delay, rescanDelay)
		}
		timer.Reset(delay)
	}
}

func (l *heartbeatLoop) sendIfDue(ctx context.Context, isNotified bool) error {
	now := l.Node.Clock.Now()
	if l.isStalled() {
		l.dueTime = now + unchangedInterval
		return l.endFencesWhileStalled(ctx)
	}
	if l.hasUrgentRequest.Swap(false) {
		l.dueTime = now
	}
	if l.hasUpdateRequest.Swap(false) {
		l.dueTime = min(l.dueTime, l.sendTime+l.updateInterval)
	}
	isPeriodic := now >= l.periodicTime
	if isPeriodic {
		// The jitter keeps servers that started together from sending together.
		l.periodicTime = now + heartbeatInterval - rand.N(heartbeatInterval/10)
		if len(l.quarantinedIDs) > 0 { // An operator may have deleted one.
			l.loadQuarantinedIDs()
		}
	}
	if isNotified {
		l.dueTime = min(l.dueTime, l.sendTime+max(l.updateInterval, unchangedInterval))
	}
	l.reporter.isHeartbeatDue = now >= l.dueTime
	heartbeat := l.reporter.collectChanges(now, isPeriodic)
	l.mutex.Lock()
	heartbeat.CompletedDeletions, l.completedDeletions = l.completedDeletions, nil
	l.mutex.Unlock()
	if !isPeriodic && now < l.dueTime && len(heartbeat.Reports) == 0 && len(heartbeat.CompletedDeletions) == 0 {
		return nil
	}
	heartbeat.FenceUpdate = l.fenceKeeper.prepareUpdate()
	l.sendTime, l.dueTime = now, l.periodicTime
	heartbeat.NeedsRecordedReplicas = l.Node.Store.NeedsCatchUp() && (isPeriodic || !l.isRegistered || l.Host.AwaitsRecordedFences())
	if heartbeat.NeedsRecordedReplicas {
		heartbeat.CleanShutdown = l.buildClaim()
	}
	result, err := l.sendHeartbeat(ctx, heartbeat)
	if err != nil {
		return l.handleFailure(ctx, err)
	}
	if heartbeat.HasMore {
		l.dueTime = now
	}
	return l.applyResult(ctx, heartbeat, result)
}

func (a *Agent) describeServer() *pb.ServerRecord {
	address := a.Node.AdvertiseAddress
	return &pb.ServerRecord{StoreId: a.Node.Store.StoreID(), Name: cmp.Or(a.Node.Name, address), Address: address, Zone: a.Zone, Host: a.HostName}
}

func (l *heartbeatLoop) sendHeartbeat(ctx context.Context, heartbeat *pb.ServerHeartbeat) (*pb.ServerHeartbeatResult, error) {
	l.sequence++
	heartbeat.Server = l.describeServer()
	heartbeat.WalSequence, heartbeat.RunId, heartbeat.Sequence = l.Node.Store.SyncedSequence(), l.runID, l.sequence
	heartbeat.IsReset, l.isReset = l.isReset, false
	heartbeat.AddressVersion, heartbeat.QuarantinedStoreIds = l.addressVersion.Load(), l.quarantinedIDs
	heartbeat.MemoryState, heartbeat.SupportedVersion = l.GetMemoryState(), uint32(schema.CurrentVersion)
	heartbeat.MemoryUsageBytes, heartbeat.MemoryLimitBytes = l.memoryUsage.Load(), l.GetMemoryReport().GetLimitBytes()
	if l.Node.GetClusterVersion() >= schema.Version4 {
		heartbeat.Memory = l.GetMemoryReport()
	}
	heartbeat.IsLoading, heartbeat.IsDiskFull, heartbeat.LacksSnapshotMemory = l.Host.IsLoading(), l.Host.IsDiskFull(), l.Host.LacksSnapshotMemory()
	heartbeat.Term, heartbeat.CatalogVersion, heartbeat.SyncedCatalogVersion = l.term.Load(), l.catalog.Load().GetVersion(), l.syncedCatalogVersion.Load()
	heartbeat.Subscriptions, heartbeat.AllowsForwarding = l.reporter.listSubscriptions(), l.allowsForwarding.Load()
	if delays := l.delays.Load(); delays != nil && l.Node.GetClusterVersion() >= schema.Version3 {
		heartbeat.SyncDelay, heartbeat.SchedulingDelay = delays.sync, delays.scheduling
		if l.Node.GetClusterVersion() >= schema.Version4 {
			heartbeat.NetworkDelay = delays.network
		}
	}
	if l.Limits != nil {
		heartbeat.LimitUtilizations = l.Limits.SampleUtilizations()
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	result := new(pb.ServerHeartbeatResult)
	return result, l.client.Call(ctx, pb.ManagerMethod_MANAGER_METHOD_SERVER_HEARTBEAT, heartbeat, result)
}

// handleFailure returns an error if the failure is fatal. A server that has registered outlives a
// misconfiguration of the managers, since it can serve without them.
func (l *heartbeatLoop) handleFailure(ctx context.Context, err error) error {
	now := l.Node.Clock.Now()
	if l.conflictTime = cmp.Or(l.conflictTime, now); !errors.Is(err, syscall.EEXIST) {
		l.conflictTime = 0
	}
	isConflictPending := l.conflictTime != 0 && now-l.conflictTime < nameConflictTimeout
	if ctx.Err() != nil || (admin.IsRefusal(err) && !isConflictPending) || (rpc.IsConfigurationError(err) && !l.isRegistered) {
		return fmt.Errorf("register with the managers: %w", err)
	}
	// The stored addresses are used only now, so that they do not hide configured managers of another cluster.
	l.client.LearnManagers(l.managers)
	if l.logTime == 0 || now-l.logTime >= failureLogInterval {
		l.logTime = now
		l.Node.Logger.Warn("heartbeat failed", "error", err)
	}
	l.allowsForwarding.Store(true)
	// The manager may not have these reports. The gap in the sequence makes it ask for a reset.
	l.sequence++
	l.dueTime = now + unchangedInterval
	l.reporter.refreshEmptyRoutes()
	return nil
}

// reviewForwarding ends the forwarding once the leader at forwardedTo answers directly. The probe is no heartbeat,
// since the server would count as down while that timed out.
func (l *heartbeatLoop) reviewForwarding(ctx context.Context, forwardedTo string) {
	if forwardedTo == "" {
		l.allowsForwarding.Store(false)
	} else if !l.isProbingLeader.Swap(true) {
		l.tasks.Go(func() {
			defer l.isProbingLeader.Store(false)
			if l.Node.QueryWitness(ctx, forwardedTo) == nil {
				l.allowsForwarding.Store(false)
				l.setFlag(&l.hasUrgentRequest)
			}
		})
	}
}

func (l *heartbeatLoop) applyResult(ctx context.Context, heartbeat *pb.ServerHeartbeat, result *pb.ServerHeartbeatResult) error {
	l.conflictTime, l.logTime = 0, 0
	l.reviewForwarding(ctx, result.ForwardedTo)
	if l.Node.Store.ClusterID() != result.ClusterId {
		if err := l.Node.SetClusterID(result.ClusterId); err != nil {
			return err
		}
	}
	if result.NeedsReset {
		l.isReset, l.dueTime = true, 0
		l.reporter.forgetBaseline()
		return nil
	}
	if result.Term < l.term.Load() {
		return nil
	}
	if !l.isRegistered {
		l.client.LearnManagers(result.ManagerAddresses)
		l.Node.Logger.Info("registered with the managers", "cluster_id", result.ClusterId)
	}
	l.isRegistered = true
	l.managerContactTime.Store(int64(l.sendTime))
	l.updateControlState(result.Term, result.ClusterVersion, result.MovedStores)
	l.addressVersion.Store(result.AddressVersion)
	l.updateInterval = time.Duration(result.UpdateIntervalNanoseconds)
	if result.Catalog != nil {
		l.catalog.Store(result.Catalog)
		l.scheduleSave(catalogKey)
	}
	// A partition gets its range only after the route that contains it.
	for _, update := range result.FileSystems {
		l.GetFileSystem(update.FileSystemId).applyUpdate(update)
	}
	for _, subscription := range heartbeat.Subscriptions {
		l.GetFileSystem(subscription.FileSystemId).burst.acknowledgeCount(subscription.DirectoryClientCount)
	}
	l.reporter.applyQuotas(result.FileSystems)
	if result.LimitDivisors != nil && l.Limits != nil {
		l.Limits.SetDivisors(result.LimitDivisors.ByHost)
	}
	if err := l.fenceKeeper.applyResult(heartbeat.FenceUpdate, result); err != nil {
		return err
	}
	// The end of the catch-up would let the next run in this boot start without the recorded fences.
	if heartbeat.NeedsRecordedReplicas && !l.Host.AwaitsRecordedFences() {
		l.Host.SetRecordedReplicas(result.RecordedReplicas)
	}
	if l.isDiskCurrent(result) && !l.Host.AwaitsRecordedFences() {
		l.Host.EndCatchUp()
	}
	l.startInstructions(ctx, result.Instructions)
	if !slices.ContainsFunc(result.Instructions, isDeletion) { // Every discarded replica has been deleted.
		for _, group := range l.Host.Groups() {
			group.ConfirmMembership()
		}
	}
	l.releaseQuarantined(result.ReleasedStoreIds)
	if !slices.Equal(l.managers, result.ManagerAddresses) {
		l.managers = result.ManagerAddresses
		l.client.LearnManagers(l.managers)
		if err := l.Node.StoreManagers(l.managers); err != nil {
			l.Node.Logger.Warn("cannot save the addresses of the managers", "error", err)
		}
		l.publishManagersHash()
	}
	return nil
}

func (a *Agent) publishManagersHash() {
	if addresses := a.Node.ListStoredManagers(); len(addresses) > 0 {
		a.managersHash.Store(admin.HashAddresses(addresses))
	}
}

// GetManagersHash returns the value of pb.Response.ManagersHash.
func (a *Agent) GetManagersHash() uint32 { return a.managersHash.Load() }

func (l *heartbeatLoop) loadQuarantinedIDs() {
	reports, err := l.Node.Store.ListQuarantined()
	if err != nil {
		l.Node.Logger.Warn("cannot list the quarantined stores", "error", err)
		return
	}
	l.quarantinedIDs = nil
	for _, report := range reports {
		l.quarantinedIDs = append(l.quarantinedIDs, report.StoreID)
	}
}

func (l *heartbeatLoop) releaseQuarantined(storeIDs []uint64) {
	for _, storeID := range storeIDs {
		l.quarantinedIDs = slices.DeleteFunc(l.quarantinedIDs, func(id uint64) bool { return id == storeID })
		l.tasks.Go(func() {
			err := l.Node.Store.DeleteQuarantined(storeID)
			l.Node.Logger.Info("deleted the files of a quarantined store, whose groups are fully replicated again", "store_id", storeID, "error", err)
		})
	}
}
