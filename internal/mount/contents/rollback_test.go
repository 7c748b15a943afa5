package contents

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIncreaseDuringSlowReadIsNoRollback(t *testing.T) {
	store := &Store{directory: t.TempDir()}
	store.minGeneration.Store(1)
	require.NoError(t, syscall.Mkfifo(store.getOwnerPath(), fileMode))
	ctx, cancel := context.WithCancel(t.Context())
	var monitor sync.WaitGroup
	monitor.Go(func() { store.MonitorGeneration(ctx, nil, slog.New(slog.DiscardHandler)) })
	pipe, err := os.OpenFile(store.getOwnerPath(), os.O_WRONLY, 0) // It returns once the read has begun.
	cancel()
	require.NoError(t, err)
	store.minGeneration.Store(2)
	_, err = pipe.WriteString(`{"generation": 1}`)
	require.NoError(t, err)
	require.NoError(t, pipe.Close())
	monitor.Wait()
	require.NoError(t, store.CheckRollback())
	require.EqualValues(t, 2, store.minGeneration.Load())
}
