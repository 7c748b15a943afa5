package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
	"github.com/mulberry-render-works/rangefs/internal/tool/gc"
)

// checkAfterRecovery calls finishRecoveries, unless another partition of the file system has yet to be recovered.
func checkAfterRecovery(ctx context.Context, options *globalOptions, cluster cut.Cluster, fileSystemName string, recoveredID uint64) error {
	listContext, cancel := context.WithTimeout(ctx, options.timeout)
	defer cancel()
	list, err := cluster.Admin.ListPartitions(listContext, fileSystemName)
	if err != nil {
		return err
	}
	if index := findOtherLostPartition(list.Partitions, recoveredID); index >= 0 {
		options.printNotice("Partition %d lacks its majority too. Removals and renames in the recovered partitions wait until it is recovered. "+
			"If its servers return instead, run 'rangefs fsck %s --link-orphans'.", list.Partitions[index].Id, fileSystemName)
		return nil
	}
	connection, err := client.Dial(ctx, options.getClientConfig())
	if err != nil {
		return err
	}
	defer connection.Close()
	return finishRecoveries(ctx, options, cluster, connection, fileSystemName)
}

// findOtherLostPartition returns an index or -1. The new replicas of recoveredID may not have reported yet.
func findOtherLostPartition(partitions []*pb.PartitionInfo, recoveredID uint64) int {
	return slices.IndexFunc(partitions, func(info *pb.PartitionInfo) bool { return info.Id != recoveredID && lacksMajority(info) })
}

func lacksMajority(info *pb.PartitionInfo) bool {
	document := buildPartitionDocument(info)
	liveVoters := slices.DeleteFunc(slices.Clone(document.Replicas), func(name string) bool { return slices.Contains(document.DownReplicas, name) })
	return info.Start != 0 && document.Leader == nil && len(liveVoters) <= len(document.Replicas)/2
}

// finishRecoveries repairs the surplus names of a file system, and then lets the recovered partitions remove names again.
func finishRecoveries(ctx context.Context, options *globalOptions, cluster cut.Cluster, connection *client.Client, fileSystemName string) error {
	report, err := repairUntilStable(
		func() (*fsck.Report, error) { return checkWithProgress(ctx, options, cluster, fileSystemName) },
		func(names []fsck.SurplusName) error { return repairSurplusNames(ctx, options, connection, names) })
	if err != nil {
		return err
	}
	if err := repairDerivedState(ctx, connection, fileSystemName); err != nil {
		return fmt.Errorf("repair the usage and the snapshots of file system %q: %w", fileSystemName, err)
	}
	return resumeRemovals(ctx, options, cluster, report.UncheckedRecoveries)
}

// repairDerivedState handles the reports of usage, the names of snapshots and the holds that a recovery has lost. There are none below
// cluster version 3.
func repairDerivedState(ctx context.Context, connection *client.Client, fileSystemName string) error {
	fileSystem, err := connection.OpenFileSystem(ctx, fileSystemName)
	if err != nil {
		return err
	}
	fileSystem = fileSystem.WithCredentials(client.Credentials{})
	if _, err := fileSystem.GetUsageAt(ctx, client.RootInode); errors.Is(err, syscall.EOPNOTSUPP) {
		return nil
	}
	return errors.Join(fileSystem.RecountUsage(ctx), fileSystem.DeleteLostSnapshots(ctx), gc.Holds{Cluster: connection, FileSystem: fileSystem}.Restore(ctx))
}

// repairUntilStable returns a report without surplus names, or with only those of directories that neither a repair nor a
// client has changed since the previous one. Those need a name in /lost+found first. A round repairs one name per inode.
func repairUntilStable(check func() (*fsck.Report, error), repair func([]fsck.SurplusName) error) (*fsck.Report, error) {
	const maxFailedRounds = 16
	var previous []fsck.SurplusName
	for failedRoundCount := 0; failedRoundCount < maxFailedRounds; {
		report, err := check()
		if err != nil {
			return nil, err
		}
		names := report.SurplusNames
		hasFile := slices.ContainsFunc(names, func(name fsck.SurplusName) bool { return name.KeptParent == 0 })
		if len(names) == 0 || !hasFile && slices.Equal(names, previous) {
			return report, nil
		}
		if err := repair(names); err != nil {
			return nil, err
		}
		if countSurplusNames(names) >= countSurplusNames(previous) {
			failedRoundCount++
		}
		previous = names
	}
	return nil, fmt.Errorf("inode %d of file system %q may still have more names than links after %d repairs; pause the jobs that change it",
		previous[0].Inode, previous[0].FileSystem, maxFailedRounds)
}

func countSurplusNames(names []fsck.SurplusName) (count int) {
	for _, name := range names {
		count += max(name.Count, 1)
	}
	return count
}

func resumeRemovals(ctx context.Context, options *globalOptions, cluster cut.Cluster, recoveries []fsck.UncheckedRecovery) error {
	ctx, cancel := context.WithTimeout(ctx, options.timeout)
	defer cancel()
	for _, recovery := range recoveries {
		if err := cluster.Admin.FinishRecovery(ctx, recovery.FileSystem, recovery.PartitionID, recovery.Version); err != nil {
			return err
		}
	}
	return nil
}
