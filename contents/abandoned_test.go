package contents_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// jobChanges has each kind of change. It returns once that is committed, or ctx has ended.
var jobChanges = map[string]func(ctx context.Context, file *contents.File) error{
	"write": func(ctx context.Context, file *contents.File) error {
		return errors.Join(file.WriteAt(ctx, []byte("killed"), 0), file.Flush(ctx))
	},
	"append": func(ctx context.Context, file *contents.File) error {
		return errors.Join(file.Append(ctx, []byte("killed")), file.Flush(ctx))
	},
	"write-back": func(ctx context.Context, file *contents.File) error {
		err := file.WriteChanges(ctx, []byte("killed"), nil, 0)
		file.CommitChanges(ctx, time.Hour)
		file.Release()
		return errors.Join(err, ctx.Err())
	},
	"truncation": func(ctx context.Context, file *contents.File) error {
		return getError(file.SetAttr(ctx, client.AttributeChange{Fields: client.FieldSize, Size: 1}))
	},
	"allocation": func(ctx context.Context, file *contents.File) error {
		return getError(file.SetAttr(ctx, client.AttributeChange{Fields: client.FieldSize | client.FieldGrowOnly, Size: 100}))
	},
	"hole": func(ctx context.Context, file *contents.File) error { return file.PunchHole(ctx, 0, 2) },
}

// The first attempt is in transit when the job gives up, and arrives after the retry, ahead of its cancellation.
func TestChangeInTransitDoesNotUndoTheRetry(t *testing.T) {
	for name, change := range jobChanges {
		for _, retryTruncates := range []bool{false, true} {
			for _, isContended := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, retry truncates %v, contended %v", name, retryTruncates, isContended), func(t *testing.T) {
					runWithCluster(t, func(t *testing.T, f *fixture) {
						m := f.addMachine(contents.Config{})
						killed, retry := f.open(m), f.open(f.observer)
						if isContended {
							f.commit(retry, "f", 0)
						}
						f.commit(killed, "former", 0)
						f.delayRequests(m, time.Second)
						require.ErrorIs(t, change(f.withTimeout(10*time.Millisecond), killed), context.DeadlineExceeded)
						expected := "output"
						if retryTruncates {
							f.truncate(retry, 0)
						} else if name == "append" {
							expected += "killed" // It replaces nothing.
						}
						f.commit(retry, "output", 0)
						time.Sleep(10 * time.Second)
						require.Equal(t, expected, f.readCommitted())
						require.Zero(t, m.Statistics().BufferedBytes)
					})
				})
			}
		}
	}
}

func TestAbandonedWriteThatIsPlannedAgainDoesNotUndoTheRetry(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file, retry := f.open(m), f.open(f.observer)
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(m.host, server.Name, 30*time.Millisecond, 30*time.Millisecond)
		}
		for delay := time.Duration(0); delay < 150*time.Millisecond; delay += 10 * time.Millisecond {
			f.truncate(file, 0)
			resume := f.blockStep(object.StepCreate)
			f.write(file, "killed", 0)
			require.ErrorIs(t, file.Flush(f.withTimeout(time.Millisecond)), context.DeadlineExceeded)
			f.commit(retry, ".", 6)
			resume()
			time.Sleep(delay)
			f.commit(retry, "output", 0)
			_ = file.Sync(f.ctx) // It fails unless the write has preceded that of the retry.
			require.Equal(t, "output.", f.readCommitted(), delay)
		}
	})
}

// A write-back has no close that could give up, so nothing but its Release abandons it.
func TestWriteBackFollowsEarlierChangesThatItsViewLacks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		file, other := f.open(f.addMachine(contents.Config{})), f.open(f.observer)
		f.commit(file, "former", 0)
		f.truncate(other, 10)
		f.commit(other, "second", 0)
		require.NoError(t, jobChanges["write-back"](f.ctx, file))
		require.Equal(t, "killed\x00\x00\x00\x00", f.readCommitted())
	})
}

