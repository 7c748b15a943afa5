package bench

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// sleepUntil waits for deadline with a timer of the Go runtime.
func sleepUntil(ctx context.Context, deadline time.Time) error {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// forEachWindowBoundary calls visit at the start of the measurement (boundary 0) and at the end of each window.
func forEachWindowBoundary(ctx context.Context, settings *Settings, start time.Time, visit func(boundary int)) {
	for boundary := 0; boundary <= settings.getWindowCount(); boundary++ {
		if sleepUntil(ctx, start.Add(min(time.Duration(boundary)*windowDuration, settings.Duration))) != nil {
			return
		}
		visit(boundary)
	}
}

// arrivalTimer waits for scheduled arrivals. An idle Go runtime rounds its timers up to a millisecond,
// which would be added to the latency of each task, so this one reads a timerfd through the network
// poller. The zero value uses the runtime's timers, as a synctest bubble requires.
type arrivalTimer struct {
	file       *os.File
	descriptor int
}

func newPreciseTimer() (arrivalTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return arrivalTimer{}, fmt.Errorf("timerfd_create: %w", err)
	}
	return arrivalTimer{file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor}, nil
}

// SleepUntil returns at or after deadline.
func (t arrivalTimer) SleepUntil(ctx context.Context, deadline time.Time) error {
	// A read of the timerfd cannot be cancelled, so it covers only the end of a long wait.
	const maxPreciseWait = 10 * time.Millisecond
	remaining := time.Until(deadline)
	switch {
	case remaining <= 0:
		return nil
	case t.file == nil:
		return sleepUntil(ctx, deadline)
	case remaining > maxPreciseWait:
		if err := sleepUntil(ctx, deadline.Add(-maxPreciseWait/2)); err != nil {
			return err
		}
		return t.SleepUntil(ctx, deadline)
	}
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}, nil); err != nil {
		return fmt.Errorf("timerfd_settime: %w", err)
	}
	var expirationCount [8]byte
	_, err := t.file.Read(expirationCount[:])
	return err
}

// Close releases the timerfd.
func (t arrivalTimer) Close() {
	if t.file != nil {
		_ = t.file.Close()
	}
}
