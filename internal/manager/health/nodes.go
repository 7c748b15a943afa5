package health

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

var memoryAction = action{text: "Add servers or delete files. If the machine has free memory, raise --memory-limit."}

func (d *diagnosis) listServers(accept func(*pb.ServerInfo) bool) (names []string) {
	for _, server := range d.servers {
		if accept(server) {
			names = append(names, server.Name)
		}
	}
	return names
}

func (d *diagnosis) listManagers(accept func(*pb.ManagerInfo) bool) (names []string) {
	for _, manager := range d.status.Managers {
		if accept(manager) {
			names = append(names, manager.Name)
		}
	}
	return names
}

// countRepairTargets counts the servers that take new replicas.
func (d *diagnosis) countRepairTargets() int {
	return len(d.listServers(func(server *pb.ServerInfo) bool {
		return server.IsLive && server.State == pb.ServerState_SERVER_STATE_ACTIVE && !server.IsDiskFull && server.MemoryState == pb.MemoryState_MEMORY_STATE_NORMAL
	}))
}

func (d *diagnosis) checkMemory() {
	if names := d.listServers(func(server *pb.ServerInfo) bool { return server.MemoryState == pb.MemoryState_MEMORY_STATE_EXHAUSTED }); len(names) != 0 {
		d.addProblem(LevelUnavailable, d.getMemoryAction(names), "Servers at their memory limit: %d%s. Creates in their partitions fail with ENOSPC.", len(names), formatNames(names))
	}
	if names := d.listServers(func(server *pb.ServerInfo) bool { return server.MemoryState == pb.MemoryState_MEMORY_STATE_HIGH }); len(names) != 0 {
		d.addProblem(LevelDegraded, d.getMemoryAction(names), "Servers near their memory limit: %d%s. They take no new replicas or directories.", len(names), formatNames(names))
	}
}

// getMemoryAction names the snapshot to delete, if undo rows take the memory of one of the servers.
func (d *diagnosis) getMemoryAction(serverNames []string) action {
	var largest *pb.MemoryReport
	for _, server := range d.servers {
		if len(server.Memory.GetOldestSnapshot()) > 0 && server.Memory.UndoBytes > largest.GetUndoBytes() && slices.Contains(serverNames, server.Name) {
			largest = server.Memory
		}
	}
	if largest == nil {
		return memoryAction
	}
	return action{fmt.Sprintf("Snapshots take %s of a server, most of it those of %s. Changes and removals of their files add to that, and can fail with ENOSPC too. "+
		"Add servers, raise --memory-limit, or delete snapshots. For the oldest, run", humanize.IBytes(largest.UndoBytes), largest.UndoFileSystem),
		formatCommand("snapshot", "delete", largest.UndoFileSystem, string(largest.OldestSnapshot))}
}

// isDown is false for a drained server, which may be stopped.
func isDown(server *pb.ServerInfo) bool {
	return !server.IsLive && !server.IsStalled && !server.IsStarting && (server.State == pb.ServerState_SERVER_STATE_ACTIVE || server.ReplicaCount != 0)
}

// getDownServerAction suggests a removal only if it can finish, which needs a leader and a target for each replica.
func (d *diagnosis) getDownServerAction() action {
	removable := d.listServers(func(server *pb.ServerInfo) bool { return isDown(server) && !server.HasUnavailablePartition })
	switch {
	case len(removable) == 0:
		return action{text: "Restart each one with its state directory. Partitions without a leader have replicas on them."}
	case d.countRepairTargets() < replicaCount || d.status.StalledRootRepairCount != 0:
		return action{text: "Restart each one. If its disk is lost, start it with an empty state directory, or add a server."}
	}
	return action{"Restart each one. If " + removable[0] + " will not return, run", formatCommand("server", "remove", removable[0])}
}