func TestConcurrentWriteBacksShareCommits(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const count = 100
		m := f.addMachine(contents.Config{CommitDelay: time.Hour})
		file := f.open(m)
		f.truncate(file, count)
		resume := f.blockStep(object.StepCreate)
		var group sync.WaitGroup
		for offset := range int64(count) {
			group.Go(func() {
				assert.NoError(t, file.WriteChanges(f.ctx, []byte("x"), nil, offset))
				file.CommitChanges(f.ctx, time.Hour)
			})
			time.Sleep(time.Millisecond)
		}
		resume()
		group.Wait()
		require.Equal(t, strings.Repeat("x", count), f.readCommitted())
		require.EqualValues(t, 3, m.Statistics().CommitCount)
	})
}

func TestWriteBackThatWaitsForOtherClientsIsNotAbandoned(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const stallTimeout = 3 * time.Second
		file := f.open(f.addMachine(contents.Config{}))
		f.commit(file, "..", 0)
		turn := client.ExtentChange{Kind: client.ExtentWrite, Attributes: client.AttributeChange{Turn: 2 * stallTimeout}}
		require.NoError(t, getError(f.observer.metadata.ChangeExtents(f.ctx, file.Info().Inode, turn)))
		require.NoError(t, file.WriteChanges(f.ctx, []byte("aa"), []byte(".."), 0))
		file.CommitChanges(f.ctx, stallTimeout)
		require.Equal(t, "aa", f.readCommitted(), "CommitChanges has returned before the commit")
	})
}

func TestStalledWriteBackEndsItsWait(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		file := f.open(f.addMachine(contents.Config{}))
		f.commit(file, "..", 0)
		defer f.blockStep(object.StepCreate)()
		require.NoError(t, file.WriteChanges(f.ctx, []byte("aa"), nil, 0))
		startedAt := time.Now()
		file.CommitChanges(f.ctx, time.Second)
		require.Equal(t, time.Second, time.Since(startedAt))
	})
}

func TestAbandonedWritesDoNotAffectOtherWritersOfTheirBatch(t *testing.T) {
	for name, test := range map[string]struct {
		write    func(ctx context.Context, file *contents.File, text string, offset int64) error
		expected string
	}{
		"appends": {func(ctx context.Context, file *contents.File, text string, _ int64) error {
			return file.Append(ctx, []byte(text))
		}, "retry.aacc"},
		"writes": {func(ctx context.Context, file *contents.File, text string, offset int64) error {
			return file.WriteAt(ctx, []byte(text), offset)
		}, "aatrcc"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m := f.addMachine(contents.Config{})
				daemon, killed := f.open(m), f.open(m)
				f.dropRequests(m)
				require.NoError(t, errors.Join(test.write(f.ctx, daemon, "aa", 0), test.write(f.ctx, killed, "KK", 2), test.write(f.ctx, daemon, "cc", 4)))
				require.ErrorIs(t, killed.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
				require.NoError(t, f.observer.WriteFile(f.ctx, filePath, []byte("retry."), 0))
				f.reconnect(m)
				require.NoError(t, daemon.Sync(f.ctx))
				require.NoError(t, m.TakeAllLosses())
				require.ErrorContains(t, killed.Sync(f.ctx), "2 bytes were dropped")
				require.Equal(t, test.expected, f.readCommitted())
				require.Equal(t, test.expected, f.read(daemon, 0, 100))
				require.EqualValues(t, 1, m.Statistics().FailedCommitCount)
			})
		})
	}
}

func TestAbandonedExtensionsSurviveChangesElsewhere(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file, other := f.open(m), f.open(f.observer)
		f.commit(file, "..", 0)
		f.dropRequests(m)
		f.write(file, "AA", 4)
		require.NoError(t, file.Append(f.ctx, []byte("BB")))
		require.ErrorIs(t, file.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
		require.NoError(t, errors.Join(other.Append(f.ctx, []byte("oo")), other.Sync(f.ctx)))
		f.reconnect(m)
		require.NoError(t, file.Sync(f.ctx))
		require.Equal(t, "..ooAABB", f.readCommitted())
	})
}

func TestAbandonedAppendThatHasSpilledIsDroppedAsAWhole(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		f.dropRequests(m)
		require.NoError(t, file.Append(f.ctx, []byte(generateText(1, 9<<20))))
		require.ErrorIs(t, file.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
		require.NoError(t, f.observer.WriteFile(f.ctx, filePath, []byte("retry"), 0))
		f.reconnect(m)
		require.ErrorContains(t, file.Sync(f.ctx), fmt.Sprint(9<<20, " bytes were dropped"))
		require.Equal(t, "retry", f.readCommitted())
	})
}

