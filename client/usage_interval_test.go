package client_test

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// settlementLog has the times at which the partitions have started a round of usage reports.
type settlementLog struct {
	mutex sync.Mutex
	times []time.Time
}

func (l *settlementLog) observeApply(nodeName string, _ uint64, batch *multiraft.Batch, _ multiraft.StateMachine) {
	for _, encoded := range batch.Commands {
		var command pb.PartitionCommand
		if nodeName == "server-0" && command.UnmarshalVT(encoded) == nil && command.UsageSettlement != nil {
			l.mutex.Lock()
			l.times = append(l.times, time.Unix(0, batch.WallTime))
			l.mutex.Unlock()
		}
	}
}

func (l *settlementLog) takeTimes() (times []time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	times, l.times = l.times, nil
	return times
}

// runWithBusyPartitions passes test a function that changes each of directories for 24 s, and returns the times of the rounds.
func runWithBusyPartitions(t *testing.T, partitionCount int, test func(t *testing.T, f *fixture, u user, keepBusy func(directories ...string) []time.Time)) {
	var settlements settlementLog
	options := client.FileSystemOptions{OpenPartitions: partitionCount}
	runWithCluster(t, testcluster.Config{ObserveApply: settlements.observeApply}, options, func(t *testing.T, f *fixture) {
		u, fileCount := f.open(client.Config{}), 0
		test(t, f, u, func(directories ...string) []time.Time {
			settlements.takeTimes()
			for start := time.Now(); time.Since(start) < 24*time.Second; time.Sleep(50 * time.Millisecond) {
				for _, directory := range directories {
					fileCount++
					f.check(u.Create(f.ctx, fmt.Sprint(directory, "/", fileCount), 0o644))
				}
			}
			return settlements.takeTimes()
		})
	})
}

func TestUrgentUsageReportsEndAfterAMove(t *testing.T) {
	runWithBusyPartitions(t, 2, func(t *testing.T, f *fixture, u user, keepBusy func(...string) []time.Time) {
		moved := f.createDistantDirectory(u) + "/moved"
		f.createRemoteDirectory(u, moved)
		f.createSized(u, moved+"/file", 1000)
		directories := []string{"show/a", "show/a/b", "show/a/b/c"} // The two partitions report to each other.
		keepBusy(directories...)
		require.NoError(t, u.Rename(f.ctx, moved, "show/moved"))
		keepBusy(directories...)
		require.LessOrEqual(t, len(keepBusy(directories...)), 2*4, "each partition has a round every 8 s")
	})
}

func TestBusyPartitionsReportUsageAtDifferentTimes(t *testing.T) {
	runWithBusyPartitions(t, 8, func(t *testing.T, f *fixture, u user, keepBusy func(...string) []time.Time) {
		directoryByPartition := map[uint64]string{}
		for index := range 40 {
			name := fmt.Sprint("shot-", index)
			directoryByPartition[f.getPartition(f.check(u.Mkdir(f.ctx, name, 0o777)).Inode).Id] = name
		}
		directories := slices.Sorted(maps.Values(directoryByPartition))
		require.Greater(t, len(directories), 4)
		keepBusy(directories...)
		times := keepBusy(directories...)
		slices.SortFunc(times, time.Time.Compare)
		require.Greater(t, len(times), 2*len(directories))
		for index, instant := range times[2:] {
			require.Greater(t, instant.Sub(times[index]), 300*time.Millisecond, "the time in which three rounds start")
		}
	})
}
