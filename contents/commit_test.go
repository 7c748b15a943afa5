package contents_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
)

func TestSmallFileCostsTwoRequestsAndIsCommittedAfterTheDelay(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		require.NoError(t, m.WriteFile(f.ctx, "/other", nil, 0o644))
		require.EqualValues(t, 2, m.countRequests(func() {
			file, err := m.OpenFile(f.ctx, filePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
			require.NoError(t, err)
			for offset := range int64(100) {
				f.write(file, "x", offset)
			}
			time.Sleep(contents.DefaultCommitDelay - time.Second)
			require.Empty(t, f.readCommitted())
			time.Sleep(2 * time.Second)
			require.Equal(t, strings.Repeat("x", 100), f.readCommitted())
			require.NoError(t, file.Close(f.ctx))
		}))
	})
}

func TestCallsThatCommit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{CommitDelay: time.Hour})
		file, modifyTime := f.open(m), time.Unix(1000, 0)
		for name, call := range map[string]func() error{
			"Stat":      func() error { return getError(file.Stat(f.ctx)) },
			"Flush":     func() error { return file.Flush(f.ctx) },
			"BeginLock": func() error { return file.BeginLock(f.ctx, false) },
			"SeekHole":  func() error { return getError(file.SeekHole(f.ctx, 0)) },
			"Commit":    func() error { return m.Commit(f.ctx, file.Info().Inode) },
			"CommitAll": func() error { return m.CommitAll(f.ctx) },
		} {
			f.truncate(file, 0)
			f.write(file, name, 0)
			require.True(t, m.HasBufferedWrites(file.Info().Inode))
			require.NoError(t, call())
			require.Equal(t, name, f.readCommitted())
		}

		synchronous, err := m.OpenFile(f.ctx, filePath, os.O_WRONLY|os.O_SYNC|os.O_TRUNC, 0)
		require.NoError(t, err)
		f.write(synchronous, "sync", 0)
		require.Equal(t, "sync", f.readCommitted())

		f.write(file, "copy", 0)
		require.NoError(t, getError(file.SetAttr(f.ctx, client.AttributeChange{Fields: client.FieldModifyTime, ModifyTime: modifyTime})))
		require.NoError(t, file.Close(f.ctx))
		require.True(t, modifyTime.Equal(f.open(f.observer).Info().ModTime()))
		require.Equal(t, "copy", f.readCommitted())
	})
}

func TestTimesShareTheCommitOfWritesUnlessTheyAreRefused(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m, change := f.addMachine(contents.Config{}), client.AttributeChange{Fields: client.FieldModifyTime, ModifyTime: time.Unix(1000, 0)}
		for text, uid := range map[string]uint32{"owner": 0, "other": 1000} {
			file := f.open(m).WithCredentials(client.Credentials{UID: uid})
			f.write(file, text, 0)
			requestCount := m.countRequests(func() {
				_, isApplied, err := file.CommitWithTimes(f.ctx, change)
				require.NoError(t, err)
				require.Equal(t, uid == 0, isApplied)
			})
			require.Equal(t, uid == 0, requestCount == 1)
			require.NoError(t, file.Close(f.ctx))
			require.Equal(t, text, f.readCommitted())
			require.Equal(t, uid == 0, change.ModifyTime.Equal(f.open(f.observer).Info().ModTime()))
		}
	})
}

func TestFailedCommitIsReportedOnceToEveryWriter(t *testing.T) {
	for cause, expected := range map[error]syscall.Errno{syscall.ENOSPC: syscall.ENOSPC, object.ErrRefused: syscall.EIO} {
		t.Run(cause.Error(), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m := f.addMachine(contents.Config{})
				first, second := f.open(m), f.open(m)
				f.commit(first, "kept", 0)
				f.store.SetFault(func(object.Step, string) error { return cause })
				f.write(first, "lost", 2)
				time.Sleep(2 * contents.DefaultCommitDelay)
				require.ErrorIs(t, m.Statistics().StorageError, cause)
				f.store.SetFault(nil)
				later := f.open(m)
				require.Equal(t, "kept", f.read(first, 0, 10))
				require.ErrorIs(t, first.WriteAt(f.ctx, []byte("x"), 9), expected)
				require.ErrorIs(t, first.Sync(f.ctx), expected)
				require.ErrorIs(t, second.Close(f.ctx), expected)
				require.NoError(t, errors.Join(first.Close(f.ctx), later.Close(f.ctx), m.Statistics().StorageError))
				require.Equal(t, "kept", f.readCommitted())
			})
		})
	}
}

