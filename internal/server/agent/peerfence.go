package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
)

// A server fences a peer that stays down, and records that at the managers, so that after a reboot neither needs the
// other's answer. A fence is durable before it is recorded, and is lifted only once its record is deleted or void.
// See journal/peer-fences.md.

const (
	// fencesKey holds a pb.FenceSet with only the store ids of the peers.
	fencesKey = "agent/fences/1"
	// fenceDelay exceeds the restart of a process.
	fenceDelay          = 3 * time.Second
	fenceReviewInterval = 250 * time.Millisecond
	// minUptime is how long a peer must run to end its outage. It suffices to answer the queries of a catch-up.
	minUptime = 500 * time.Millisecond
	// managerFailoverTimeout exceeds the silence of the managers after the loss of their leader.
	managerFailoverTimeout = heartbeatInterval + heartbeatTimeout + time.Second
	// deletionTimeout is the wait for the managers to delete a record, after which elections void it.
	deletionTimeout = 2 * time.Second
	// coverageTimeout bounds the wait of one review for busy groups.
	coverageTimeout = 100 * time.Millisecond
)

type peerFence struct {
	// isDurable is false until the fence may be recorded.
	isDurable bool
	// covered and targets are by group id.
	covered map[uint64]*pb.CoveredGroup
	targets map[uint64]*multiraft.CoverageTarget
	// hasUnknownRecord is true while an earlier run may have recorded more than covered.
	hasUnknownRecord bool
	// requiredUptime is how long a run of the peer must have lasted to end the fence.
	requiredUptime time.Duration
	// endTime is when the peer returned, or zero. From then on, nothing more is recorded.
	endTime time.Duration
	// lastTerms holds, by group id, a term from after endTime, and so above or at that of every record.
	lastTerms map[uint64]uint64
}

func newPeerFence() *peerFence {
	return &peerFence{covered: map[uint64]*pb.CoveredGroup{}, targets: map[uint64]*multiraft.CoverageTarget{}, lastTerms: map[uint64]uint64{}}
}

// peerOutage lasts until the peer has been up for minUptime.
type peerOutage struct {
	// downTime is the first review that found the peer down, or the last that found it fenced.
	downTime time.Duration
	// upTime is the first of the consecutive reviews that have found it up, or zero.
	upTime time.Duration
	// hasReturned is true if the peer has been up, or was fenced and is no longer.
	hasReturned bool
}

// fenceKeeper is shared by its reviews and the heartbeat loop.
type fenceKeeper struct {
	agent *Agent
	// outages is by store id.
	outages map[uint64]*peerOutage

	// mutex is held across no wait for the disk.
	mutex  sync.Mutex
	fences map[uint64]*peerFence
	// recorded is the reply to the last update. It is nil while an update may be in flight.
	recorded *pb.FenceSet
	// version is the last one that the managers have stated, and generation that of their term.
	version, generation uint64
	// isSaveDue is true while the disk has fences that were not loaded.
	isSaveDue bool
}

// loadFences must precede the start of the host.
func (k *fenceKeeper) loadFences(a *Agent) error {
	k.agent, k.fences, k.outages = a, map[uint64]*peerFence{}, map[uint64]*peerOutage{}
	var stored pb.FenceSet
	local := a.Node.Store
	encoded, _ := local.GetMetadata(fencesKey)
	err := stored.UnmarshalVT(encoded)
	// A replica that catches up supports no peer until the records are read or void, and may need the peer's answer.
	if local.NeedsCatchUp() && !slices.ContainsFunc(local.Replicas(), func(r *store.Replica) bool { return !local.NeedsGroupCatchUp(r.GroupID()) }) {
		k.isSaveDue, stored.Fences = len(stored.Fences) > 0, nil
	}
	for _, record := range stored.Fences {
		fence := newPeerFence()
		fence.isDurable, fence.hasUnknownRecord, k.fences[record.PeerStoreId] = true, true, fence
	}
	if len(k.fences) == 0 {
		k.recorded = new(pb.FenceSet)
	}
	a.Host.InitializeFences(k.listStoreIDs(), local.NeedsCatchUp(), func() { a.setFlag(&a.hasUrgentRequest) })
	if err != nil {
		return fmt.Errorf("decode the metadata %q: %w", fencesKey, err)
	}
	return nil
}

