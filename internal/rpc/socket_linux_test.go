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
		pool := f.newPool(t, PoolConfig{})
		waitUntil(t, func() bool { return callEcho(pool, f.address, nil) == nil })
	}
	require.Less(t, f.server.ConnectionCount(), 128)
	waitUntil(t, func() bool { // A closed connection releases its descriptor on its own goroutine.
		file, err := os.Open(os.DevNull)
		return err == nil && file.Close() == nil
	})
}
