package contents_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// fakeJob implements contents.Job.
type fakeJob struct {
	hasEnded atomic.Bool
	outcome  contents.JobOutcome
}

func (j *fakeJob) HasEnded() bool { return j.hasEnded.Load() }

func (j *fakeJob) CountFailedMappers() int { return 0 }

func (j *fakeJob) GetOutcome() contents.JobOutcome { return j.outcome }

func (f *fixture) openForJob(m *machine, number uint64, job contents.Job) *contents.File {
	file, err := m.OpenInode(f.ctx, number, contents.OpenOptions{Flag: os.O_RDWR, Job: job})
	require.NoError(f.t, err)
	f.t.Cleanup(file.Release)
	return file
}

// replaceBytes commits each byte of text other than a space to a file of dots.
func (f *fixture) replaceBytes(file *contents.File, text string, isWriteBack bool) {
	if isWriteBack {
		require.NoError(f.t, file.WriteChanges(f.ctx, []byte(strings.ReplaceAll(text, " ", ".")), bytes.Repeat([]byte("."), len(text)), 0))
	}
	for offset, value := range text {
		if !isWriteBack && value != ' ' {
			f.write(file, string(value), int64(offset))
		}
	}
	require.NoError(f.t, file.Sync(f.ctx))
}

// Both write-backs change the third byte, and the other client gives it the value of the first.
func TestStalledWriteBackLosesAdjacentBytesOnlyToAPossibleRetry(t *testing.T) {
	const success, unknown, failure = contents.JobNotFailed, contents.JobOutcomeUnknown, contents.JobFailed
	for name, test := range map[string]struct {
		outcomes       [2]contents.JobOutcome
		isWriteBack    bool
		text, expected string
		expectedCount  int
	}{
		"write-back":          {[2]contents.JobOutcome{success, success}, true, "R 1  R", "Ra1a.R", 2},
		"second run":          {[2]contents.JobOutcome{success, success}, true, "RRR  R", "RRR..R", 4},
		"success, failure":    {[2]contents.JobOutcome{success, failure}, true, "R 1  R", "R.1..R", 4},
		"failure, success":    {[2]contents.JobOutcome{failure, success}, true, "R 1  R", "R.1..R", 4},
		"unknown":             {[2]contents.JobOutcome{unknown, success}, true, "R 1  R", "R.1..R", 4},
		"write":               {[2]contents.JobOutcome{success, success}, false, "R 1  R", "Ra1a.R", 2},
		"write of most bytes": {[2]contents.JobOutcome{success, success}, false, "RRR  R", "RRRa.R", 3},
		"write of former":     {[2]contents.JobOutcome{unknown, failure}, false, "R. . R", "R.2..R", 3},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m, other := f.addMachine(contents.Config{}), f.open(f.observer)
				f.commit(other, "......", 0)
				first := f.openForJob(m, other.Info().Inode, &fakeJob{outcome: test.outcomes[0]})
				second := f.openForJob(m, other.Info().Inode, &fakeJob{outcome: test.outcomes[1]})
				f.dropRequests(m)
				require.NoError(t, first.WriteChanges(f.ctx, []byte("aa1a"), []byte("...."), 0))
				require.NoError(t, second.WriteChanges(f.ctx, []byte("aa2a"), []byte("aa1a"), 0))
				first.CommitChanges(f.ctx, time.Second)
				first.Release()
				second.Release()
				f.replaceBytes(other, test.text, test.isWriteBack)
				f.reconnect(m)
				require.NoError(t, m.CommitAll(f.ctx))
				require.Equal(t, test.expected, f.readCommitted())
				require.ErrorContains(t, m.TakeAllLosses(), fmt.Sprint(test.expectedCount, " bytes were dropped"))
			})
		})
	}
}