func (d *diagnosis) checkServers() {
	if names := d.listServers(isDown); len(names) != 0 {
		d.addProblem(LevelDegraded, d.getDownServerAction(), "Servers down: %d of %d%s.", len(names), len(d.servers), formatNames(names))
	}
	if names := d.listServers((*pb.ServerInfo).GetIsStarting); len(names) != 0 {
		d.addProblem(LevelDegraded, action{text: "Wait up to 20 s. If one takes longer, its log names the daemons that it cannot reach."},
			"Servers that are starting, and check that their disks are current: %d%s.", len(names), formatNames(names))
	}
	if names := d.listServers(func(server *pb.ServerInfo) bool { return server.SlowCause == pb.SlowCause_SLOW_CAUSE_DISK }); len(names) != 0 {
		d.addProblem(LevelDegraded, action{text: "Check the disk of each one, and what else uses it."},
			"Servers whose disk is much slower than the others': %d%s. They get no leaders.", len(names), formatNames(names))
	}
	if names := d.listServers(func(server *pb.ServerInfo) bool { return server.SlowCause == pb.SlowCause_SLOW_CAUSE_SCHEDULING }); len(names) != 0 {
		d.addProblem(LevelDegraded, action{text: "Check each machine for a CPU quota, swapping, stolen CPU time and other processes."},
			"Servers that are slow because their process often does not run: %d%s. They get no leaders.", len(names), formatNames(names))
	}
	if names := d.listServers(func(server *pb.ServerInfo) bool { return server.SlowCause == pb.SlowCause_SLOW_CAUSE_NETWORK }); len(names) != 0 {
		d.addProblem(LevelDegraded, action{text: "Check each machine's link for errors and other traffic, and its stolen CPU time."},
			"Servers whose round trips to their peers are much slower than the others': %d%s. They get no leaders.", len(names), formatNames(names))
	}
	if names := d.listServers(func(server *pb.ServerInfo) bool { return server.IsStalled && !server.IsDiskFull }); len(names) != 0 {
		d.addProblem(LevelDegraded, action{text: "Check the disk and the log of each one."},
			"Servers with a stalled disk: %d%s. Their replicas count as down.", len(names), formatNames(names))
	}
	if names := d.listServers((*pb.ServerInfo).GetIsDiskFull); len(names) != 0 {
		d.addProblem(LevelDegraded, action{text: "Free space in the state directory of each one."},
			"Servers with a full disk: %d%s. They take no new replicas.", len(names), formatNames(names))
	}
	if names := d.listServers((*pb.ServerInfo).GetLacksSnapshotMemory); len(names) != 0 {
		d.addProblem(LevelDegraded, d.getMemoryAction(names), "Servers without the memory for a snapshot: %d%s. Their replicas that need one lag.", len(names), formatNames(names))
	}
}

func (d *diagnosis) checkManagers() {
	if names := d.listManagers(func(manager *pb.ManagerInfo) bool { return manager.IsLive && !manager.IsVoter }); len(names) != 0 {
		d.addProblem(LevelDegraded, action{"Stop no other manager until each one has caught up. To wait for that, run", formatCommand("manager", "add", names[0])},
			"Managers that do not vote yet: %d of %d%s.", len(names), len(d.status.Managers), formatNames(names))
	}
	if names := d.listManagers(func(manager *pb.ManagerInfo) bool { return !manager.IsLive }); len(names) != 0 {
		d.addProblem(LevelDegraded, action{"Restart each one. If " + names[0] + " will not return, start a replacement and run", formatCommand("manager", "remove", names[0])},
			"Managers down: %d of %d%s.", len(names), len(d.status.Managers), formatNames(names))
	}
}

func (d *diagnosis) checkQuarantines() {
	if names := slices.Concat(d.listManagers((*pb.ManagerInfo).GetHasQuarantinedStore), d.listServers((*pb.ServerInfo).GetHasQuarantinedStore)); len(names) != 0 {
		d.addProblem(LevelDegraded, action{text: "Check each one's disk; quarantine/*/quarantine.json in its state directory has the reason. " +
			"The files are deleted after the repair. Delete any that remain when no other problem is listed."},
			"Nodes that have quarantined an old or damaged store: %d%s.", len(names), formatNames(names))
	}
}

func (d *diagnosis) checkNodeCounts() {
	if count := d.status.ServerCount; count == 0 {
		d.addProblem(LevelUnavailable, action{text: "Start at least three with 'rangefs server run'."}, "No server has registered.")
	} else if count < replicaCount {
		d.addProblem(LevelDegraded, action{text: "Start more with 'rangefs server run'."}, "Servers registered: %d. Tolerating one failure needs three.", count)
	}
	if len(d.status.Managers) == replicaCount-1 {
		d.addProblem(LevelDegraded, action{text: "Start a third with 'rangefs manager run', and stop neither until then."}, "Managers: 2. Their majority needs both.")
	}
}