func TestBusyFileDoesNotStarveADistantClient(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		distant, near := f.open(m), f.open(f.observer)
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(m.host, server.Name, 200*time.Millisecond, 200*time.Millisecond)
		}
		ctx, cancel := context.WithCancel(f.ctx)
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				assert.NoError(t, errors.Join(jobChanges["truncation"](f.ctx, near), jobChanges["write"](f.ctx, near)))
			}
		})
		for _, name := range []string{"write", "append", "truncation", "allocation", "hole"} {
			require.NoError(t, jobChanges[name](f.withTimeout(5*time.Second), distant), name)
		}
	})
}

func TestBusyFileDoesNotStarveAWriteAtTheEnd(t *testing.T) {
	for name, timeout := range map[string]time.Duration{"write": 500 * time.Millisecond, "truncation": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m := f.addMachine(contents.Config{})
				distant, near := f.open(m), f.open(f.observer)
				f.commit(distant, "header", 0)
				for _, server := range f.Servers() {
					f.Network.SetLinkDelay(m.host, server.Name, 200*time.Millisecond, 200*time.Millisecond)
				}
				ctx, cancel := context.WithCancel(f.ctx)
				var group sync.WaitGroup
				defer group.Wait()
				defer cancel()
				group.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
						assert.NoError(t, errors.Join(jobChanges[name](f.ctx, near), jobChanges["write"](f.ctx, near)))
					}
				})
				require.NoError(t, distant.TryWriteAt(f.withTimeout(timeout), []byte("end"), int64(len("header"))))
			})
		})
	}
}

func TestChangesThatDoNotConflictDoNotRefuseEachOther(t *testing.T) {
	for _, name := range []string{"write", "append"} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m := f.addMachine(contents.Config{})
				file, other := f.open(m), f.open(f.observer)
				f.commit(file, "former bytes", 2)
				f.commit(other, "other", 6)
				// The commit must take one round trip. A count of requests could include the read of the compactor that follows it.
				for _, server := range f.Servers() {
					f.Network.SetLinkDelay(m.host, server.Name, 50*time.Millisecond, 50*time.Millisecond)
				}
				require.NoError(t, jobChanges[name](f.withTimeout(150*time.Millisecond), file))
			})
		})
	}
}

func TestTurnOfAClientThatHasEndedExpires(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		file := f.open(f.addMachine(contents.Config{}))
		change := client.ExtentChange{Kind: client.ExtentWrite, Attributes: client.AttributeChange{Turn: time.Second}}
		require.NoError(t, getError(f.observer.metadata.ChangeExtents(f.ctx, file.Info().Inode, change)))
		startedAt := time.Now()
		require.NoError(t, jobChanges["append"](f.withTimeout(2*time.Second), file))
		require.GreaterOrEqual(t, time.Since(startedAt), time.Second)
	})
}

// All continue until each has committed twice.
func TestEachOfManyWritersOfOneRangeCommits(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const writerCount = 16
		var group sync.WaitGroup
		var finishedCount atomic.Int32
		defer group.Wait()
		ctx := f.withTimeout(time.Minute)
		for index := range writerCount {
			m := f.addMachine(contents.Config{})
			file, delay := f.open(m), time.Millisecond<<max(index-9, 1)
			for _, server := range f.Servers() {
				f.Network.SetLinkDelay(m.host, server.Name, delay, delay)
			}
			group.Go(func() {
				for count := 1; finishedCount.Load() < writerCount && assert.NoError(t, jobChanges["write"](ctx, file), delay); count++ {
					if time.Sleep(5 * time.Millisecond); count == 2 {
						finishedCount.Add(1)
					}
				}
			})
		}
	})
}

