package rpc

import (
	"context"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func getProcessCPUTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getLiveMemorySize() int64 {
	for range 3 { // Pools empty after two cycles, and stacks halve in each.
		runtime.GC()
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc + statistics.StackInuse)
}

// BenchmarkEcho runs both ends in one process on loopback, with one Pool per connection and payloads of
// 100 bytes. Its CPU time and its memory per idle connection are those of both ends together.
func BenchmarkEcho(b *testing.B) {
	for _, security := range []string{"plaintext", "tls"} {
		for _, shape := range [][2]int{{1, 1}, {3000, 1}, {3000, 4}, {16, 256}} {
			b.Run(fmt.Sprintf("%s/%dx%d", security, shape[0], shape[1]), func(b *testing.B) {
				runEchoBenchmark(b, security == "tls", shape[0], shape[1])
			})
		}
	}
}

func runEchoBenchmark(b *testing.B, usesTLS bool, connectionCount, depth int) {
	f := newFixture(b, fixtureConfig{usesTCP: true, usesTLS: usesTLS})
	baseMemorySize := getLiveMemorySize()
	pools := make([]*Pool, connectionCount)
	var dials errgroup.Group
	dials.SetLimit(16)
	for index := range pools {
		pools[index] = f.newPool(b, PoolConfig{})
		dials.Go(func() error { return callEcho(pools[index], f.address, nil) })
	}
	require.NoError(b, dials.Wait())
	idleSize := (getLiveMemorySize() - baseMemorySize) / int64(connectionCount)

	roundCount := (b.N + connectionCount*depth - 1) / (connectionCount * depth)
	var clients errgroup.Group
	b.ReportAllocs()
	b.ResetTimer()
	startCPUTime := getProcessCPUTime(b)
	for _, pool := range pools {
		clients.Go(func() error { return runEchoRounds(pool, f.address, roundCount, depth) })
	}
	require.NoError(b, clients.Wait())
	b.StopTimer()
	b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime)/float64(roundCount*connectionCount*depth), "cpu-ns/op")
	if connectionCount >= 1000 {
		b.ReportMetric(float64(idleSize), "idle-B/conn")
	}
}

func runEchoRounds(pool *Pool, address string, roundCount, depth int) error {
	request, response := make(Bytes, 100), Bytes(nil)
	calls := make([]PendingCall, depth)
	for range roundCount {
		for index := range calls {
			calls[index] = *pool.Queue(address, methodEcho, &request, &response)
		}
		pool.Flush(address)
		for index := range calls {
			if err := calls[index].Wait(context.Background(), time.Minute); err != nil {
				return err
			}
			if len(response) != len(request) {
				return fmt.Errorf("reply has %d bytes, expected %d", len(response), len(request))
			}
		}
	}
	return nil
}