func (k *fenceKeeper) listStoreIDs() []uint64 { return slices.Sorted(maps.Keys(k.fences)) }

// applyFences passes a change of k.fences to the host, and queues it for the disk. The caller holds the mutex.
func (k *fenceKeeper) applyFences() error {
	k.agent.Host.SetFences(k.listStoreIDs())
	stored := new(pb.FenceSet)
	for _, storeID := range k.listStoreIDs() {
		stored.Fences = append(stored.Fences, &pb.PeerFence{PeerStoreId: storeID})
	}
	encoded, err := stored.MarshalVT()
	if err != nil {
		return err
	}
	return k.agent.Node.Store.QueueMetadata(fencesKey, encoded)
}

func (k *fenceKeeper) runReviews(ctx context.Context) {
	ticker := time.NewTicker(fenceReviewInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if err := k.reviewPeers(ctx); err != nil {
			k.agent.Node.Logger.Warn("cannot save the fences of peers", "error", err)
			return // The store has failed.
		}
	}
}

// reviewPeers fences the peers that stay down, extends the coverage of the fences, and lifts those whose record is void.
func (k *fenceKeeper) reviewPeers(ctx context.Context) error {
	a := k.agent
	if a.Host.IsLoading() {
		return nil
	}
	downPeers := a.Host.ListDownPeers()
	if newFences, err := k.addFences(downPeers); err != nil {
		return err
	} else if len(newFences) > 0 {
		if err := k.markDurable(ctx, newFences); err != nil {
			return nil // The agent is ending.
		}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if len(k.fences) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, coverageTimeout)
	defer cancel()
	k.endReturnedFences()
	now, isChanged := a.Node.Clock.Now(), false
	for storeID, fence := range k.fences {
		groups := a.Host.ListSharedGroups(storeID)
		switch {
		case fence.endTime == 0 && len(groups) == 0:
			fence.endTime = now
		case fence.endTime == 0:
			if fence.extendCoverage(ctx, storeID, groups) {
				a.setFlag(&a.hasUpdateRequest)
			}
		case now-fence.endTime >= deletionTimeout && fence.voidRecord(ctx, storeID, groups):
			k.liftFence(storeID)
			isChanged = true
		}
	}
	if isChanged {
		return k.applyFences()
	}
	return nil
}

// updateOutages must be called with the mutex.
func (k *fenceKeeper) updateOutages(downPeers []uint64, now time.Duration) {
	for _, storeID := range downPeers {
		if k.outages[storeID] == nil {
			k.outages[storeID] = &peerOutage{downTime: now}
		}
	}
	for storeID, outage := range k.outages {
		switch {
		case k.fences[storeID] != nil:
			*outage = peerOutage{downTime: now, hasReturned: true}
		case slices.Contains(downPeers, storeID):
			outage.upTime = 0
		case outage.upTime == 0:
			outage.upTime, outage.hasReturned = now, true
		case now-outage.upTime >= minUptime:
			delete(k.outages, storeID)
		}
	}
}

