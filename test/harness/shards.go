package harness

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
)

const (
	maxShardCount    = 4
	minCoresPerShard = 4
)

// shardableFlags neither select tests nor name an output file, except test.testlogfile, which only the first shard writes.
var shardableFlags = []string{"test.count", "test.failfast", "test.paniconexit0", "test.short", "test.skip", "test.testlogfile", "test.timeout", "test.v"}

// MainWithShards is Main for a package with many serial tests, which need a process to themselves but not the machine. It divides
// the tests and the limit of parallel tests among several processes, unless a flag outside shardableFlags is set.
func MainWithShards(m *testing.M) {
	flag.Parse()
	shardCount := min(runtime.GOMAXPROCS(0)/minCoresPerShard, maxShardCount)
	flag.Visit(func(setFlag *flag.Flag) {
		if !slices.Contains(shardableFlags, setFlag.Name) {
			shardCount = 1
		}
	})
	if shardCount <= 1 {
		Main(m)
	}
	if err := runShards(shardCount); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runShards returns the first error once all shards have exited. Each shard has its own supervisor.
func runShards(shardCount int) (err error) {
	environment := os.Environ() // After acquireRunLock, it would mark the shards as supervised.
	if err := acquireRunLock(); err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	listing := exec.Command(executable, "-test.list=.")
	listing.Env, listing.Stderr = append(os.Environ(), "RANGEFS_TEST_BINARY=unused"), os.Stderr
	output, err := listing.Output()
	if err != nil {
		return fmt.Errorf("list the tests: %w", err)
	}
	namesByShard := make([][]string, shardCount)
	for index, name := range strings.Fields(string(output)) {
		namesByShard[index%shardCount] = append(namesByShard[index%shardCount], name)
	}
	runtime.LockOSThread() // Pdeathsig follows the thread.
	var shards []*exec.Cmd
	for index, names := range namesByShard {
		shard := exec.Command(executable, slices.Concat(os.Args[1:], []string{
			"-test.run=^(" + strings.Join(names, "|") + ")$", fmt.Sprint("-test.parallel=", runtime.GOMAXPROCS(0)/shardCount),
		})...)
		if index > 0 {
			shard.Args = append(shard.Args, "-test.testlogfile=")
		}
		shard.Env, shard.Stdout, shard.Stderr = environment, os.Stdout, os.Stderr
		shard.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
		if err := shard.Start(); err != nil {
			return err
		}
		shards = append(shards, shard)
	}
	for index, shard := range shards {
		if waitError := shard.Wait(); waitError != nil && err == nil {
			err = fmt.Errorf("shard %d of %d: %w", index+1, shardCount, waitError)
		}
	}
	return err
}
