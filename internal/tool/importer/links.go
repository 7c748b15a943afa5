package importer

import (
	"context"
	"sync"

	"golang.org/x/sys/unix"
)

// linkTable maps each source inode that has several names to its copy, until all its names were met.
type linkTable struct {
	mutex  sync.Mutex
	inodes map[sourceInode]*linkedInode
}

type sourceInode struct{ device, number uint64 }

// linkedInode is the copy of a source inode. The task that met its first name creates it.
type linkedInode struct {
	remainingNames uint64 // guarded by linkTable.mutex
	created        chan struct{}
	number         uint64 // valid once created is closed
}

func (t *linkTable) recordName(status *unix.Stat_t) (link *linkedInode, isFirstName bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := sourceInode{status.Dev, status.Ino}
	link = t.inodes[key]
	if isFirstName = link == nil; isFirstName {
		if t.inodes == nil {
			t.inodes = map[sourceInode]*linkedInode{}
		}
		//nolint:unconvert // Nlink has 32 bits on arm64.
		link = &linkedInode{remainingNames: uint64(status.Nlink), created: make(chan struct{})}
		t.inodes[key] = link
	}
	if link.remainingNames--; link.remainingNames == 0 {
		delete(t.inodes, key)
	}
	return link, isFirstName
}

func (l *linkedInode) publishNumber(number uint64) {
	l.number = number
	close(l.created)
}

// waitForNumber returns the inode number of the copy. A failed create ends the import, and so ctx.
func (l *linkedInode) waitForNumber(ctx context.Context) (uint64, error) {
	select {
	case <-l.created:
		return l.number, nil
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}