// The steps are the end of the job, the other client's change, a refresh, a commit of this client, the write-back, and the drop of stale pages.
func TestWriteBackReplacesOnlyChangesThatPrecedeTheEndOfItsJob(t *testing.T) {
	for _, test := range []struct {
		steps       string
		isWriteBack bool
		outcome     contents.JobOutcome
		expected    string
	}{
		{"change store", false, contents.JobNotFailed, "aaaa"},
		{"change refresh end store", false, contents.JobFailed, "aaaa"},
		{"store end change", false, contents.JobFailed, "RR.a"},
		{"end store change", false, contents.JobFailed, "RR.a"},
		{"end change store", false, contents.JobFailed, "RR.a"},
		{"end change refresh store", false, contents.JobFailed, "RR.a"},
		{"end change commit store", false, contents.JobFailed, "RR.a"},
		{"end change refresh commit store", false, contents.JobFailed, "RR.a"},
		{"end change refresh drop store", false, contents.JobFailed, "aaaa"},
		{"end change refresh restart store", false, contents.JobFailed, "aaaa"},
		{"end truncate refresh store", false, contents.JobFailed, "\x00\x00\x00\x00"},
		{"end change store", true, contents.JobFailed, "RR.."},
		{"end change store", true, contents.JobOutcomeUnknown, "RRaa"},
		{"end change store", true, contents.JobNotFailed, "RRaa"},
	} {
		t.Run(fmt.Sprint(test.steps, test.isWriteBack, test.outcome), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m, other, job := f.addMachine(contents.Config{}), f.open(f.observer), &fakeJob{outcome: test.outcome}
				f.commit(other, "....", 0)
				file := f.openForJob(m, other.Info().Inode, job)
				for step := range strings.FieldsSeq(test.steps) {
					switch step {
					case "end", "restart":
						job.hasEnded.Store(step == "end")
					case "change":
						f.replaceBytes(other, "RR. ", test.isWriteBack)
					case "truncate":
						f.truncate(other, 0)
						f.truncate(other, 4)
					case "refresh":
						require.NoError(t, file.Refresh(f.ctx))
					case "commit":
						f.commit(file, ".", 3)
					case "drop":
						file.ConfirmCheckpoint(file.GetCheckpoint())
					case "store":
						require.NoError(t, file.WriteChanges(f.ctx, []byte("aaaa"), []byte("...."), 0))
					}
				}
				require.NoError(t, m.CommitAll(f.ctx))
				require.Equal(t, test.expected, f.readCommitted())
				require.Equal(t, strings.HasSuffix(test.expected, "a"), m.TakeAllLosses() == nil, "only a byte that nobody has replaced is a loss")
			})
		})
	}
}

// The other client's change may precede the exit.
func TestSuccessfulJobLosesOnlyBytesThatAnotherClientHasChanged(t *testing.T) {
	for expected, change := range map[string]func(*fixture, *contents.File){
		"aa":         func(f *fixture, other *contents.File) { f.truncate(other, 2) },
		"aa\x00\x00": func(f *fixture, other *contents.File) { f.truncate(other, 2); f.truncate(other, 4) },
		"aaaa":       func(f *fixture, other *contents.File) { f.commit(other, "....", 0) }, // As a compaction by 65ef5a25.
		"R.aa":       func(f *fixture, other *contents.File) { f.commit(other, "R.", 0) },
	} {
		t.Run(expected, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m, other, job := f.addMachine(contents.Config{}), f.open(f.observer), &fakeJob{}
				f.commit(other, "....", 0)
				file := f.openForJob(m, other.Info().Inode, job)
				change(f, other)
				job.hasEnded.Store(true)
				require.NoError(t, errors.Join(file.WriteChanges(f.ctx, []byte("aaaa"), []byte("...."), 0), m.CommitAll(f.ctx)))
				require.Equal(t, expected, f.readCommitted())
			})
		})
	}
}

