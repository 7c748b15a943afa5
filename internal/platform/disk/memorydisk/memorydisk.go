// Package memorydisk is a disk.FileSystem in memory that can crash, fill up, fail and stall. It works
// inside a testing/synctest bubble. Only syncs take time, so a mutex may be held across a read.
//
// A Disk is the view of one process. Crash, Kill and RollBack end that view, so that every later call
// by the old process fails with ErrCrashed, and return the view of the next process.
package memorydisk

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
)

// ErrCrashed is the error of every call on a Disk after Crash, Kill or RollBack.
var ErrCrashed = errors.New("the process that used this disk has crashed")

// Operation names a kind of call for a Fault. WriteDurably is OperationWrite, then OperationSync.
type Operation string

// The operations that a Fault observes.
const (
	OperationCreate        Operation = "create"
	OperationOpen          Operation = "open"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationSync          Operation = "sync"
	OperationSyncDirectory Operation = "sync directory"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationMakeDirectory Operation = "make directory"
	OperationList          Operation = "list"
)

// Fault runs before each operation, which fails with the returned error unless that is nil. It may
// call methods of the Disk, such as Crash.
type Fault func(operation Operation, path string) error

// Disk implements disk.FileSystem.
type Disk struct {
	mutex    sync.Mutex
	random   *rand.Rand
	root     *inode
	unsynced []directoryChange
	counters map[counterKey]*atomic.Uint64
	locks    map[*inode]bool

	fault       Fault
	syncLatency time.Duration
	capacity    int64
	resumed     chan struct{} // non-nil while stalled
	isCrashed   bool
	syncCount   int
}

var _ disk.FileSystem = (*Disk)(nil)

// New returns an empty disk. The seed decides what a crash keeps.
func New(seed uint64) *Disk {
	return &Disk{
		random:   rand.New(rand.NewPCG(seed, 0)),
		root:     newDirectory(),
		counters: map[counterKey]*atomic.Uint64{},
		locks:    map[*inode]bool{},
	}
}

// SetFault installs a Fault; nil removes it. The next process does not inherit it.
func (d *Disk) SetFault(fault Fault) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.fault = fault
}

// SetSyncLatency sets the duration of each sync.
func (d *Disk) SetSyncLatency(latency time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.syncLatency = latency
}

// SetCapacity makes a write fail with ENOSPC if it grows the files past capacity bytes. 0 is unlimited.
func (d *Disk) SetCapacity(capacity int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacity = capacity
}

// SetStalled blocks all syncs, or releases them. A crash releases them too.
func (d *Disk) SetStalled(isStalled bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !isStalled {
		d.resumeLocked()
	} else if d.resumed == nil && !d.isCrashed {
		d.resumed = make(chan struct{})
	}
}

func (d *Disk) resumeLocked() {
	if d.resumed != nil {
		close(d.resumed)
		d.resumed = nil
	}
}

// UsedBytes returns the total size of the files.
func (d *Disk) UsedBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.root.getTotalSize()
}

// SyncCount returns the number of file syncs by this process.
func (d *Disk) SyncCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.syncCount
}

// Kill simulates SIGKILL: unsynced writes stay visible and unsynced, and counters survive.
func (d *Disk) Kill() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isCrashed {
		panic("memorydisk: this Disk has already crashed; use the Disk that the first call returned")
	}
	next := New(d.random.Uint64())
	next.root, next.unsynced = d.root, d.unsynced
	next.syncLatency, next.capacity = d.syncLatency, d.capacity
	for key, value := range d.counters {
		next.counters[key] = new(atomic.Uint64)
		next.counters[key].Store(value.Load())
	}
	d.root, d.unsynced, d.isCrashed = newDirectory(), nil, true
	d.resumeLocked()
	return next
}

// Crash simulates a power loss: each unsynced sector and directory change is kept or lost at random,
// and counters are lost.
func (d *Disk) Crash() *Disk {
	next := d.Kill()
	// Extreme probabilities matter too: with 1/2 alone a long write would always be torn.
	probability := []float64{0, 0.5, 0.9, 1}[next.random.IntN(4)]
	shouldKeep := func() bool { return next.random.Float64() < probability }
	for _, change := range next.unsynced {
		if shouldKeep() {
			change.persist()
		}
	}
	next.unsynced = nil
	next.root.loseUnsynced(shouldKeep)
	clear(next.counters)
	return next
}

// Clone returns an independent copy of the files, all of them durable, without counters: a backup, or
// the disk of a machine that was rolled back and rebooted.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := New(d.random.Uint64())
	clone.root, clone.syncLatency, clone.capacity = d.root.clone(), d.syncLatency, d.capacity
	return clone
}

// RollBack kills the process and restores the files of backup without a reboot, so counters survive.
func (d *Disk) RollBack(backup *Disk) *Disk {
	next := d.Kill()
	next.root, next.unsynced = backup.Clone().root, nil
	return next
}

// perform injects faults and delays, then runs action under the mutex.
func (d *Disk) perform(operation Operation, path string, action func() error) error {
	d.mutex.Lock()
	fault, latency, resumed, isCrashed := d.fault, d.syncLatency, d.resumed, d.isCrashed
	d.mutex.Unlock()
	var err error
	if fault != nil && !isCrashed {
		err = fault(operation, path)
	}
	if err == nil && !isCrashed && (operation == OperationSync || operation == OperationSyncDirectory) {
		if resumed != nil {
			<-resumed
		}
		time.Sleep(latency)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isCrashed {
		err = ErrCrashed
	} else if err == nil {
		err = action()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

type counterKey struct {
	directory string
	storeID   uint64
}

type counter struct {
	disk  *Disk
	key   counterKey
	value *atomic.Uint64
}

// OpenCounter implements disk.FileSystem.
func (d *Disk) OpenCounter(directory string, storeID uint64) (disk.Counter, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	key := counterKey{directory, storeID}
	if d.counters[key] == nil {
		d.counters[key] = new(atomic.Uint64)
	}
	return &counter{disk: d, key: key, value: d.counters[key]}, nil
}

// ReadHighestCounter implements disk.FileSystem.
func (d *Disk) ReadHighestCounter(storeID uint64) (highest uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key, value := range d.counters {
		if key.storeID == storeID {
			highest = max(highest, value.Load())
		}
	}
	return highest
}

func (c *counter) Value() *atomic.Uint64 { return c.value }

func (c *counter) Close() error { return nil }

func (c *counter) Remove() error {
	c.disk.mutex.Lock()
	defer c.disk.mutex.Unlock()
	delete(c.disk.counters, c.key)
	return nil
}
