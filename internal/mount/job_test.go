package mount

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// addEndedProcess adds a zombie, whose exit code every kernel shows.
func addEndedProcess(t *testing.T, j *job, program string) {
	command := exec.CommandContext(t.Context(), program)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	j.addProcess(call{caller: &caller{processID: uint32(command.Process.Pid)}}, true)
	require.NoError(t, unix.Waitid(unix.P_PID, command.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
}

func TestEndedJobExpiresWhileItsHandleStaysOpen(t *testing.T) {
	j := &job{table: &nodeMap[*process]{}}
	defer j.close()
	addEndedProcess(t, j, "true")
	for range maxEndedPollCount {
		require.True(t, j.HasEnded())
		j.expireProcesses()
	}
	require.False(t, j.HasEnded())
	addEndedProcess(t, j, "true")
	require.False(t, j.HasEnded(), "a command of the unknown holder has ended the job")
}

func TestOnlyFailedMappersCount(t *testing.T) {
	j := &job{table: &nodeMap[*process]{}}
	defer j.close()
	for _, program := range []string{"true", "false", "true"} {
		addEndedProcess(t, j, program)
	}
	require.Equal(t, 1, j.CountFailedMappers())
	j.syncCount.Add(1)
	require.Zero(t, j.CountFailedMappers())
}
