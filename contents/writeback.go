package contents

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// A write-back names no writer, and can follow the end of its job by any time. It replaces another client's bytes only if the view
// had them before that end. See journal/late-write-backs.md.

// Job is the processes that can store to the mappings of a File.
type Job interface {
	// HasEnded reports whether all of them are known to have ended. It must not block.
	HasEnded() bool
	// CountFailedMappers returns how many of those that have read a page have failed, or zero while a process waits for a sync. It must not block.
	CountFailedMappers() int
	GetOutcome() JobOutcome
}

// JobOutcome is how likely a [Job] is to be run again, in ascending order.
type JobOutcome int

// A job has JobNotFailed if each of its processes runs or has exited with 0.
const (
	JobNotFailed JobOutcome = iota
	JobOutcomeUnknown
	JobFailed
)

// detectEndedJobs precedes each change of the view, whose version without a change of this FileSystem is nextVersion. A job that
// still runs has no retry in that version, and any write-back may have its stores. Once all have ended, they depart with the former
// view. It requires mutex.
func (s *inodeState) detectEndedJobs(nextVersion uint64) {
	if s.view == nil || s.view.getVersion() == nextVersion {
		return
	}
	for _, b := range s.queue { // No Release follows the end of a process whose handle another keeps open.
		if b.isOverdue && b.departures[nil] == nil && countFailedMappers(b.jobs) > b.failedMapperCount {
			b.addDeparture(nil, s.newDeparture(slices.Collect(maps.Keys(s.handles))...))
		}
	}
	hasRunningJob := false
	for h := range s.handles {
		hasRunningJob = hasRunningJob || h.job != nil && !h.job.HasEnded()
	}
	for h := range s.handles {
		if h.job == nil || hasRunningJob {
			h.jobEnd = nil
			continue
		}
		if h.jobEnd == nil {
			h.jobEnd, h.jobEndChangeCount = s.newDeparture(slices.Collect(maps.Keys(s.handles))...), s.externalChangeCount
		}
		for _, b := range s.queue {
			if b.kind == kindMerge {
				b.addDeparture(nil, h.jobEnd)
			}
		}
	}
}

func countFailedMappers(jobs []Job) (count int) {
	for _, job := range jobs {
		count += job.CountFailedMappers()
	}
	return count
}

// addJobs precedes the addition of a write-back to b, which may have the stores of each job, also of one that has ended. It requires mutex.
func (s *inodeState) addJobs(b *batch) {
	for h := range s.handles {
		if h.job != nil && !slices.Contains(b.jobs, h.job) {
			b.jobs, b.failedMapperCount = append(b.jobs, h.job), b.failedMapperCount+h.job.CountFailedMappers()
		}
		if h.jobEnd != nil && h.job.HasEnded() {
			b.addDeparture(nil, h.jobEnd)
		}
	}
}

// ConfirmCheckpoint states that each store which preceded checkpoint, to a page that had changed by then, was passed to WriteChanges.
// Later stores come from a process that no [Job] includes, and may replace those changes.
func (f *File) ConfirmCheckpoint(checkpoint Checkpoint) {
	s := f.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for h := range s.handles {
		if h.jobEnd == nil || checkpoint.ExternalChangeCount <= h.jobEndChangeCount {
			continue
		}
		// The open batch must not pass the former departure on to later stores.
		if s.sealQueue(); checkpoint.ExternalChangeCount == s.externalChangeCount {
			h.jobEnd = nil
			continue
		}
		base := &view{checkpoint.view.info, checkpoint.view.extents.fillUnknown(h.jobEnd.base.extents)}
		h.jobEnd, h.jobEndChangeCount = &departure{base: base, handles: slices.Collect(maps.Keys(s.handles))}, checkpoint.ExternalChangeCount
	}
}

// mergedRange is a range of a kindMerge with the bytes to commit.
type mergedRange struct {
	segment
	// origins has the extents that it replaces, after traceCompactions.
	origins extentList
	// supersededCount counts the changed bytes that it omits, and mappedCount those of them that another write-back has changed.
	changedCount, supersededCount, mappedCount uint64
}

// expectsNoRetry reports whether a write-back has met no stall, and may have the stores of a job that has not failed.
func (current conditions) expectsNoRetry() bool {
	return !current.isOverdue && !current.hasFailedWriter && slices.ContainsFunc(current.jobs, func(job Job) bool { return job.GetOutcome() != JobFailed })
}

// checkTruncation fails for abandoned write-backs that the truncation or hole of a possible retry has followed. The extents do not
// show the removal of a hole, to which the job may have stored.
func (c *commit) checkTruncation(current conditions) error {
	d := current.departures[nil]
	if d == nil || !inode.MayHaveRemovedBytes(current.bases[d].info.Contents.TruncationID, current.view.info.Contents.TruncationID) || current.expectsNoRetry() {
		return nil
	}
	dropped := &supersededError{handles: d.handles, isWriteBack: true}
	for _, written := range c.batch.segments {
		dropped.byteCount += uint64(len(written.data))
	}
	return dropped
}

