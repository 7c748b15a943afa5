package mount

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEndedJobExpiresWhileItsHandleStaysOpen(t *testing.T) {
	command := exec.CommandContext(t.Context(), "true")
	require.NoError(t, command.Start())
	j, c := &job{table: &nodeMap[*process]{}}, call{caller: &caller{processID: uint32(command.Process.Pid)}}
	j.addProcess(c, false)
	require.NoError(t, command.Wait())
	for range maxEndedPollCount {
		require.True(t, j.HasEnded())
		j.expireProcesses()
	}
	require.False(t, j.HasEnded())
}
