package serverlock

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// registrationTimeout bounds the delay of locks by the root's partition. It outlasts a failover.
const registrationTimeout = 3 * time.Second

// maxSubstituteSize exceeds any record without waits.
const maxSubstituteSize = 64 << 10

// registrationAttempt stores the registration, and is repeated for as long as the root's partition is unavailable.
type registrationAttempt struct {
	// done is closed once err is set, and substituted once storeSubstitute has made its attempt.
	done, substituted chan struct{}
	err               error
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
	case <-attempt.substituted:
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
	attempt := &registrationAttempt{done: make(chan struct{}), substituted: make(chan struct{})}
	t.lastAttempt = attempt
	go t.storeSubstitute(attempt)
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

func (t *Table) getSubstitutePrefix() string {
	return fmt.Sprintf("registrations/%016x/", t.mount.hashName())
}

// storeSubstitute keeps the registration in the bucket from registrationTimeout on, until the root's partition has it.
func (t *Table) storeSubstitute(attempt *registrationAttempt) {
	select {
	case <-attempt.done:
		return
	case <-time.After(registrationTimeout):
	}
	key := t.getSubstitutePrefix() + strconv.FormatUint(t.holderID, 16)
	ctx, cancel := context.WithTimeout(t.lifetime, registrationTimeout)
	defer cancel()
	if err := t.store.PutObject(ctx, key, record{Mount: t.mount}.encode()); err != nil && !errors.Is(err, fs.ErrExist) {
		t.logger.Warn("cannot register the mount; after a crash, its locks need 'rangefs lock release'", "error", err)
	}
	close(attempt.substituted)
	if <-attempt.done; attempt.err == nil {
		_ = t.store.DeleteObject(t.lifetime, key) // The next mount deletes what remains.
	}
}

// findEndedSubstitutes returns the keys of this machine's ended mounts by holder id. After a failure they may be incomplete.
func (t *Table) findEndedSubstitutes(ctx context.Context) (map[uint64]string, error) {
	keys := map[uint64]string{}
	for info, err := range t.store.ListObjects(ctx, t.getSubstitutePrefix()) {
		encoded := make([]byte, min(info.Size, maxSubstituteSize))
		if err == nil {
			_, err = t.store.ReadObject(ctx, info.Key, 0, encoded)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return keys, err
		}
		if holderID, err := strconv.ParseUint(path.Base(info.Key), 16, 64); err == nil && t.mount.hasEnded(GetMount(client.LockSet{Record: encoded})) {
			keys[holderID] = info.Key
		}
	}
	return keys, nil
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
