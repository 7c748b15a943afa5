package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
)

func TestCheckDoesNotEndAfterASkippedRepair(t *testing.T) {
	runRounds := func(getName func(round uint64) fsck.SurplusName) error {
		var round uint64
		_, err := repairUntilStable(func() (*fsck.Report, error) {
			round++
			return &fsck.Report{SurplusNames: []fsck.SurplusName{getName(round)}}, nil
		}, func([]fsck.SurplusName) error { return nil })
		return err
	}
	require.Error(t, runRounds(func(uint64) fsck.SurplusName { return fsck.SurplusName{Inode: 2} }), "a file")
	require.Error(t, runRounds(func(round uint64) fsck.SurplusName { return fsck.SurplusName{Inode: 2, KeptParent: round} }), "a moving directory")
	require.NoError(t, runRounds(func(uint64) fsck.SurplusName { return fsck.SurplusName{Inode: 2, KeptParent: 3} }), "an unchanged directory")
}

func TestCheckContinuesWhileRepairsSucceed(t *testing.T) {
	count := 60
	_, err := repairUntilStable(func() (*fsck.Report, error) {
		return &fsck.Report{SurplusNames: []fsck.SurplusName{{Inode: 2, Count: count}}[:min(count, 1)]}, nil
	}, func([]fsck.SurplusName) error {
		count--
		return nil
	})
	require.NoError(t, err)
	require.Zero(t, count)
}

func TestRecoveredPartitionDoesNotPostponeItsOwnCheck(t *testing.T) {
	replicas := []*pb.ReplicaInfo{{ServerName: "server-1"}}
	partitions := []*pb.PartitionInfo{{Id: 7, Start: 1, Replicas: replicas}, {Id: 8, Start: 100, Replicas: replicas}}
	require.Equal(t, -1, findOtherLostPartition(partitions[:1], 7))
	require.Equal(t, 1, findOtherLostPartition(partitions, 7))
}