// mergeRange reads a range of the view, and writes the changed bytes into it. After a departure it omits those that another client has
// written since. Another merge has written only the bytes that it has changed. The result is nil if the attempt must be repeated.
func (c *commit) mergeRange(current conditions, r client.ByteRange) (*mergedRange, error) {
	v, stored := current.view, make([]byte, r.End-r.Start)
	isRead, err := c.readView(c.fileSystem.lifetime, v, stored, r.Start)
	if !isRead {
		return nil, err
	}
	merged := &mergedRange{segment: segment{offset: r.Start, data: stored, isMerged: true}, origins: v.extents.intersect(r.Start, r.End)}
	d := current.departures[nil]
	if d == nil || current.bases[d].getVersion() == v.getVersion() {
		for _, changed := range c.batch.segments {
			changed.applyTo(stored, r.Start)
		}
		return merged, nil
	}
	base := current.bases[d].extents
	origins, err := c.traceCompactions(base, merged.origins, math.MaxInt)
	if merged.origins = origins; err != nil {
		return nil, err
	}
	states, expectsNoRetry := classifyBytes(base, origins, r), current.expectsNoRetry()
	for _, changed := range c.batch.segments {
		changed = changed.intersect(r.Start, r.End)
		for _, origin := range origins.intersect(changed.offset, changed.getEnd()) {
			// Only its values show a compaction by 65ef5a25.
			start, end := origin.Offset-r.Start, origin.End()-r.Start
			if expectsNoRetry && bytes.Equal(stored[start:end], changed.intersect(origin.Offset, origin.End()).base) {
				clear(states[start:end])
			}
		}
		for index, value := range changed.data {
			position := changed.offset + uint64(index) - r.Start
			if changed.base != nil && value == changed.base[index] {
				continue
			}
			switch merged.changedCount++; states[position] {
			case byteUnwritten:
				stored[position] = value
			case byteMerged:
				if changed.base != nil && stored[position] == changed.base[index] {
					stored[position] = value
					continue
				}
				merged.mappedCount++
				fallthrough
			case byteWritten:
				states[position], merged.supersededCount = byteSuperseded, merged.supersededCount+1
			case byteSuperseded:
			}
		}
	}
	return merged, nil
}

// byteState is what other clients have done to a byte since a departure. byteSuperseded follows its first conflict.
type byteState uint8

const (
	byteUnwritten byteState = iota
	byteMerged
	byteWritten
	byteSuperseded
)

// classifyBytes compares base with the origins of r. A removed byte counts as written.
func classifyBytes(base, origins extentList, r client.ByteRange) []byteState {
	states := make([]byteState, r.End-r.Start)
	setState := func(extent client.Extent, state byteState) {
		copy(states[extent.Offset-r.Start:], slices.Repeat([]byteState{state}, int(extent.Length)))
	}
	for _, former := range base.intersect(r.Start, r.End) {
		setState(former, byteWritten)
	}
	for _, origin := range origins {
		if object.IsMerged(origin.ObjectID) {
			setState(origin, byteMerged)
		} else {
			setState(origin, byteWritten)
		}
	}
	for _, former := range base.intersect(r.Start, r.End) {
		if isUnknown(former) {
			setState(former, byteWritten)
		}
		for _, origin := range origins.intersect(former.Offset, former.End()) {
			if origin == former.Intersect(origin.Offset, origin.End()) {
				setState(origin, byteUnwritten)
			}
		}
	}
	return states
}

// mayBeRetry reports whether the mapping that has changed mappedCount of the changedCount bytes of a batch may be the retry of its job.
func mayBeRetry(current conditions, mappedCount, changedCount uint64) bool {
	if mappedCount == 0 || current.hasFailedWriter || !current.isOverdue {
		return mappedCount > 0 && !current.expectsNoRetry()
	}
	// A job can be run again although it exits with 0.
	return 2*mappedCount > changedCount || slices.ContainsFunc(current.jobs, func(job Job) bool { return job.GetOutcome() != JobNotFailed })
}

// selectMergedRanges returns the ranges to commit, and what they omit, if anything. A store of an unchanged value leaves no trace. So
// a range is dropped as a whole if a possible retry has changed one of its bytes through a mapping.
func selectMergedRanges(ranges []*mergedRange, current conditions) (segments []segment, dropped *supersededError) {
	var changedCount, mappedCount, droppedCount uint64
	for _, merged := range ranges {
		changedCount, mappedCount = changedCount+merged.changedCount, mappedCount+merged.mappedCount
	}
	dropsRanges := mayBeRetry(current, mappedCount, changedCount)
	for _, merged := range ranges {
		if merged.supersededCount > 0 && (dropsRanges && merged.mappedCount > 0 || merged.supersededCount == merged.changedCount) {
			droppedCount += uint64(len(merged.data))
		} else {
			segments, droppedCount = append(segments, merged.segment), droppedCount+merged.supersededCount
		}
	}
	if droppedCount == 0 {
		return segments, nil
	}
	return segments, &supersededError{
		byteCount: droppedCount, handles: current.departures[nil].handles, isWriteBack: true,
		isRace: !dropsRanges && !current.isOverdue && !current.hasFailedWriter,
	}
}
