package rpc

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdleConnectionsCloseNearTheDescriptorLimit(t *testing.T) {
	f := newFixture(t, fixtureConfig{usesTCP: true})
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	for range 400 {
		require.NoError(t, callEcho(f.newPool(t, PoolConfig{}), f.address, nil))
		// A closed connection releases its descriptor on its own goroutine.
		waitUntil(t, func() bool { return canOpenFiles(8) })
	}
}

func canOpenFiles(fileCount int) bool {
	for range fileCount {
		file, err := os.Open(os.DevNull)
		if err != nil {
			return false
		}
		defer file.Close()
	}
	return true
}