func TestChangeUnderALostLockIsNotCommitted(t *testing.T) {
	for name, change := range jobChanges {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m := f.addMachine(contents.Config{})
				holder, writer, next := f.open(m), f.open(m), f.open(f.observer)
				f.commit(holder, "former", 0)
				require.NoError(t, holder.BeginLock(f.ctx, false))
				// The lock is lost between the second verification and its attempt.
				results := []error{client.ErrUnavailable, nil, syscall.EIO}
				holder.SetLockVerifier(func(context.Context) (err error) {
					if err, results = results[0], results[1:]; err == nil {
						assert.NoError(t, next.BeginLock(f.ctx, true))
					}
					return err
				})
				require.ErrorIs(t, errors.Join(change(f.ctx, writer), holder.Sync(f.ctx)), syscall.EIO)
				require.Equal(t, "former", f.readCommitted())
			})
		})
	}
}

func TestLossStaysUntilASyncReportsIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		loseWrite := func(commit func(*contents.File, context.Context) error) (number uint64) {
			file := f.open(m)
			defer file.Release()
			f.store.SetFault(func(object.Step, string) error { return syscall.ENOSPC })
			defer f.store.SetFault(nil)
			f.write(file, "lost", 0)
			require.ErrorIs(t, commit(file, f.ctx), syscall.ENOSPC)
			return file.Info().Inode
		}
		number := loseWrite((*contents.File).Close)
		require.ErrorIs(t, m.TakeAllLosses(), syscall.ENOSPC)
		require.NoError(t, m.TakeAllLosses())
		require.ErrorIs(t, m.TakeLoss(number), syscall.ENOSPC)
		require.NoError(t, m.TakeLoss(number))

		loseWrite((*contents.File).Sync)
		require.NoError(t, errors.Join(m.TakeAllLosses(), m.TakeLoss(number)))

		loseWrite((*contents.File).Close)
		require.NoError(t, getError(m.OpenFile(f.ctx, filePath, os.O_WRONLY|os.O_TRUNC, 0)))
		require.NoError(t, errors.Join(m.TakeAllLosses(), m.TakeLoss(number)))
	})
}

func TestAbandonedWriteBackThatATruncationRemovesIsReported(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		f.commit(file, "old", 0)
		f.dropRequests(m)
		require.NoError(t, file.WriteChanges(f.ctx, []byte("olD"), []byte("old"), 0))
		require.ErrorIs(t, file.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
		f.truncate(f.open(f.observer), 2)
		f.reconnect(m)
		require.ErrorIs(t, file.Sync(f.ctx), syscall.EIO)
	})
}

// Each job of a tiled image sets its size first.
func TestAbandonedWriteBackSurvivesATruncationThatRemovesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m, other := f.addMachine(contents.Config{}), f.open(f.observer)
		for size, expected := range map[uint64]string{7: "killed\x00", 8: "killed\x00\x00", 2: "\x00\x00"} {
			file := f.open(m)
			f.truncate(file, 0)
			f.truncate(file, 7)
			resume := f.blockStep(object.StepCreate)
			require.ErrorIs(t, jobChanges["write-back"](f.withTimeout(time.Second), file), context.DeadlineExceeded)
			f.truncate(other, size)
			resume()
			require.NoError(t, m.CommitAll(f.ctx))
			require.Equal(t, expected, f.readCommitted())
			require.Equal(t, size < 7, m.TakeAllLosses() != nil)
		}
	})
}

func TestOwnMergeHidesNoConflictFromAnAbandonedWrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		f.commit(file, "...", 0)
		f.dropRequests(m)
		require.NoError(t, file.WriteChanges(f.ctx, []byte("a.a"), []byte("..."), 0))
		f.write(file, "K", 1)
		require.ErrorIs(t, file.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
		f.commit(f.open(f.observer), "R", 1)
		f.reconnect(m)
		require.ErrorIs(t, file.Sync(f.ctx), syscall.EIO)
		require.Equal(t, "aRa", f.readCommitted())
	})
}

func TestOwnCompactionHidesNoConflictFromAnAbandonedWrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file, resumeCompaction := f.open(m), f.blockStep(object.StepRead)
		for offset := range int64(8) {
			f.commit(file, ".", offset)
		}
		time.Sleep(time.Second)
		resumeUpload := f.blockStep(object.StepCreate)
		f.write(file, "K", 0)
		require.ErrorIs(t, file.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
		f.commit(f.open(f.observer), "R", 0)
		resumeCompaction()
		time.Sleep(time.Second)
		require.NotZero(t, m.Statistics().CompactionCount)
		resumeUpload()
		require.ErrorIs(t, file.Sync(f.ctx), syscall.EIO)
		require.Equal(t, "R.......", f.readCommitted())
	})
}