func TestFailedCommitDoesNotRefuseLaterPages(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		mapped, appender := f.open(m), f.open(m)
		f.commit(mapped, "page", 0)
		f.store.SetFault(func(object.Step, string) error { return syscall.ENOSPC })
		require.NoError(t, appender.Append(f.ctx, []byte("lost")))
		require.ErrorIs(t, appender.Close(f.ctx), syscall.ENOSPC)
		f.store.SetFault(nil)
		require.NoError(t, mapped.WriteChanges(f.ctx, []byte("pale"), []byte("page"), 0))
		require.ErrorIs(t, mapped.WriteAt(f.ctx, []byte("x"), 0), syscall.ENOSPC)
		require.ErrorIs(t, mapped.Sync(f.ctx), syscall.ENOSPC)
		require.Equal(t, "pale", f.readCommitted())
	})
}

func TestPowerLossAtEachStepOfAnUploadLosesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		file := f.open(f.addMachine(contents.Config{}))
		for _, step := range []object.Step{object.StepCreate, object.StepSync, object.StepReply} {
			before, resume := f.readCommitted(), f.blockStep(step)
			f.write(file, string(step), int64(len(before)))
			result := f.startSync(file)
			f.store.LosePower()
			require.Equal(t, before, f.readCommitted())
			resume()
			require.NoError(t, <-result)
			f.store.LosePower()
			require.Equal(t, before+string(step), f.readCommitted())
		}
	})
}

func TestSweepBesideAPausedWriterLosesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		file := f.open(f.addMachine(contents.Config{}))
		f.commit(file, "first", 0)
		for _, step := range []object.Step{object.StepCreate, object.StepSync, object.StepReply} {
			before, resume := f.readCommitted(), f.blockStep(step)
			f.write(file, string(step), int64(len(before)))
			result := f.startSync(file)
			require.NoError(t, f.sweep())
			require.NoError(t, file.Refresh(f.ctx), "the writer learns the new epoch, which must not cover its object")
			resume()
			require.NoError(t, <-result)
			require.Equal(t, before+string(step), f.readCommitted())
		}
	})
}

func TestAppendAppliesOnceAfterAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		losesRequest, hasOtherWriter bool
		outage                       time.Duration
		expected                     string
	}{
		"lost reply":                           {outage: 20 * time.Second, hasOtherWriter: true, expected: "a,b,c,"},
		"lost request":                         {outage: 20 * time.Second, losesRequest: true, hasOtherWriter: true, expected: "a,c,b,"},
		"expired session, applied":             {outage: sessionLifetime, hasOtherWriter: true, expected: "a,b,c,"},
		"expired session, same version":        {outage: sessionLifetime, losesRequest: true, expected: "a,b,"},
		"expired session, and another version": {outage: sessionLifetime, losesRequest: true, hasOtherWriter: true, expected: "a,c,b,"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m := f.addMachine(contents.Config{})
				file, other := f.open(m), f.open(f.observer)
				f.commit(file, "a,", 0)
				if test.losesRequest {
					f.dropRequests(m)
				} else {
					f.dropReplies(m)
				}
				require.NoError(t, file.Append(f.ctx, []byte("b,")))
				result := f.startSync(file)
				if test.hasOtherWriter {
					require.NoError(t, errors.Join(other.Append(f.ctx, []byte("c,")), other.Sync(f.ctx)))
				}
				require.NoError(t, f.observer.WriteFile(f.ctx, "/raises the watermark", nil, 0o644))
				time.Sleep(test.outage)
				f.reconnect(m)
				require.NoError(t, <-result)
				require.Equal(t, test.expected, f.readCommitted())
				require.Equal(t, test.expected, f.read(file, 0, 100))
			})
		})
	}
}

