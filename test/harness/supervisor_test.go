package harness

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const leaksProcessVariable = "RANGEFS_TEST_LEAKS_PROCESS"

func TestMain(m *testing.M) {
	if os.Getenv(shardFaultVariable) != "" {
		MainWithShards(m)
		return
	}
	if os.Getenv(leaksProcessVariable) == "" {
		os.Exit(m.Run())
	}
	Main(m)
}

func TestSupervisorKillsLeakedProcessAndKeepsTheExitCode(t *testing.T) {
	if os.Getenv(leaksProcessVariable) != "" {
		leaked := exec.Command("sleep", "30")
		leaked.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		require.NoError(t, leaked.Start())
		fmt.Println(leaked.Process.Pid, os.TempDir())
		os.Exit(3)
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, runProcessVariable+"=") })
	command.Env = append(command.Env, leaksProcessVariable+"=1", "RANGEFS_TEST_BINARY=unused")
	output, err := command.CombinedOutput()
	require.EqualError(t, err, "exit status 3", "%s", output)
	var processID int
	var directory string
	_, err = fmt.Sscan(string(output), &processID, &directory)
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), fmt.Sprintf("killing process %d ", processID))
	require.NoDirExists(t, directory)
}