// The write follows the exit, but looks like a compaction by 65ef5a25.
func TestKnownBugLateWriteBackOverwritesAWriteOfFormerValues(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m, other, job := f.addMachine(contents.Config{}), f.open(f.observer), &fakeJob{}
		f.commit(other, "....", 0)
		file := f.openForJob(m, other.Info().Inode, job)
		job.hasEnded.Store(true)
		f.commit(other, "....", 0)
		require.NoError(t, errors.Join(file.WriteChanges(f.ctx, []byte("aaaa"), []byte("...."), 0), m.CommitAll(f.ctx)))
		var violation error
		if text := f.readCommitted(); text != "...." {
			require.Equal(t, "aaaa", text)
			violation = errors.New("the stores of a job have replaced a write that followed its exit")
		}
		knownbug.RequireFailure(t, "ended-job-drops-other-stores", violation)
	})
}

// The write-back may have the stores of both jobs.
func TestEndOfAJobWithoutAStallDoesNotAffectItsNeighbour(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m, other, job := f.addMachine(contents.Config{}), f.open(f.observer), &fakeJob{outcome: contents.JobFailed}
		f.commit(other, "....", 0)
		file, neighbour := f.openForJob(m, other.Info().Inode, job), f.openForJob(m, other.Info().Inode, &fakeJob{})
		job.hasEnded.Store(true)
		f.replaceBytes(other, "R", true)
		require.NoError(t, file.WriteChanges(f.ctx, []byte("aabb"), []byte("...."), 0))
		require.NoError(t, neighbour.Sync(f.ctx))
		require.Equal(t, "aabb", f.readCommitted())
	})
}

// The first commit copies the other client's bytes, in the range of the second.
func TestOwnMergeAddsNoConflictToALaterWriteBack(t *testing.T) {
	for _, isWriteBack := range []bool{false, true} {
		t.Run(fmt.Sprint("write-back ", isWriteBack), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m, other, job := f.addMachine(contents.Config{}), f.open(f.observer), &fakeJob{}
				f.commit(other, ".......", 0)
				file, expected := f.openForJob(m, other.Info().Inode, job), "aRb.bRa"
				job.hasEnded.Store(true)
				if f.replaceBytes(other, " R . R ", isWriteBack); isWriteBack {
					expected = "aRbbbRa"
				} else {
					job.outcome = contents.JobFailed // Otherwise a write of only former values counts as a compaction.
				}
				require.NoError(t, errors.Join(file.WriteChanges(f.ctx, []byte("a.....a"), []byte("......."), 0), m.CommitAll(f.ctx)))
				require.NoError(t, errors.Join(file.WriteChanges(f.ctx, []byte("abbbbba"), []byte("a.....a"), 0), m.CommitAll(f.ctx)))
				require.Equal(t, expected, f.readCommitted())
			})
		})
	}
}

func TestWriteThatIsAbandonedInAStorageOutageFollowsAnEarlierWrite(t *testing.T) {
	for _, hasRetry := range []bool{false, true} {
		t.Run(fmt.Sprint("retry ", hasRetry), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				file, other := f.open(f.addMachine(contents.Config{})), f.open(f.observer)
				f.commit(file, "first", 0)
				f.commit(other, "other", 0)
				resume, expected := f.blockStep(object.StepCreate), "later"
				f.write(file, expected, 0)
				require.ErrorIs(t, file.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
				if hasRetry {
					expected = "retry"
					f.commit(other, expected, 0)
				}
				resume()
				require.Equal(t, hasRetry, file.Sync(f.ctx) != nil)
				require.Equal(t, expected, f.readCommitted())
			})
		})
	}
}

// The other client's write precedes the abandoned one, so it cannot be that of a retry.
func TestKnownBugAbandonedWriteIsDroppedForAnEarlierWrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		f.commit(file, "first", 0)
		f.commit(f.open(f.observer), "other", 0)
		f.dropRequests(m)
		f.write(file, "later", 0)
		require.ErrorIs(t, file.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
		f.reconnect(m)
		knownbug.RequireFailure(t, "abandoned-write-dropped-in-doubt", file.Sync(f.ctx))
	})
}
