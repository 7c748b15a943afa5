package store

import (
	"context"
	"time"
)

const (
	// reofferDelay separates two offers of a replica whose checkpoint was skipped or failed.
	reofferDelay = time.Second
	// checkpointFixedBytes is the cost of a checkpoint's syncs, as bytes written.
	checkpointFixedBytes = 256 << 10
)

// replicaUsage is what the checkpoint policy and the cleaner know about a replica.
type replicaUsage struct {
	replayBytes     int64
	liveBytes       int64 // what must be kept in the WAL
	checkpointBytes int64
	isOverThreshold bool
	hasNewCommits   bool
	nextOffer       time.Time
}

func (r *Replica) getUsage() replicaUsage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isDeleted {
		return replicaUsage{}
	}
	keptOffset := r.getKeptOffsetLocked()
	retained := r.log.getReferencesAfter(keptOffset)[:r.checkpoint.Index-keptOffset]
	return replicaUsage{
		replayBytes:     r.replayBytes,
		liveBytes:       r.replayBytes + sumLogBytes(retained) + int64(r.stateBytes),
		checkpointBytes: int64(r.checkpoint.FileSize),
		isOverThreshold: r.replayBytes >= r.getCheckpointThresholdLocked(),
		hasNewCommits:   r.state.Commit > r.checkpoint.Index,
		nextOffer:       r.nextOffer,
	}
}

// getCheckpointThresholdLocked returns the replayBytes at which the replica is due. Waiting for as much
// log as state bounds write amplification, and the upper limit bounds the replay of one group, which
// cannot be parallel.
func (r *Replica) getCheckpointThresholdLocked() int64 {
	tuning := &r.store.config.Tuning
	return max(tuning.CheckpointLogBytes, min(int64(r.checkpoint.FileSize), tuning.MaxLiveLogBytes/2))
}

// AreCheckpointsOverdue reports whether a restart would replay more than twice MaxLiveLogBytes.
func (s *Store) AreCheckpointsOverdue() bool {
	return s.exceedsReplayBytes(2 * s.config.MaxLiveLogBytes)
}

// IsLogFull reports whether a restart would replay more than three times MaxLiveLogBytes.
func (s *Store) IsLogFull() bool { return s.exceedsReplayBytes(3 * s.config.MaxLiveLogBytes) }

func (s *Store) exceedsReplayBytes(limit int64) bool {
	if _, size := s.log.GetExtent(); size <= limit { // This avoids the scan of the replicas.
		return false
	}
	return sumReplayBytes(s.listReplicas()) > limit
}

func sumReplayBytes(replicas []*Replica) (totalBytes int64) {
	for _, r := range replicas {
		r.mutex.Lock()
		if !r.isDeleted {
			totalBytes += r.replayBytes
		}
		r.mutex.Unlock()
	}
	return totalBytes
}

// NextCheckpoint waits until a replica is due for a checkpoint. One goroutine calls it in a loop. A
// replica that gets no checkpoint is offered again later. It fails when ctx ends or the store fails.
func (s *Store) NextCheckpoint(ctx context.Context) (*Replica, error) {
	for ctx.Err() == nil && s.Err() == nil {
		r, hasDeferred := s.chooseCheckpoint()
		if r != nil {
			return r, nil
		}
		var retry <-chan time.Time
		if hasDeferred {
			retry = time.After(reofferDelay)
		}
		select {
		case <-s.wakeUpCheckpoint:
		case <-retry:
		case <-ctx.Done():
		case <-s.Failed():
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return nil, s.Err()
}

// chooseCheckpoint returns the due replica whose checkpoint frees the most log for each byte written.
// While the total exceeds MaxLiveLogBytes, every replica is due.
func (s *Store) chooseCheckpoint() (chosen *Replica, hasDeferred bool) {
	replicas := s.listReplicas()
	totalBytes := sumReplayBytes(replicas)
	now, bestBenefit := time.Now(), 0.0
	for _, r := range replicas {
		usage := r.getUsage()
		benefit := float64(usage.replayBytes) / float64(usage.checkpointBytes+checkpointFixedBytes)
		switch {
		case !usage.isOverThreshold && totalBytes <= s.config.MaxLiveLogBytes:
		case now.Before(usage.nextOffer) || !usage.hasNewCommits:
			hasDeferred = true
		case benefit > bestBenefit:
			chosen, bestBenefit = r, benefit
		}
	}
	if chosen != nil {
		chosen.mutex.Lock()
		chosen.nextOffer = now.Add(reofferDelay)
		chosen.mutex.Unlock()
	}
	return chosen, hasDeferred
}
