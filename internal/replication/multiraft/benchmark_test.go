package multiraft

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// startBenchmarkGroups runs three hosts in this process, on loopback TCP and on the disk of TMPDIR.
// It returns the leaders.
func startBenchmarkGroups(b *testing.B, groupCount int, config Config) ([]*testNode, []*Group) {
	var nodes []*testNode
	for range 3 {
		n := &testNode{address: "127.0.0.1:0"}
		n.open(b, rpc.TCP{}, disk.System{}, b.TempDir(), store.Tuning{}, config)
		b.Cleanup(n.close)
		nodes = append(nodes, n)
	}
	descriptors := make([]*pb.GroupDescriptor, groupCount)
	for i := range descriptors {
		descriptors[i] = describeGroup(uint64(i+1), nodes...)
	}
	for i := range nodes {
		require.NoError(b, nodes[2-i].host.Load().CreateGroups(descriptors))
	}
	require.Eventually(b, func() bool {
		return sumStatistics(nodes, func(s Statistics) uint64 { return uint64(s.LeaderCount) }) == uint64(groupCount) &&
			sumStatistics(nodes, func(s Statistics) uint64 { return uint64(s.ActiveGroupCount) }) == 0
	}, time.Minute, 10*time.Millisecond)
	var leaders []*Group
	for _, n := range nodes {
		for _, g := range n.host.Load().Groups() {
			if g.Status().IsLeader {
				leaders = append(leaders, g)
			}
		}
	}
	return nodes, leaders
}

func getProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRaftRound commits 64-byte commands on three replicas. The CPU time is that of all three.
func BenchmarkRaftRound(b *testing.B) {
	for _, load := range []struct{ groupCount, concurrency int }{{1, 1}, {1, 64}, {1, 1024}, {64, 64}} {
		b.Run(fmt.Sprintf("groups=%d/concurrency=%d", load.groupCount, load.concurrency), func(b *testing.B) {
			nodes, leaders := startBenchmarkGroups(b, load.groupCount, Config{})
			slots := make(chan struct{}, load.concurrency)
			proposal := &testProposal{make([]byte, 64), func(_ uint64, err error) {
				if err != nil {
					b.Error(err)
				}
				<-slots
			}}
			b.ReportAllocs()
			start := getProcessorTime()
			for i := 0; b.Loop(); i++ {
				slots <- struct{}{}
				leaders[i%len(leaders)].Propose(proposal)
			}
			b.ReportMetric(float64(getProcessorTime()-start)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(b.N)/float64(sumStatistics(nodes, func(s Statistics) uint64 { return s.EntriesProposed })), "commands/entry")
			for range load.concurrency {
				slots <- struct{}{}
			}
		})
	}
}

func BenchmarkReadBarrier(b *testing.B) {
	for name, config := range map[string]Config{"confirmation": {}, "ReadIndex": {GetClusterVersion: getVersion2}} {
		for _, load := range []struct{ groupCount, concurrency int }{{1, 1}, {64, 256}} {
			b.Run(fmt.Sprintf("%s/groups=%d/concurrency=%d", name, load.groupCount, load.concurrency), func(b *testing.B) {
				_, leaders := startBenchmarkGroups(b, load.groupCount, config)
				slots := make(chan struct{}, load.concurrency)
				done := func(err error) {
					if err != nil {
						b.Error(err)
					}
					<-slots
				}
				b.ReportAllocs()
				start := getProcessorTime()
				for i := 0; b.Loop(); i++ {
					slots <- struct{}{}
					leaders[i%len(leaders)].ReadBarrier(done)
				}
				b.ReportMetric(float64(getProcessorTime()-start)/float64(b.N), "cpu-ns/op")
				for range load.concurrency {
					slots <- struct{}{}
				}
			})
		}
	}
}

// BenchmarkIdleGroups reports what three hosts use per tick, and the heap per replica.
func BenchmarkIdleGroups(b *testing.B) {
	for _, groupCount := range []int{1, 60_000} {
		b.Run(fmt.Sprintf("groups=%d", groupCount), func(b *testing.B) {
			setupStart := getProcessorTime()
			nodes, _ := startBenchmarkGroups(b, groupCount, Config{})
			setupTime := getProcessorTime() - setupStart
			debug.FreeOSMemory()
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			start := getProcessorTime()
			for b.Loop() {
				time.Sleep(tickInterval)
			}
			b.ReportMetric(float64(getProcessorTime()-start)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(memory.HeapAlloc)/float64(3*groupCount), "heap-B/replica")
			b.ReportMetric(float64(setupTime)/float64(groupCount), "setup-cpu-ns/group")
			b.ReportMetric(float64(countMessages(nodes...))/float64(groupCount), "messages/group")
			b.ReportMetric(float64(countElections(nodes...))/float64(groupCount), "elections/group")
		})
	}
}
