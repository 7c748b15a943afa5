package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// checkLeaders adds one problem for each cause of a missing leader. An action that loses nothing precedes any that does.
func (d *diagnosis) checkLeaders() {
	if d.status.UnavailablePartitionCount == 0 {
		return
	}
	summary := fmt.Sprintf("Partitions without a leader: %d%s. Operations on their directories fail with a retryable error.",
		d.status.UnavailablePartitionCount, formatAllNames(d.status.UnavailableFileSystems))
	if len(d.status.UnavailablePartitions) == 0 {
		d.addProblem(LevelUnavailable, action{text: "Restart the servers that are down."}, "%s", summary)
	}
	for _, cause := range []struct {
		matches   func(*pb.UnavailablePartition) bool
		getAction func(*pb.UnavailablePartition) action
	}{
		{func(p *pb.UnavailablePartition) bool { return p.HasLiveMajority && !p.HasUnfinishedRecovery }, d.getElectionAction},
		{func(p *pb.UnavailablePartition) bool { return p.HasLiveMajority && p.HasUnfinishedRecovery }, getRepetitionAction},
		{func(p *pb.UnavailablePartition) bool { return !p.HasLiveMajority }, d.getMajorityAction},
	} {
		if index := slices.IndexFunc(d.status.UnavailablePartitions, cause.matches); index >= 0 {
			d.addProblem(LevelUnavailable, cause.getAction(d.status.UnavailablePartitions[index]), "%s", summary)
			summary = "Some of these partitions lack a leader for another reason."
		}
	}
}

// getElectionAction is for a partition whose majority is live, and which a recovery would cost an intact replica.
func (d *diagnosis) getElectionAction(p *pb.UnavailablePartition) action {
	stalled := strings.Join(d.listStalledServers(p), ", ")
	switch {
	case d.confirmationCommand != "" && stalled != "":
		return getConfirmationAction("whose disk is full or stalled", "Repair or free the disks of "+stalled, d.confirmationCommand)
	case d.confirmationCommand != "":
		return getConfirmationAction("that is down", "Restart that peer", d.confirmationCommand)
	case stalled != "":
		return action{text: fmt.Sprintf("Repair or free the disks of %s. The other servers of partition %d are a majority: check the network between them, "+
			"and after a reboot see 'rangefs confirm-disks --help'.", stalled, p.Id)}
	case len(p.DownServers) != 0:
		return action{text: fmt.Sprintf("Restart %s. The other servers of partition %d are a majority: check the network between them, "+
			"and after a reboot see 'rangefs confirm-disks --help'.", strings.Join(p.DownServers, ", "), p.Id)}
	}
	return action{text: fmt.Sprintf("Wait a few seconds for the election. If partition %d gets no leader, check the network between its servers, and their logs.", p.Id)}
}

// listStalledServers returns the servers of p whose disks are full or stalled.
func (d *diagnosis) listStalledServers(p *pb.UnavailablePartition) []string {
	return d.listServers(func(server *pb.ServerInfo) bool {
		return server.IsStalled && slices.Contains(p.DownServers, server.Name)
	})
}

func getConfirmationAction(peerState, remedy, command string) action {
	return action{"Rebooted daemons wait for a peer " + peerState + ", since their disks could be old. " + remedy + ". " +
		"If it cannot return soon, and no disk was restored from a copy or has a volatile write cache, " +
		"list the waiting disks with this command, and repeat it with --yes", command}
}

func getRepetitionAction(p *pb.UnavailablePartition) action {
	text := fmt.Sprintf("The recovery of partition %d has begun. If its command has ended, run", p.Id)
	if len(p.DownServers) != 0 {
		text = fmt.Sprintf("The recovery of partition %d has begun. If its command has ended, make sure that no process of %s runs, and run",
			p.Id, strings.Join(p.DownServers, ", "))
	}
	return action{text, formatRecoveryCommand(p, "--stopped-servers")}
}

