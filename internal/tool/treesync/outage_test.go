package treesync

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents/object"
)

func TestUploadEndsOnlyInAnOutageBeyondTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := object.NewMemory()
		store := LimitOutage(memory, 30*time.Second)
		uploadDuringOutage := func(duration time.Duration) error {
			end := time.Now().Add(duration)
			memory.SetFault(func(object.Step, string) error {
				if time.Now().Before(end) {
					return syscall.ESTALE
				}
				return nil
			})
			return object.Repeat(t.Context(), object.IsFinal, func(ctx context.Context) error { return store.PutObject(ctx, end.String()) })
		}
		require.NoError(t, uploadDuringOutage(25*time.Second))
		require.NoError(t, uploadDuringOutage(25*time.Second))
		require.ErrorIs(t, uploadDuringOutage(time.Hour), syscall.ESTALE)
	})
}