// addFences returns the fences that it has added and queued for the disk.
func (k *fenceKeeper) addFences(downPeers []uint64) (added []*peerFence, err error) {
	a := k.agent
	hasContact := a.hasManagerContact(managerContactTimeout)
	if !hasContact && (!a.hasManagerContact(managerFailoverTimeout) || !a.Host.HasLivePeer()) || a.Node.GetClusterVersion() < schema.Version3 {
		clear(k.outages) // This server may be the one that is cut off.
		return nil, nil
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	now := a.Node.Clock.Now()
	k.updateOutages(downPeers, now)
	for _, storeID := range downPeers {
		if outage := k.outages[storeID]; hasContact && now-outage.downTime >= fenceDelay &&
			slices.ContainsFunc(a.Host.ListSharedGroups(storeID), func(g *multiraft.Group) bool { return g.MayBeCovered(storeID) && g.MayRecordCoverage() }) {
			fence := newPeerFence()
			if outage.hasReturned { // Otherwise a peer that fails at each start would end each fence.
				fence.requiredUptime = minUptime
			}
			k.fences[storeID], added = fence, append(added, fence)
			a.Node.Logger.Info("fencing a peer that is down", "store", storeID)
		}
	}
	if len(added) == 0 {
		return nil, nil
	}
	return added, k.applyFences()
}

func (k *fenceKeeper) markDurable(ctx context.Context, fences []*peerFence) error {
	synced := make(chan struct{})
	k.agent.Node.Store.NotifyDurable(func() { close(synced) })
	select {
	case <-synced:
	case <-ctx.Done():
		return ctx.Err()
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, fence := range fences {
		fence.isDurable = true
	}
	return nil
}

func (k *fenceKeeper) endReturnedFences() {
	for storeID, uptime := range k.agent.Host.TakeReturnedPeers() {
		if fence := k.fences[storeID]; fence.endTime == 0 && uptime >= fence.requiredUptime {
			fence.endTime = k.agent.Node.Clock.Now()
		}
	}
}

// hasEndedFence reports whether a fenced peer has returned.
func (k *fenceKeeper) hasEndedFence() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.endReturnedFences()
	return slices.ContainsFunc(slices.Collect(maps.Values(k.fences)), func(fence *peerFence) bool { return fence.endTime != 0 })
}

// liftFence must be followed by applyFences.
func (k *fenceKeeper) liftFence(storeID uint64) {
	delete(k.fences, storeID)
	k.agent.Node.Logger.Info("lifting the fence of a peer", "store", storeID)
}

func (f *peerFence) checkCoverage(ctx context.Context, storeID uint64, group *multiraft.Group) *pb.CoveredGroup {
	if !group.MayBeCovered(storeID) {
		return nil
	}
	if f.targets[group.ID()] == nil {
		f.targets[group.ID()] = new(multiraft.CoverageTarget)
	}
	return group.CheckCoverage(ctx, storeID, f.targets[group.ID()])
}

func (f *peerFence) extendCoverage(ctx context.Context, storeID uint64, groups []*multiraft.Group) (isExtended bool) {
	for _, group := range groups {
		known, status := f.covered[group.ID()], group.Status()
		if known.GetTerm() == status.Term && known.GetConfigurationVersion() == status.Descriptor.GetConfigurationVersion() {
			continue
		}
		if covered := f.checkCoverage(ctx, storeID, group); covered != nil && group.MayRecordCoverage() {
			f.covered[group.ID()], isExtended = covered, true
		}
	}
	return isExtended
}

// voidRecord forces an election in each group that may be recorded, and reports whether a quorum of each has left its term.
func (f *peerFence) voidRecord(ctx context.Context, storeID uint64, groups []*multiraft.Group) (isVoid bool) {
	isVoid = true
	for _, group := range groups {
		id := group.ID()
		if f.covered[id] == nil && !f.hasUnknownRecord || !group.IsCoverable(storeID) {
			continue
		}
		if f.lastTerms[id] == 0 && group.MayBeCovered(storeID) {
			f.lastTerms[id] = group.Status().Term
		}
		current := f.checkCoverage(ctx, storeID, group)
		if current != nil && f.lastTerms[id] != 0 && current.Term > f.lastTerms[id] {
			continue
		}
		if isVoid = false; current != nil {
			group.EndTerm(ctx, f.lastTerms[id])
		}
	}
	return isVoid
}

// buildUpdate returns the records that the managers should have. The caller holds the mutex.
func (k *fenceKeeper) buildUpdate() (update *pb.FenceSet, isDue bool) {
	update = &pb.FenceSet{Version: k.version}
	for _, storeID := range k.listStoreIDs() {
		fence := k.fences[storeID]
		if isDue = isDue || fence.endTime != 0; fence.endTime != 0 || !fence.isDurable {
			continue
		}
		record := &pb.PeerFence{PeerStoreId: storeID}
		for _, groupID := range slices.Sorted(maps.Keys(fence.covered)) {
			record.Groups = append(record.Groups, fence.covered[groupID])
		}
		update.Fences = append(update.Fences, record)
	}
	return update, isDue || k.recorded == nil || !slices.EqualFunc(k.recorded.Fences, update.Fences, (*pb.PeerFence).EqualVT)
}

// prepareUpdate returns pb.ServerHeartbeat.FenceUpdate. The reply, if any, must be passed to applyResult.
func (k *fenceKeeper) prepareUpdate() *pb.FenceSet {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.endReturnedFences()
	update, isDue := k.buildUpdate()
	if k.agent.Host.AwaitsRecordedFences() {
		update, isDue = new(pb.FenceSet), true
	}
	if !isDue {
		return nil
	}
	k.recorded = nil
	return update
}

// applyResult handles the reply to a heartbeat with update, which may be nil.
func (k *fenceKeeper) applyResult(update *pb.FenceSet, result *pb.ServerHeartbeatResult) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	host := k.agent.Host
	if generation := result.Term / route.RebuildMargin; generation != k.generation && len(k.fences) > 0 { // A rebuild deletes the records.
		k.generation, k.recorded = generation, nil
	}
	recorded := result.Fences
	if schema.DecodeVersion(result.ClusterVersion) < schema.Version3 {
		recorded = new(pb.FenceSet)
	}
	if update == nil || recorded == nil {
		return nil
	}
	// Every earlier update has now been applied or can no longer be, so recorded holds until the next one.
	k.recorded, k.version = recorded, recorded.Version
	isFirstRead, previousIDs := host.AwaitsRecordedFences(), k.listStoreIDs()
	for _, record := range recorded.Fences {
		if isFirstRead && k.fences[record.PeerStoreId] == nil {
			k.fences[record.PeerStoreId] = newPeerFence()
			k.fences[record.PeerStoreId].isDurable = true // The end of the catch-up is durable only after it.
		}
		if fence := k.fences[record.PeerStoreId]; fence != nil {
			for _, group := range record.Groups {
				fence.covered[group.GroupId] = multiraft.SelectLaterCoverage(fence.covered[group.GroupId], group)
			}
		}
	}
	for storeID, fence := range k.fences {
		fence.hasUnknownRecord = false
		if fence.endTime != 0 && !slices.ContainsFunc(recorded.Fences, func(record *pb.PeerFence) bool { return record.PeerStoreId == storeID }) {
			k.liftFence(storeID)
		}
	}
	if k.isSaveDue || !slices.Equal(previousIDs, k.listStoreIDs()) {
		k.isSaveDue = false
		if err := k.applyFences(); err != nil {
			return err
		}
	}
	if isFirstRead && k.agent.Node.Store.IsMoved() { // Every peer must meet this run, and then refuses a copy on the former machine.
		host.SetRecordedFences(nil)
	} else if isFirstRead {
		if schema.DecodeVersion(result.ClusterVersion) >= schema.Version4 {
			host.AcceptUnwitnessedAnswers()
		}
		host.SetRecordedFences(slices.Concat(recorded.Fences, result.IncomingFences))
	}
	if _, isDue := k.buildUpdate(); isDue {
		k.agent.setFlag(&k.agent.hasUrgentRequest)
	}
	return nil
}