func (d *diagnosis) getMajorityAction(p *pb.UnavailablePartition) action {
	if stalled := d.listStalledServers(p); len(stalled) != 0 {
		return action{text: fmt.Sprintf("Repair or free the disks of %s, which partition %d needs.", strings.Join(stalled, ", "), p.Id)}
	}
	if running := d.listServers(func(server *pb.ServerInfo) bool {
		return server.HasAnsweredSurvey && slices.Contains(p.DownServers, server.Name)
	}); len(running) != 0 {
		return action{text: fmt.Sprintf("Check the network between the managers and %s, and their logs. They are running, but the managers get no heartbeat, "+
			"so partition %d may have a leader that they do not know.", strings.Join(running, ", "), p.Id)}
	}
	var text strings.Builder
	for _, remedy := range []struct {
		format string
		names  []string
	}{
		{"Restart or reconnect %s. ", p.DownServers},
		{"Restart %s with the former state directory, if that exists. ", p.ReplacedServers},
		{"Read in the log of %s why the replica does not load. ", p.FailedServers},
	} {
		if len(remedy.names) != 0 {
			fmt.Fprintf(&text, remedy.format, strings.Join(remedy.names, ", "))
		}
	}
	fmt.Fprintf(&text, "Partition %d lacks its majority. Only if those replicas are permanently lost, accept the loss of its latest mutations and run", p.Id)
	return action{text.String(), formatRecoveryCommand(p, "--erased-servers")}
}

func formatRecoveryCommand(p *pb.UnavailablePartition, declarationFlag string) string {
	arguments := []string{"partition", "recover", p.FileSystemName, fmt.Sprint(p.Id)}
	if len(p.DownServers) != 0 {
		arguments = append(arguments, declarationFlag, strings.Join(p.DownServers, ","))
	}
	return formatCommand(append(arguments, "--accept-data-loss")...)
}

func (d *diagnosis) checkFileSystems() {
	if count := d.status.UncheckedPartitionCount; count != 0 {
		next := action{text: "Restore the partitions without a leader first, since the check reads the whole file system."}
		if index := slices.IndexFunc(d.status.UncheckedFileSystems, func(name string) bool { return !slices.Contains(d.status.UnavailableFileSystems, name) }); index >= 0 {
			next = action{"Unless 'rangefs partition recover' is still checking them, run", formatCommand("fsck", d.status.UncheckedFileSystems[index], "--link-orphans")}
		}
		d.addProblem(LevelUnavailable, next, "Recovered partitions whose link counts are unchecked: %d. Removals and renames in them fail with a retryable error.", count)
	}
	if names := d.status.UnverifiedFileSystems; len(names) != 0 {
		d.addProblem(LevelUnavailable, action{"If 'rangefs load' did not report success, delete each one with 'rangefs fs delete' and load it again. If it did, run",
			formatCommand("fs", "accept", names[0])},
			"File systems whose load a rebuild of the managers could not verify: %d%s. Clients cannot open them.", len(names), formatAllNames(names))
	}
}

// checkDeletions omits a deletion that only live servers have yet to finish.
func (d *diagnosis) checkDeletions() {
	for _, deletion := range d.status.UnfinishedDeletions {
		if len(deletion.DownServers) != 0 {
			d.addProblem(LevelDegraded, action{fmt.Sprintf("Restart or reconnect %s. Otherwise make sure that their processes have ended, and run", strings.Join(deletion.DownServers, ", ")),
				formatCommand("fs", "delete", deletion.Name, "--stopped-servers", strings.Join(deletion.DownServers, ","))},
				"The deletion of file system %s has not finished. Its name is reserved, and clients that have it open may still be served.", deletion.Name)
		}
	}
}

func (d *diagnosis) checkReplicas() {
	if count := d.status.UnderReplicatedPartitionCount; count != 0 {
		text := "Wait for the repair: the managers rebuild the replicas of a server that stays down for --repair-delay. Stop no other server meanwhile."
		if d.status.UnavailablePartitionCount != 0 {
			text = "Restore the partitions without a leader first, since repair needs one."
		} else if d.countRepairTargets() < replicaCount {
			text = "Restart or add servers: repair needs three that are up, not draining and not full."
		} else if d.status.StalledRootRepairCount != 0 {
			text = "Restart the servers that are down, add one, or free space on a full one: the root partition of a file system has five replicas, " +
				"and no further server has space. Stop no other server meanwhile."
		}
		d.addProblem(LevelDegraded, action{text: text}, "Partitions with too few live replicas: %d.", count)
	}
	if count := d.status.ColocatedPartitionCount; count != 0 {
		d.addProblem(LevelDegraded, action{text: "Restart the servers that are down, and wait until the managers have moved the replicas apart. Stop no other machine meanwhile."},
			"Partitions with too many replicas on one host or in one zone: %d.", count)
	}
}
