package mount

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// The kernel takes a reply to be newer than all that it had received when it sent the request. A planned reply was read before
// its request, so it is valid only if the kernel has received no other value since that read began.

const (
	replySetCount, repliesPerSet = 1024, 4
	// hashMultiplier spreads consecutive numbers over all bits.
	hashMultiplier = 0x9e3779b97f4a7c15
)

// replyRecord holds the last value of a name or an inode. repliedAt is replyLog.sequence at its last reply, and replacedAt
// at the last reply with another value.
type replyRecord struct{ key, value, repliedAt, replacedAt uint64 }

// replyLog holds the recent replies by name and by inode. An inode has an empty name. An evicted record counts as another value.
type replyLog struct {
	sequence atomic.Uint64
	// resetAt is sequence at the last change of an unknown inode.
	resetAt atomic.Uint64
	sets    [replySetCount]struct {
		mutex     sync.Mutex
		records   [repliesPerSet]replyRecord
		evictedAt uint64
	}
}

// beginRead precedes a server read. Its result is the argument of isCurrent.
func (l *replyLog) beginRead() (readAt uint64) { return l.sequence.Add(1) }

func hashName(number uint64, name string) uint64 {
	return (number*hashMultiplier ^ xxhash.Sum64String(name)) * hashMultiplier
}

func (l *replyLog) recordReply(number uint64, name string, value uint64) {
	key := hashName(number, name)
	set := &l.sets[key>>32%replySetCount]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	record := &set.records[0]
	for index := range set.records {
		if other := &set.records[index]; other.key == key || record.key != key && other.repliedAt < record.repliedAt {
			record = other
		}
	}
	if record.key != key {
		record.replacedAt, set.evictedAt = set.evictedAt, max(set.evictedAt, record.repliedAt)
	} else if record.value != value {
		record.replacedAt = record.repliedAt
	}
	record.key, record.value, record.repliedAt = key, value, l.sequence.Load()
}

// recordChange precedes the reply to a mutation, after which the kernel changes its dentry or inode by itself.
func (l *replyLog) recordChange(number uint64, name string) {
	l.recordReply(number, name, rand.Uint64())
}

func (l *replyLog) recordUnknownChange() { l.resetAt.Store(l.sequence.Load()) }

// isCurrent reports whether every reply since readAt had value.
func (l *replyLog) isCurrent(number uint64, name string, value, readAt uint64) bool {
	key := hashName(number, name)
	set := &l.sets[key>>32%replySetCount]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	replacedAt := set.evictedAt
	for _, record := range &set.records {
		if record.key == key && record.value == value {
			replacedAt = record.replacedAt
		} else if record.key == key {
			replacedAt = record.repliedAt
		}
	}
	return max(replacedAt, l.resetAt.Load()) < readAt
}

// getReplyValue identifies the state on which the kernel acts. For a directory that is only its permissions.
func getReplyValue(attributes *nodeAttributes) uint64 {
	if !attributes.IsDirectory() {
		return uint64(attributes.ChangeTime)
	}
	return (uint64(attributes.UID)<<32|uint64(attributes.GID))*hashMultiplier + uint64(attributes.Mode) + attributes.ACLID
}
