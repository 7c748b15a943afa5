package harness

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// shardFaultVariable makes this package run in shards. Its value is the name of a test, a space, and the fault of that test.
const shardFaultVariable = "RANGEFS_TEST_SHARD_FAULT"

// injectShardFault skips t outside a shard.
func injectShardFault(t *testing.T) {
	name, fault, isShard := strings.Cut(os.Getenv(shardFaultVariable), " ")
	if !isShard {
		t.SkipNow()
	}
	fmt.Printf("%s in process %d\n", t.Name(), os.Getpid())
	switch {
	case name != t.Name():
	case fault == "failure":
		t.Fail()
	case fault == "panic":
		panic(fault)
	case fault == "kill":
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
}

// Each name is a prefix of the next, which a pattern without anchors would run twice.
func TestShardMember(t *testing.T)    { injectShardFault(t) }
func TestShardMember1(t *testing.T)   { injectShardFault(t) }
func TestShardMember12(t *testing.T)  { injectShardFault(t) }
func TestShardMember123(t *testing.T) { injectShardFault(t) }

func TestShardsRunEachTestOnceAndReportEachFault(t *testing.T) {
	runInShards := func(fault string) (string, error) {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.skip=^TestSupervisor|^"+t.Name())
		command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, runProcessVariable+"=") })
		command.Env = append(command.Env, shardFaultVariable+"="+fault, "RANGEFS_TEST_BINARY=unused", fmt.Sprint("GOMAXPROCS=", maxShardCount*minCoresPerShard))
		output, err := command.CombinedOutput()
		return string(output), err
	}
	output, err := runInShards("none none")
	require.NoError(t, err, output)
	var names []string
	processIDs := map[string]bool{}
	for _, match := range regexp.MustCompile(`(\w+) in process (\d+)`).FindAllStringSubmatch(output, -1) {
		names, processIDs[match[2]] = append(names, match[1]), true
	}
	require.ElementsMatch(t, []string{"TestShardMember", "TestShardMember1", "TestShardMember12", "TestShardMember123"}, names)
	require.Len(t, processIDs, maxShardCount)
	for _, name := range names {
		for _, fault := range []string{"failure", "panic", "kill"} {
			output, err := runInShards(name + " " + fault)
			require.EqualError(t, err, "exit status 1", "%s in %s: %s", fault, name, output)
		}
	}
}
