package treesync

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/contents/object"
)

type outageLimit struct {
	object.Store
	timeout time.Duration
	// startedAt is the end of the first failed put since the last successful one, or nil.
	startedAt atomic.Pointer[time.Time]
}

// LimitOutage makes the errors of puts final once all have failed for timeout. A copy that gives up loses nothing, since its
// source remains.
func LimitOutage(store object.Store, timeout time.Duration) object.Store {
	return &outageLimit{Store: store, timeout: timeout}
}

// PutObject implements object.Store.
func (s *outageLimit) PutObject(ctx context.Context, key string, parts ...[]byte) error {
	err := s.Store.PutObject(ctx, key, parts...)
	if err == nil || object.IsFinal(err) {
		s.startedAt.Store(nil)
		return err
	}
	s.startedAt.CompareAndSwap(nil, new(time.Now()))
	if startedAt := s.startedAt.Load(); startedAt != nil && time.Since(*startedAt) > s.timeout {
		return fmt.Errorf("the storage %w an upload within %v (--timeout): %w", object.ErrRefused, s.timeout, err)
	}
	return err
}
