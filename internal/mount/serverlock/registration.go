package serverlock

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// registrationTimeout bounds the delay of locks by the root's partition. It outlasts a failover.
const registrationTimeout = 3 * time.Second

// registrationAttempt stores the registration, and is repeated for as long as the root's partition is unavailable.
type registrationAttempt struct {
	deadline time.Time
	// done is closed once err is set.
	done chan struct{}
	err  error
}

func (a *registrationAttempt) isRunning() bool {
	select {
	case <-a.done:
		return false
	default:
		return true
	}
}

// register precedes each lock, so that the next mount of this machine searches the partitions only after a crash. No lock
// excludes another by it, so after registrationTimeout it continues in the background.
func (t *Table) register(ctx context.Context) error {
	attempt := t.startRegistration()
	if !attempt.isRunning() {
		return attempt.err
	}
	select {
	case <-attempt.done:
		return attempt.err
	case <-time.After(time.Until(attempt.deadline)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startRegistration returns the attempt that is running or has succeeded, or else a new one.
func (t *Table) startRegistration() *registrationAttempt {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last := t.lastAttempt; last != nil && (last.isRunning() || last.err == nil) {
		return last
	}
	attempt := &registrationAttempt{deadline: time.Now().Add(registrationTimeout), done: make(chan struct{})}
	t.lastAttempt = attempt
	go func() {
		defer close(attempt.done)
		mark := lockfile.Range{Space: client.LockSpaceMounts, Type: syscall.F_RDLCK, Start: t.mount.hashName(), End: t.mount.hashName()}
		for {
			attempt.err = t.registration.SetRange(t.lifetime, mark)
			if !errors.Is(attempt.err, client.ErrUnavailable) || clock.Sleep(t.lifetime, retryDelay/10) != nil {
				return
			}
		}
	}()
	return attempt
}

// unregisterIfIdle cannot overlap register, whose caller has an owner.
func (t *Table) unregisterIfIdle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case len(t.inodes) != 1:
	case t.lastAttempt != nil && t.lastAttempt.isRunning():
		t.idleTimer.Reset(idleTimeout)
	default:
		t.lastAttempt, t.registration.ranges = nil, nil
		t.scheduleFlush(t.registration.inode)
	}
}
