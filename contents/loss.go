package contents

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
)

// maxUnreportedLosses bounds lossTable.inodes. Beyond it, a new loss replaces another, which only TakeAllLosses reports.
const maxUnreportedLosses = 1 << 16

// lossTable has the losses of writes that no sync has reported. They outlast the last File of their inode, since programs ignore
// the error of a close.
type lossTable struct {
	mutex sync.Mutex
	// inodes has the first loss of each inode, and other one that is only for TakeAllLosses.
	inodes map[uint64]error
	other  error
	// unreportedToAll has the inodes whose losses follow the last TakeAllLosses.
	unreportedToAll map[uint64]struct{}
}

func (t *lossTable) add(number uint64, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.inodes == nil {
		t.inodes, t.unreportedToAll = map[uint64]error{}, map[uint64]struct{}{}
	}
	if t.inodes[number] == nil {
		t.inodes[number] = err
	}
	for other, otherError := range t.inodes {
		if len(t.inodes) <= maxUnreportedLosses {
			break
		} else if other != number {
			t.other = otherError
			delete(t.inodes, other)
			delete(t.unreportedToAll, other)
		}
	}
	t.unreportedToAll[number] = struct{}{}
}

// TakeLoss returns, once, the error of a commit that has lost writes to an inode, unless a [File.Sync] has reported it or the file
// was emptied since. A caller that confirms those writes without their File, as by a rename, calls it after [FileSystem.Commit].
func (s *FileSystem) TakeLoss(number uint64) error {
	t := &s.losses
	t.mutex.Lock()
	defer t.mutex.Unlock()
	err := t.inodes[number]
	delete(t.inodes, number)
	delete(t.unreportedToAll, number)
	return err
}

// TakeAllLosses returns one of the errors for [FileSystem.TakeLoss] that have occurred since its last call. They stay for TakeLoss.
// It also reports a dropped write-back, whose writer has had no error.
func (s *FileSystem) TakeAllLosses() error {
	t := &s.losses
	t.mutex.Lock()
	defer t.mutex.Unlock()
	err := t.other
	for number := range t.unreportedToAll {
		err = fmt.Errorf("inode %d: %w", number, t.inodes[number])
		break
	}
	t.other = nil
	clear(t.unreportedToAll)
	return err
}

// GetLoss returns the error that the next [File.Sync] would report for the commits that have ended. It counts as no report.
func (f *File) GetLoss() error {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return wrapError("commit", f.name, f.syncError)
}

// reportLoss logs and counts a commit that has lost writes, and gives their Files the error. It requires mutex.
func (s *inodeState) reportLoss(cause error) {
	s.externalChangeCount++
	superseded, isSuperseded := errors.AsType[*supersededError](cause)
	if isSuperseded && superseded.isRace {
		s.fileSystem.config.Logger.Warn("another client has replaced the stores of a job that has ended", "inode", s.number, "bytes", superseded.byteCount)
		return
	}
	err := fmt.Errorf("buffered writes were lost: %w", cause)
	s.fileSystem.counters.lastCommitError.Store(&err)
	s.fileSystem.counters.failedCommits.Add(1)
	s.fileSystem.config.Logger.Error("a commit has failed", "inode", s.number, "error", err)
	handles := slices.Collect(maps.Keys(s.handles))
	if isSuperseded {
		handles = superseded.handles // The file is complete for everyone else, such as the retry.
		if t := &s.fileSystem.losses; superseded.isWriteBack {
			t.mutex.Lock()
			t.other = fmt.Errorf("inode %d: %w", s.number, err)
			t.mutex.Unlock()
		}
	} else if !errors.Is(cause, syscall.ESTALE) { // A deleted file needs no writes.
		s.fileSystem.losses.add(s.number, err)
	}
	for _, h := range handles {
		if h.isWritable() {
			h.writeError, h.syncError = err, err
		}
	}
}
