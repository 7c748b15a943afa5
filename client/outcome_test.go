package client

import (
	"io/fs"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestDeletionDoesNotSettleAnUnknownOutcome(t *testing.T) {
	runWithScript(t, []*pb.Response{{Status: pb.Status_STATUS_UNKNOWN_OUTCOME}}, func(t *testing.T, f *FileSystem, _ *scriptedServer) {
		time.AfterFunc(time.Second, func() { f.state.isDeleted.Store(true) })
		require.ErrorIs(t, f.Unlink(t.Context(), "a"), ErrUnknownOutcome)
		require.ErrorIs(t, f.Unlink(t.Context(), "b"), syscall.ESTALE)
	})
}

func TestManagerCallReportsClose(t *testing.T) {
	runWithScript(t, nil, func(t *testing.T, f *FileSystem, _ *scriptedServer) {
		time.AfterFunc(time.Second, func() { _ = f.state.client.Close() })
		_, err := f.state.client.ListFileSystems(t.Context())
		require.ErrorIs(t, err, ErrClosed)
		require.ErrorAs(t, err, new(*fs.PathError))
	})
}
