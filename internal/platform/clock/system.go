package clock

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// System is the Clock of the operating system.
type System struct{}

// Now returns CLOCK_BOOTTIME. The call cannot block, so it bypasses the Go scheduler.
func (System) Now() time.Duration {
	var now unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	if errno != 0 {
		panic(fmt.Sprintf("clock_gettime(CLOCK_BOOTTIME): %v", errno))
	}
	return time.Duration(now.Nano())
}

// WallTime implements Clock.
func (System) WallTime() time.Time { return time.Now() }
