package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/cut"
	"github.com/mulberry-render-works/rangefs/internal/fsck"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// checkAfterRecovery calls finishRecoveries, unless another partition of the file system has yet to be recovered.
func checkAfterRecovery(ctx context.Context, options *globalOptions, cluster cut.Cluster, fileSystemName string) error {
	listContext, cancel := context.WithTimeout(ctx, options.timeout)
	defer cancel()
	list, err := cluster.Admin.ListPartitions(listContext, fileSystemName)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(list.Partitions, lacksMajority); index >= 0 {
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

func lacksMajority(info *pb.PartitionInfo) bool {
	document := buildPartitionDocument(info)
	liveVoters := slices.DeleteFunc(slices.Clone(document.Replicas), func(name string) bool { return slices.Contains(document.DownReplicas, name) })
	return info.Start != 0 && document.Leader == nil && len(liveVoters) <= len(document.Replicas)/2
}

// finishRecoveries repairs the surplus names of a file system until a cut has none of a file, and then lets the
// recovered partitions remove names again. A round repairs one name per inode.
func finishRecoveries(ctx context.Context, options *globalOptions, cluster cut.Cluster, connection *client.Client, fileSystemName string) error {
	const maxFailedRounds = 3
	for failedRoundCount := 0; ; {
		report, err := checkWithProgress(ctx, options, cluster, fileSystemName)
		if err != nil {
			return err
		}
		repairedCount, changedFile, err := repairSurplusNames(ctx, options, connection, report.SurplusNames)
		if err != nil {
			return err
		}
		if repairedCount > 0 {
			continue
		}
		// A directory is deleted only if it is empty, so one that cannot be repaired must not block the partition.
		if changedFile == 0 {
			return resumeRemovals(ctx, options, cluster, report.UncheckedRecoveries)
		}
		if failedRoundCount++; failedRoundCount == maxFailedRounds {
			return fmt.Errorf("inode %d of file system %q has more names than links, and changed during each of %d repairs; pause its writer",
				changedFile, fileSystemName, maxFailedRounds)
		}
	}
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