func TestLateWritesNeverReplaceThoseOfARetry(t *testing.T) {
	for name, test := range map[string]struct {
		retry         func(f *fixture, file *contents.File)
		expected      string
		expectedError error
	}{
		"no retry": {retry: func(*fixture, *contents.File) {}, expected: "AA..BB..CCCCDD"},
		"shorter retry": {retry: func(f *fixture, file *contents.File) {
			f.truncate(file, 0)
			f.commit(file, "new", 0)
		}, expected: "new", expectedError: syscall.EIO},
		"punched hole": {retry: func(f *fixture, file *contents.File) {
			require.NoError(f.t, file.PunchHole(f.ctx, 2, 1))
		}, expected: "..\x00.......", expectedError: syscall.EIO},
		"retry in place": {retry: func(f *fixture, file *contents.File) { f.commit(file, "n", 5) }, expected: "AA...n....", expectedError: syscall.EIO},
	} {
		for _, isInTransit := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, f *fixture) {
					m := f.addMachine(contents.Config{})
					file := f.open(m)
					f.commit(file, "..........", 0)
					f.write(file, "AA", 0)
					f.write(file, "BB", 4)
					f.write(file, "CCCC", 8)
					resume := func() { f.reconnect(m) }
					if isInTransit {
						f.dropRequests(m)
					} else {
						resume = f.blockStep(object.StepCreate)
					}
					time.Sleep(contents.DefaultCommitDelay + time.Second)
					require.NoError(t, file.Append(f.ctx, []byte("DD")))
					require.ErrorIs(t, file.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
					test.retry(f, f.open(f.observer))
					resume()
					require.ErrorIs(t, file.Sync(f.ctx), test.expectedError)
					require.Equal(t, test.expected, f.readCommitted())
					require.Equal(t, test.expected, f.read(file, 0, 100))
				})
			})
		}
	}
}

func TestLateWriteToAFileThatWasNotReadSurvivesOtherWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m, other := f.addMachine(contents.Config{}), f.open(f.observer)
		f.commit(other, "......", 0)
		file := f.open(m)
		f.dropRequests(m)
		f.write(file, "A", 0)
		require.ErrorIs(t, file.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
		f.commit(other, "B", 5)
		f.reconnect(m)
		require.NoError(t, file.Sync(f.ctx))
		require.Equal(t, "A....B", f.readCommitted())
	})
}

func TestRetryOnTheSameMachineDoesNotGetTheErrorOfLateWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		killed, resume := f.open(m), f.blockStep(object.StepCreate)
		f.write(killed, "first run", 0)
		require.Error(t, killed.Close(f.withTimeout(time.Second)))
		f.commit(f.open(f.observer), "x", 0)
		retry := f.open(m)
		f.write(retry, "retry", 0)
		resume()
		require.NoError(t, retry.Close(f.ctx))
		require.Equal(t, "retry", f.readCommitted())
	})
}

func TestTruncationThatGaveUpDoesNotFollowLaterWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		f.commit(file, "former", 0)
		f.dropRequests(m)
		_, err := file.SetAttr(f.withTimeout(time.Second), client.AttributeChange{Fields: client.FieldSize})
		require.ErrorIs(t, err, client.ErrUnknownOutcome)
		_, err = file.SetAttr(f.withTimeout(time.Second), client.AttributeChange{Fields: client.FieldSize})
		require.ErrorIs(t, err, client.ErrUnavailable)
		f.commit(f.open(f.observer), "F", 0)
		f.write(file, "R", 5)
		f.reconnect(m)
		require.NoError(t, file.Sync(f.ctx))
		require.Equal(t, "FormeR", f.readCommitted())
	})
}

