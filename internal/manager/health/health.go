// Package health turns the managers' view of a cluster into a verdict and a list of problems, each
// with the action that an operator should take. It is pure.
package health

import (
	"fmt"
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Level is the verdict on a cluster, or the severity of a problem.
type Level string

// The levels.
const (
	// LevelHealthy means that nothing needs attention.
	LevelHealthy Level = "healthy"
	// LevelDegraded means that every operation works, with less redundancy than intended.
	LevelDegraded Level = "degraded"
	// LevelUnavailable means that some operations fail.
	LevelUnavailable Level = "unavailable"
)

const (
	// replicaCount is the count of servers, or of managers, that tolerates one failure.
	replicaCount = 3
	// maxListedNames bounds the names of nodes in one problem. No other command lists the unavailable file systems.
	maxListedNames = 8
)

// Problem is one finding.
type Problem struct {
	Level   Level  `json:"level"`
	Summary string `json:"summary"`
	Action  string `json:"action"`
}

// Diagnose returns the verdict and the problems, the most severe first. unavailableFileSystems names
// the file systems that have a partition without a leader, if they are known.
func Diagnose(status *pb.ClusterStatus, servers []*pb.ServerInfo, unavailableFileSystems []string) (Level, []Problem) {
	problems := []Problem{}
	addProblem := func(level Level, action, format string, arguments ...any) {
		problems = append(problems, Problem{level, fmt.Sprintf(format, arguments...), action})
	}
	if count := status.UnavailablePartitionCount; count != 0 {
		addProblem(LevelUnavailable, "Restart the servers that are down. 'rangefs partition list FS' shows which ones each partition needs. "+
			"If their disks are permanently lost, see 'rangefs partition recover --help'.",
			"Partitions without a leader: %d%s. Operations on their directories fail with a retryable error.", count, formatAllNames(unavailableFileSystems))
	}
	if count := status.UncheckedPartitionCount; count != 0 {
		addProblem(LevelUnavailable, "Recover every lost partition of their file systems. If this problem remains, run 'rangefs fsck --link-orphans'.",
			"Recovered partitions whose link counts are unchecked: %d. Removals and renames in them fail with a retryable error.", count)
	}
	if status.ServerCount == 0 {
		addProblem(LevelUnavailable, "Start at least three with 'rangefs server run'.", "No server has registered.")
	}
	listInState := func(state pb.MemoryState) (names []string) {
		for _, server := range servers {
			if server.MemoryState == state {
				names = append(names, server.Name)
			}
		}
		return names
	}
	const memoryAction = "Add servers or delete files. If other servers have free memory, run 'rangefs server drain NAME'; " +
		"if the machine has, raise --memory-limit."
	if names := listInState(pb.MemoryState_MEMORY_STATE_EXHAUSTED); len(names) != 0 {
		addProblem(LevelUnavailable, memoryAction, "Servers at their memory limit: %d%s. Creates in their partitions fail with ENOSPC.", len(names), formatNames(names))
	}
	if names := listInState(pb.MemoryState_MEMORY_STATE_HIGH); len(names) != 0 {
		addProblem(LevelDegraded, memoryAction, "Servers near their memory limit: %d%s. They take no new replicas or directories.", len(names), formatNames(names))
	}
	var downServers, downManagers, joiningManagers, fullServers, stalledServers, refusingServers []string
	for _, server := range servers {
		if server.LacksSnapshotMemory {
			refusingServers = append(refusingServers, server.Name)
		}
		if server.IsDiskFull {
			fullServers = append(fullServers, server.Name)
		} else if server.IsStalled {
			stalledServers = append(stalledServers, server.Name)
		}
		// A drained server may be stopped.
		if !server.IsLive && !server.IsStalled && (server.State == pb.ServerState_SERVER_STATE_ACTIVE || server.ReplicaCount != 0) {
			downServers = append(downServers, server.Name)
		}
	}
	if len(downServers) != 0 {
		addProblem(LevelDegraded, "Restart each one, or run 'rangefs server remove NAME' if it will not return.",
			"Servers down: %d of %d%s.", len(downServers), len(servers), formatNames(downServers))
	}
	if len(stalledServers) != 0 {
		addProblem(LevelDegraded, "Check the disk and the log of each one.",
			"Servers with a stalled disk: %d%s. Their replicas count as down.", len(stalledServers), formatNames(stalledServers))
	}
	if len(fullServers) != 0 {
		addProblem(LevelDegraded, "Free space in the data directory of each one.",
			"Servers with a full disk: %d%s. They take no new replicas.", len(fullServers), formatNames(fullServers))
	}
	if len(refusingServers) != 0 {
		addProblem(LevelDegraded, memoryAction,
			"Servers without the memory for a snapshot: %d%s. Their replicas that need one lag.", len(refusingServers), formatNames(refusingServers))
	}
	for _, manager := range status.Managers {
		if !manager.IsLive {
			downManagers = append(downManagers, manager.Name)
		} else if !manager.IsVoter {
			joiningManagers = append(joiningManagers, manager.Name)
		}
	}
	if len(joiningManagers) != 0 {
		addProblem(LevelDegraded, "None: each one votes once it has caught up. Stop no other manager until then.",
			"Managers that do not vote yet: %d of %d%s.", len(joiningManagers), len(status.Managers), formatNames(joiningManagers))
	}
	if len(downManagers) != 0 {
		addProblem(LevelDegraded, "Restart each one, or run 'rangefs manager remove NAME' and start a replacement.",
			"Managers down: %d of %d%s.", len(downManagers), len(status.Managers), formatNames(downManagers))
	}
	if count := status.UnderReplicatedPartitionCount; count != 0 {
		action := "None: the managers rebuild the replicas of a server that stays down. Stop no other server while one is catching up."
		if status.LiveServerCount < replicaCount+status.DrainingServerCount {
			action = "Restart or add servers: repair needs three that are up and not draining."
		}
		addProblem(LevelDegraded, action, "Partitions with too few live replicas: %d.", count)
	}
	if count := status.ColocatedPartitionCount; count != 0 {
		addProblem(LevelDegraded, "The managers move the replicas apart once the servers are up. Stop no other machine until then.",
			"Partitions with too many replicas on one host or in one zone: %d.", count)
	}
	if names := listQuarantiningNodes(status.Managers, servers); len(names) != 0 {
		addProblem(LevelDegraded, "Check each one's disk; quarantine/*/quarantine.json in its data directory has the reason. "+
			"The files are deleted after the repair. Delete any that remain when no other problem is listed.",
			"Nodes that have quarantined an old or damaged store: %d%s.", len(names), formatNames(names))
	}
	if status.ServerCount != 0 && status.ServerCount < replicaCount {
		addProblem(LevelDegraded, "Start more with 'rangefs server run'.",
			"Servers registered: %d. Tolerating one failure needs three.", status.ServerCount)
	}
	if len(status.Managers) == replicaCount-1 {
		addProblem(LevelDegraded, "Start a third with 'rangefs manager run', and stop neither until then.", "Managers: 2. Their majority needs both.")
	}
	if len(problems) == 0 {
		return LevelHealthy, problems
	}
	return problems[0].Level, problems
}

func listQuarantiningNodes(managers []*pb.ManagerInfo, servers []*pb.ServerInfo) (names []string) {
	for _, manager := range managers {
		if manager.HasQuarantinedStore {
			names = append(names, manager.Name)
		}
	}
	for _, server := range servers {
		if server.HasQuarantinedStore {
			names = append(names, server.Name)
		}
	}
	return names
}

func formatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf(" (%s and %d more)", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return formatAllNames(names)
}

func formatAllNames(names []string) string {
	if len(names) == 0 {
		return ""
	}
	return " (" + strings.Join(names, ", ") + ")"
}
