package disk

import (
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// The private forms of FUTEX_WAIT and FUTEX_WAKE.
const futexWait, futexWake = 128, 129

// Condition is a sync.Cond whose methods are all called with its lock.
type Condition interface {
	Wait()
	Signal()
	Broadcast()
}

// NewCondition returns the Condition on which a goroutine waits for its next write to fileSystem. Wait may return early.
func NewCondition(fileSystem FileSystem, locker sync.Locker) Condition {
	if _, isSystem := fileSystem.(System); isSystem {
		return &threadCondition{locker: locker}
	}
	return sync.NewCond(locker)
}

// threadCondition lets a goroutine keep its thread while it waits, so Signal costs one context switch. With sync.Cond,
// the runtime wakes a thread that must steal the goroutine, and that one wakes another (journal/commit-path.md).
type threadCondition struct {
	locker      sync.Locker
	signalCount atomic.Uint32
	waiterCount int
}

func (c *threadCondition) Wait() {
	signalCount := c.signalCount.Load()
	c.waiterCount++
	c.locker.Unlock()
	waitBlocking(&c.signalCount, signalCount)
	c.locker.Lock()
	c.waiterCount--
}

func (c *threadCondition) Signal()    { c.wakeThreads(1) }
func (c *threadCondition) Broadcast() { c.wakeThreads(math.MaxInt32) }

func (c *threadCondition) wakeThreads(count uintptr) {
	if c.waiterCount > 0 {
		c.signalCount.Add(1)
		_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&c.signalCount)), futexWake, count)
	}
}

// waitBlocking sleeps unless address differs from value. It has the restrictions of writeBlocking.
//
//go:nosplit
//go:norace
//go:noinline
func waitBlocking(address *atomic.Uint32, value uint32) {
	enterBlockingSyscall()
	_, _, _ = syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(address)), futexWait, uintptr(value), 0, 0, 0)
	exitSyscall()
}