func TestChangeOfACrashedLockHolderDoesNotApplyUnderTheNextLock(t *testing.T) {
	for name, change := range map[string]func(ctx context.Context, file *contents.File) error{
		"write": func(ctx context.Context, file *contents.File) error {
			return errors.Join(file.WriteAt(ctx, []byte("crash"), 0), file.Sync(ctx))
		},
		"truncation": func(ctx context.Context, file *contents.File) error {
			return getError(file.SetAttr(ctx, client.AttributeChange{Fields: client.FieldSize}))
		},
		"hole": func(ctx context.Context, file *contents.File) error { return file.PunchHole(ctx, 0, 2) },
	} {
		for _, isFenced := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, f *fixture) {
					m := f.addMachine(contents.Config{})
					crashed, next := f.open(m), f.open(f.observer)
					require.NoError(t, crashed.BeginLock(f.ctx, false))
					f.commit(crashed, "table", 0)
					f.delayRequests(m, 2*time.Second)
					go change(f.ctx, crashed) //nolint:errcheck // The machine crashes.
					time.Sleep(100 * time.Millisecond)
					f.Network.Pause(m.host)
					require.NoError(t, next.BeginLock(f.ctx, isFenced))
					require.Equal(t, "table", f.read(next, 0, 10))
					time.Sleep(3 * time.Second)
					require.Equal(t, isFenced, f.readCommitted() == "table")
				})
			})
		}
	}
}

func TestLiveLockHoldersOfDifferentRangesBothCommit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		first, second := f.open(f.addMachine(contents.Config{})), f.open(f.addMachine(contents.Config{}))
		require.NoError(t, errors.Join(first.BeginLock(f.ctx, false), second.BeginLock(f.ctx, false)))
		f.commit(first, "ab", 0)
		f.commit(second, "cde", 2)
		f.truncate(first, 4)
		require.Equal(t, "abcd", f.readCommitted())
	})
}

func TestWriteAtTheEndReplacesNoBytesOfAnotherClient(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		file, other := f.open(f.addMachine(contents.Config{})), f.open(f.observer)
		f.commit(file, "bdcce", 0)
		f.commit(other, "\x00", 5)
		require.ErrorIs(t, file.TryWriteAt(f.ctx, []byte("g"), 5), syscall.EUCLEAN)
		require.NoError(t, file.Refresh(f.ctx)) // A refresh between the caller's check and its write must not hide the change.
		require.ErrorIs(t, file.TryWriteAt(f.ctx, []byte("g"), 5), syscall.EUCLEAN)
		require.NoError(t, file.TryWriteAt(f.ctx, []byte("g"), file.Info().Size()))
		f.commit(other, "j", 9)
		require.ErrorIs(t, file.TryWriteAt(f.ctx, []byte("hik"), 7), syscall.EUCLEAN)
		require.NoError(t, errors.Join(file.TryWriteAt(f.ctx, []byte("hi"), 7), file.Close(f.ctx)))
		require.Equal(t, "bdcce\x00ghij", f.readCommitted())
	})
}

func TestWriteAtTheEndFindsAHoleThatCompactionsHaveFilled(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		file, other := f.open(f.addMachine(contents.Config{})), f.open(f.observer)
		for index := range int64(200) {
			f.commit(other, "\x00", 2*index)
			time.Sleep(time.Second)
		}
		require.Greater(t, f.listExtents(other.Info().Inode)[0].Length, uint64(2))
		require.NoError(t, file.Refresh(f.ctx))
		require.ErrorIs(t, file.TryWriteAt(f.ctx, []byte("a"), 2), syscall.EUCLEAN)
		require.NoError(t, file.TryWriteAt(f.ctx, []byte("a"), 1))
		require.Equal(t, "\x00a\x00", f.readCommitted()[:3])
	})
}

func TestWritesBlockAtTheBoundAndUploadInParallel(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const bound, length = 32 << 20, 1 << 20
		m := f.addMachine(contents.Config{MaxBufferedBytes: bound})
		file, text, resumed := f.open(m), generateText(1, length), make(chan struct{})
		var uploadCount atomic.Int32
		f.store.SetFault(func(step object.Step, _ string) error {
			if step == object.StepCreate {
				uploadCount.Add(1)
				<-resumed
			}
			return nil
		})
		offset := int64(0)
		for ; offset < 2*bound && file.WriteAt(f.withTimeout(time.Second), []byte(text), offset) == nil; offset += length {
		}
		close(resumed)
		require.EqualValues(t, bound-length, offset)
		require.GreaterOrEqual(t, uploadCount.Load(), int32(4))
		f.commit(file, text, offset)
		require.True(t, strings.Repeat(text, bound/length) == f.readCommitted())
	})
}

