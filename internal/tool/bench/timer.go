package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// sleepUntil waits for deadline with a timer of the Go runtime.
func sleepUntil(ctx context.Context, deadline time.Time) error {
	return clock.Sleep(ctx, time.Until(deadline))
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
// which would be added to the latency of each task, so this one waits for a timerfd in the network
// poller. The zero value uses the runtime's timers, as a synctest bubble requires.
type arrivalTimer struct {
	file *os.File
	conn syscall.RawConn
}

func newPreciseTimer() (arrivalTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return arrivalTimer{}, fmt.Errorf("timerfd_create: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	conn, err := file.SyscallConn()
	if err != nil {
		return arrivalTimer{}, errors.Join(err, file.Close())
	}
	return arrivalTimer{file: file, conn: conn}, nil
}

// SleepUntil returns at or after deadline.
func (t arrivalTimer) SleepUntil(ctx context.Context, deadline time.Time) error {
	// A wait for the timerfd cannot be cancelled, so it covers only the end of a long wait.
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
	// Setting the timer clears its expirations, so it is never read. RawSyscall leaves the runtime's
	// monitor thread asleep.
	var errno syscall.Errno
	err := t.conn.Read(func(descriptor uintptr) (isDone bool) {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return true
		}
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}
		_, _, errno = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		return errno != 0
	})
	if errno != 0 {
		return fmt.Errorf("timerfd_settime: %w", errno)
	}
	return err
}

// Close releases the timerfd.
func (t arrivalTimer) Close() {
	if t.file != nil {
		_ = t.file.Close()
	}
}
