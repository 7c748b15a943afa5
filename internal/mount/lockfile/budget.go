package lockfile

import (
	"fmt"
	"sync"
	"syscall"
)

// userShare is the ratio between the owners that one user may have and those that then remain for all others.
const userShare = 4

// ownerCounts has the open results of OpenForUser. It is global, as the limit of descriptors is.
var ownerCounts = struct {
	mutex  sync.Mutex
	total  uint64
	byUser map[uint32]uint64
}{byUser: map[uint32]uint64{}}

// OpenForUser is Open for an owner that a program can keep. It fails with ENOLCK long before such owners, each with the
// descriptor of a slot or a mark, would leave the process too few descriptors for objects and connections.
func (d Directory) OpenForUser(uid uint32, number, generation uint64) (Owner, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, err
	}
	return d.openWithinCapacity(uid, number, generation, limit.Cur/8*3)
}

func (d Directory) openWithinCapacity(uid uint32, number, generation, capacity uint64) (Owner, error) {
	if !reserveOwner(uid, capacity) {
		return nil, fmt.Errorf("user %d has reached its share of the %d lock owners that RLIMIT_NOFILE allows: %w", uid, capacity, syscall.ENOLCK)
	}
	owner, err := d.Open(number, generation)
	if err != nil {
		releaseOwner(uid)
		return nil, err
	}
	owner.(*File).onClose = func() { releaseOwner(uid) }
	return owner, nil
}

func reserveOwner(uid uint32, capacity uint64) bool {
	ownerCounts.mutex.Lock()
	defer ownerCounts.mutex.Unlock()
	if ownerCounts.total+ownerCounts.byUser[uid]/userShare >= capacity {
		return false
	}
	ownerCounts.total++
	ownerCounts.byUser[uid]++
	return true
}

func releaseOwner(uid uint32) {
	ownerCounts.mutex.Lock()
	defer ownerCounts.mutex.Unlock()
	ownerCounts.total--
	if ownerCounts.byUser[uid]--; ownerCounts.byUser[uid] == 0 {
		delete(ownerCounts.byUser, uid)
	}
}
