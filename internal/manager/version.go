package manager

import (
	"context"
	"fmt"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// versionRaiseDelay is the least time between an accepted heartbeat of an older daemon and a raise. It exceeds
// requestTimeout, so a registration that the heartbeat caused is in the state when the raise is planned.
const versionRaiseDelay = 2 * requestTimeout

// leaseExpiryDelay is the least time between the end of an older server and a raise, after which nothing waits for its leases.
const leaseExpiryDelay = schema.LeaseDuration + time.Second

// versionTracker is the leader's soft state about versions. The log holds none of it, because a manager of an earlier
// release stops at any new field. See journal/bugs/ungated-commands.md.
type versionTracker struct {
	// supported maps a store id to the version in its last accepted heartbeat.
	supported map[uint64]schema.Version
	// planned is the version of the raise that this leader has proposed, or 0.
	planned schema.Version
	// earliestRaiseTime is the end of the last versionRaiseDelay or leaseExpiryDelay.
	earliestRaiseTime time.Duration
	// isRaiseAwaited is set while the first file system waits for the raise.
	isRaiseAwaited bool
}

// checkVersion refuses a daemon that is too old for the cluster, and records the version of any other. It runs
// before the registration, in which the daemon could replace another one of its name.
func (c *controller) checkVersion(storeID uint64, name string, supportedVersion uint32) error {
	supported := schema.DecodeVersion(supportedVersion)
	if required := c.state.GetClusterVersion(); supported < required {
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_INVALID,
			"the cluster has version %d, and %q runs a release that supports only version %d; upgrade rangefs on it", required, name, supported)
	}
	if supported < c.versions.planned {
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "the cluster version is rising to %d", c.versions.planned)
	}
	// A server has ended its earlier process by its first heartbeat with a new version, or to a new leader.
	if c.versions.supported[storeID] < supported && c.state.Servers[storeID] != nil && len(c.state.FileSystems) > 0 {
		c.versions.earliestRaiseTime = max(c.versions.earliestRaiseTime, c.clock.Now()+leaseExpiryDelay)
	}
	c.versions.supported[storeID] = supported
	if supported < schema.CurrentVersion {
		c.versions.earliestRaiseTime = max(c.versions.earliestRaiseTime, c.clock.Now()+versionRaiseDelay)
	}
	return nil
}

// planVersionRaise adds the command that raises the cluster version, if a raise is due. managers is the managers' group.
func (c *controller) planVersionRaise(managers *pb.GroupDescriptor) {
	if c.state.GetClusterVersion() < schema.CurrentVersion && (c.areAllUpgraded(managers) || c.versions.isRaiseAwaited && c.needsInitialVersion() && c.isRaiseDelayOver()) {
		c.versions.planned = schema.CurrentVersion
		c.addCommand(newVersionRaiseCommand(schema.CurrentVersion))
	}
}

// needsInitialVersion reports whether the version is not current, although no file system has ever existed and no daemon has stated
// an earlier one. A daemon that is down then holds nothing, so the raise need not wait for it.
func (c *controller) needsInitialVersion() bool {
	if c.state.GetClusterVersion() >= schema.CurrentVersion {
		return false
	}
	for _, supported := range c.versions.supported {
		if supported < schema.CurrentVersion {
			return false
		}
	}
	return c.state.Counters.FileSystemId == 0 && len(c.state.ServersByName) > 0
}

func (c *controller) isRaiseDelayOver() bool { return c.clock.Now() >= c.versions.earliestRaiseTime }

// waitForInitialVersion precedes the creation of a file system, which at an earlier version would count as one of an earlier release.
func (m *manager) waitForInitialVersion(ctx context.Context) error {
	return m.waitForController(ctx, func(c *controller) (string, error) {
		if c.versions.isRaiseAwaited = c.needsInitialVersion(); c.versions.isRaiseAwaited {
			return fmt.Sprintf("the version of the new cluster is rising to %d", schema.CurrentVersion), nil
		}
		return "", nil
	})
}

func newVersionRaiseCommand(version schema.Version) *pb.ManagerCommand {
	return &pb.ManagerCommand{Operation: &pb.ManagerCommand_RaiseClusterVersion{RaiseClusterVersion: uint32(version)}}
}

// areAllUpgraded reports whether every daemon of the cluster is live and supports schema.CurrentVersion. The last
// report of a daemon that is down does not count, because it may restart with an earlier release.
func (c *controller) areAllUpgraded(managers *pb.GroupDescriptor) bool {
	isUpgraded := func(storeID uint64) bool { return c.versions.supported[storeID] >= schema.CurrentVersion }
	for _, stored := range c.state.ServersByName {
		s := c.servers[stored.Record.StoreId]
		// The removal of a lost server can take until its partitions are recovered.
		if !s.isLive && s.Record.State == pb.ServerState_SERVER_STATE_REMOVING && c.hasAllReports {
			continue
		}
		if !s.isLive || !isUpgraded(s.getID()) {
			return false
		}
	}
	for _, member := range managers.GetMembers() {
		if !c.isManagerLive(member.StoreId) || !isUpgraded(member.StoreId) {
			return false
		}
	}
	for storeID, record := range c.state.Managers {
		if !record.IsRemoved && !isUpgraded(storeID) {
			return false
		}
	}
	// A state without servers may be about to be replaced by a rebuilt one.
	return len(c.state.ServersByName) > 0 && c.isRaiseDelayOver()
}