func TestAppendLargerThanTheBufferIsNotSplit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{MaxBufferedBytes: 16 << 20})
		file, other, text := f.open(m), f.open(f.observer), generateText(1, 20<<20)
		require.NoError(t, errors.Join(file.Append(f.ctx, []byte("a")), file.AppendPart(f.ctx, []byte(text))))
		require.NoError(t, errors.Join(file.Sync(f.ctx), other.Append(f.ctx, []byte("b")), other.Sync(f.ctx)))
		time.Sleep(time.Minute)
		require.Equal(t, "ab", f.read(file, 0, 10))
		require.NoError(t, f.observer.metadata.ControlContents(f.ctx, file.Info().Inode, client.ContentsControl{ReplaceUploadEpoch: true}))
		require.NoError(t, errors.Join(file.Append(f.ctx, []byte("c")), file.Close(f.ctx)))
		require.True(t, "ab"+text+"c" == f.readCommitted())
		require.Equal(t, len(f.listExtents(file.Info().Inode)), f.store.Len(), "objects of the former epoch remain")
	})
}

func TestWriteBackSurvivesAnOutageAndTheDeletionOfItsBase(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file, other := f.open(m), f.open(f.observer)
		f.commit(file, "......", 0)
		f.dropRequests(m)
		require.NoError(t, file.WriteChanges(f.ctx, []byte("a.a.a.past"), []byte("......\x00\x00\x00\x00"), 0))
		require.Equal(t, "a.a.a.", f.read(file, 0, 6))
		f.commit(other, ".b.b.b", 0)
		require.NoError(t, f.sweep())
		time.Sleep(30 * time.Second)
		f.reconnect(m)
		require.NoError(t, file.Sync(f.ctx))
		require.Equal(t, "ababab", f.readCommitted())
	})
}

func TestLateWriteBackIsMergedUnlessItsBytesWereWritten(t *testing.T) {
	for name, test := range map[string]struct {
		written, expected string
		isWriteBack       bool
		expectedError     error
	}{
		"interleaved write-back":    {written: ".b.b.b", isWriteBack: true, expected: "ababAb"},
		"write-back of one byte":    {written: ".bb...", isWriteBack: true, expected: ".bb...", expectedError: syscall.EIO},
		"write of the former bytes": {written: ".b.b.b", expected: ".b.b.b", expectedError: syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m, otherMachine := f.addMachine(contents.Config{}), f.addMachine(contents.Config{})
				file := f.open(m)
				f.commit(file, "......", 0)
				other := f.open(otherMachine)
				f.dropRequests(m)
				require.NoError(t, file.WriteChanges(f.ctx, []byte("a.a.a."), []byte("......"), 0))
				require.NoError(t, file.WriteChanges(f.ctx, []byte("a.a.A."), []byte("a.a.a."), 0))
				require.ErrorIs(t, file.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
				if test.isWriteBack {
					f.dropRequests(otherMachine)
					require.NoError(t, other.WriteChanges(f.ctx, []byte(test.written), []byte("......"), 0))
					require.ErrorIs(t, other.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
					f.reconnect(otherMachine)
				} else {
					f.write(other, test.written, 0)
				}
				require.NoError(t, other.Sync(f.ctx))
				f.reconnect(m)
				require.ErrorIs(t, file.Sync(f.ctx), test.expectedError)
				require.Equal(t, test.expected, f.readCommitted())
			})
		})
	}
}

func TestCloseOfTheFileSystemCommitsOrFails(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m, isolated := f.addMachine(contents.Config{}), f.addMachine(contents.Config{})
		file := f.open(m)
		f.write(file, "kept", 0)
		f.write(f.open(isolated), "lost", 4)
		f.dropRequests(isolated)
		require.NoError(t, m.Close(f.ctx))
		require.ErrorIs(t, isolated.Close(f.withTimeout(time.Minute)), context.DeadlineExceeded)
		require.Equal(t, "kept", f.readCommitted())
		require.ErrorIs(t, file.WriteAt(f.ctx, []byte("x"), 0), os.ErrClosed)
	})
}