// The other client appends until the first bytes have passed through two compactions. Its write of the former byte changes no value.
func TestAbandonedWriteIsDroppedAfterCompactionsOnlyIfItsRangeWasWritten(t *testing.T) {
	for _, kind := range []string{"write", "write-back"} {
		for _, event := range []string{"none", "storage outage", "write before compactions", "write between compactions", "collection"} {
			t.Run(kind+", "+event, func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, f *fixture) {
					m := f.addMachine(contents.Config{})
					file, other := f.open(m), f.open(f.observer)
					f.commit(file, "......", 0)
					f.dropRequests(m)
					require.ErrorIs(t, jobChanges[kind](f.withTimeout(time.Second), file), context.DeadlineExceeded)
					for _, writeEvent := range []string{"write before compactions", "write between compactions"} {
						if event == writeEvent {
							f.commit(other, ".", 5)
						}
						for first := f.listExtents(other.Info().Inode)[0]; f.listExtents(other.Info().Inode)[0] == first; time.Sleep(time.Second) {
							require.NoError(t, errors.Join(other.Append(f.ctx, []byte("oooooo")), other.Sync(f.ctx)))
						}
					}
					expected := f.readCommitted()
					if kind == "write-back" && strings.HasPrefix(event, "write") {
						expected = "kille" + expected[5:] // It loses only the written byte.
					}
					switch event {
					case "collection": // It deletes the object of the first compaction, and so the only evidence.
						require.NoError(t, f.sweep())
					case "storage outage":
						f.store.SetFault(func(object.Step, string) error { return syscall.EIO })
						time.AfterFunc(time.Minute, func() { f.store.SetFault(nil) })
						fallthrough
					case "none":
						expected = "killed" + expected[6:]
					}
					f.reconnect(m)
					require.NoError(t, m.CommitAll(f.ctx))
					require.Equal(t, expected, f.readCommitted())
					require.Equal(t, expected[5] == '.', m.Statistics().FailedCommitCount == 1)
				})
			})
		}
	}
}

// The range is past the first page of extents, and a refresh after another client's change has discarded those of the view.
func TestAbandonedWriteToAFileWithManyExtentsIsDroppedOnlyIfItsRangeWasChanged(t *testing.T) {
	const count, distance = inode.MaxListingEntries + 100, 1 << 20
	for name, test := range map[string]struct {
		offset   int64
		change   func(f *fixture, other *contents.File, offset int64)
		expected string
	}{
		"data":         {(count - 1) * distance, func(f *fixture, other *contents.File, _ int64) { f.commit(other, "o", 0) }, "K"},
		"hole":         {count*distance - 1, func(f *fixture, other *contents.File, _ int64) { f.commit(other, "o", 0) }, "K"},
		"written data": {(count - 1) * distance, func(f *fixture, other *contents.File, offset int64) { f.commit(other, ".", offset) }, "."},
		"written hole": {count*distance - 1, func(f *fixture, other *contents.File, offset int64) { f.commit(other, ".", offset) }, "."},
		"punched hole": {count*distance - 1, func(f *fixture, other *contents.File, offset int64) {
			require.NoError(f.t, other.PunchHole(f.ctx, offset, 1))
		}, "\x00"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				m, other := f.addMachine(contents.Config{}), f.open(f.observer)
				f.truncate(other, count*distance)
				for index := range int64(count) {
					f.write(other, ".", index*distance)
				}
				require.NoError(t, other.Sync(f.ctx))
				file := f.open(m)
				f.commit(other, "o", 0)
				require.NoError(t, file.Refresh(f.ctx))
				f.dropRequests(m)
				f.write(file, "K", test.offset)
				require.ErrorIs(t, file.Flush(f.withTimeout(time.Second)), context.DeadlineExceeded)
				test.change(f, other, test.offset)
				f.reconnect(m)
				require.Equal(t, test.expected == "K", file.Sync(f.ctx) == nil)
				require.NoError(t, other.Refresh(f.ctx))
				require.Equal(t, test.expected, f.read(other, test.offset, 1))
			})
		})
	}
}
