package contents

import "sync/atomic"

// Statistics count the work of a [FileSystem] since New.
type Statistics struct {
	// ReadBytes and WrittenBytes count the bytes that callers have read and written.
	ReadBytes, WrittenBytes uint64
	// UploadCount and UploadedBytes count the stored objects, those of compactions included.
	UploadCount, UploadedBytes uint64
	// CompactionCount and CompactedBytes count the compactions that have applied.
	CompactionCount, CompactedBytes uint64
	// CommitCount counts the other changes that have applied, and FailedCommitCount the commits that have lost writes.
	CommitCount, FailedCommitCount uint64
	// TurnWaitCount counts the answers in which a commit has found another client's commit or turn, and has gone on waiting for its own.
	TurnWaitCount uint64
	// StorageErrorCount counts the failed attempts of uploads, and the reads that have failed because of an object.
	StorageErrorCount uint64
	// StorageError is the error of the last upload or read of an object, or nil.
	StorageError error
	// BufferedBytes is the current size of the write buffers.
	BufferedBytes int64
	// OpenInodeCount counts the inodes that are open or have a commit in progress.
	OpenInodeCount int
}

type counters struct {
	readBytes, writtenBytes, uploads, uploadedBytes, compactions, compactedBytes, commits, failedCommits, turnWaits, storageErrors atomic.Uint64

	bufferedBytes                 atomic.Int64
	storageError, lastCommitError atomic.Pointer[error]
}

func (c *counters) recordStorageResult(err error) {
	if err != nil {
		c.storageErrors.Add(1)
		c.storageError.Store(new(err))
	} else if c.storageError.Load() != nil {
		c.storageError.Store(nil)
	}
}

// Statistics returns the counters of the file system.
func (s *FileSystem) Statistics() Statistics {
	c := &s.counters
	statistics := Statistics{
		ReadBytes: c.readBytes.Load(), WrittenBytes: c.writtenBytes.Load(), UploadCount: c.uploads.Load(), UploadedBytes: c.uploadedBytes.Load(),
		CompactionCount: c.compactions.Load(), CompactedBytes: c.compactedBytes.Load(), CommitCount: c.commits.Load(),
		FailedCommitCount: c.failedCommits.Load(), StorageErrorCount: c.storageErrors.Load(), BufferedBytes: c.bufferedBytes.Load(),
		TurnWaitCount: c.turnWaits.Load(),
	}
	if err := c.storageError.Load(); err != nil {
		statistics.StorageError = *err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics.OpenInodeCount = len(s.inodes)
	return statistics
}
