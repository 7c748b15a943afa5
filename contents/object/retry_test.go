package object

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOnlyAStallExtendsTheNextTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var factors []int
		results := []error{syscall.EIO, ErrStalled, syscall.EIO, ErrStalled, ErrStalled, ErrStalled, ErrStalled, syscall.ENOSPC}
		require.ErrorIs(t, Repeat(t.Context(), IsFinal, func(ctx context.Context) error {
			factors = append(factors, GetTimeoutFactor(ctx))
			return results[len(factors)-1]
		}), syscall.ENOSPC)
		require.Equal(t, []int{1, 1, 2, 2, 4, 8, 16, 16}, factors)
	})
}
