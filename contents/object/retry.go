package object

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	// The delay before a repetition doubles within these bounds, before jitter.
	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, 3 * time.Second
	maxTimeoutFactor             = 16
)

var (
	// ErrRefused means that a store works, and must not be used by this file system.
	ErrRefused = errors.New("cannot serve")
	// ErrStalled means that a store has ended an attempt for lack of progress.
	ErrStalled = errors.New("the server has not answered in time")
)

// IsFinal reports whether a write that has failed with err is to be given up. Every other error counts as an outage,
// since a wrong guess then costs time and no data.
func IsFinal(err error) bool {
	return slices.ContainsFunc([]error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, ErrRefused}, func(final error) bool { return errors.Is(err, final) })
}

type timeoutFactorKey struct{}

// GetTimeoutFactor returns the factor for the timeout of an attempt. It doubles with each [ErrStalled] of the [Repeat] that
// has passed ctx, so a request ends even if a proxy hides its progress.
func GetTimeoutFactor(ctx context.Context) int {
	factor, _ := ctx.Value(timeoutFactorKey{}).(int)
	return max(factor, 1)
}

// Repeat calls attempt, with exponential backoff, until it succeeds, isFinal accepts its error, or ctx ends. It returns
// the result of the last call.
func Repeat(ctx context.Context, isFinal func(error) bool, attempt func(context.Context) error) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt(ctx)
		if err == nil || isFinal(err) || clock.Sleep(ctx, delay/2+rand.N(delay)) != nil {
			return err
		}
		if factor := GetTimeoutFactor(ctx); errors.Is(err, ErrStalled) && factor < maxTimeoutFactor {
			ctx = context.WithValue(ctx, timeoutFactorKey{}, 2*factor)
		}
	}
}
