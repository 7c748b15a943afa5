package wal

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
)

func newTestConfig(fileSystem disk.FileSystem) Config {
	return Config{
		FileSystem:   fileSystem,
		Directory:    "/wal",
		Salt:         0x1234567890,
		SegmentBytes: disk.BlockSize,
		Logger:       slog.New(slog.DiscardHandler),
		OnSync:       func(uint64) {},
		OnComplete:   func() {},
	}
}

func ignoreRecord(Position, []byte) error { return nil }

func createLog(t testing.TB, config Config) *Log {
	require.NoError(t, Create(config))
	l, _, err := Open(config, ignoreRecord)
	require.NoError(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func recoverRecords(config Config) (records []string, err error) {
	l, _, err := Open(config, func(_ Position, record []byte) error {
		records = append(records, string(record))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return records, l.Close()
}

// commitRecords writes one frame for each record.
func commitRecords(t *testing.T, l *Log, count int) (records []string, positions []Position) {
	for i := range count {
		records = append(records, fmt.Sprintf("%0500d", i))
		positions = append(positions, l.Append([]byte(records[i]), nil))
		require.NoError(t, l.Flush())
	}
	return records, positions
}

func TestRecordsShareSyncsAndCompleteInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memorydisk.New(1)
		config := newTestConfig(d)
		config.SegmentBytes = 1 << 20
		l := createLog(t, config)
		d.SetSyncLatency(time.Millisecond)
		initialSyncCount := d.SyncCount()
		var expected, completed []int
		for i := range 1000 {
			expected = append(expected, i)
			if done := func() { completed = append(completed, i) }; i%3 == 0 {
				l.Notify(done)
			} else {
				l.Append([]byte("record"), done)
			}
			time.Sleep(10 * time.Microsecond)
		}
		require.NoError(t, l.Flush())
		require.Equal(t, expected, completed)
		require.InDelta(t, 11, d.SyncCount()-initialSyncCount, 1)
		require.Zero(t, l.PendingBytes())
	})
}

func TestSlowCallbackDoesNotDelayTheNextWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := createLog(t, newTestConfig(memorydisk.New(1)))
		release := make(chan struct{})
		defer close(release)
		l.Append([]byte("first"), func() { <-release })
		synctest.Wait()
		position := l.Append([]byte("second"), nil)
		synctest.Wait()
		require.Greater(t, l.DurableEnd(), position)
	})
}

func TestOnlyTheLastFrameMayBeInvalid(t *testing.T) {
	d := memorydisk.New(1)
	l := createLog(t, newTestConfig(d))
	records, positions := commitRecords(t, l, 20)
	for i, position := range positions {
		// The offsets are in the record, the length, the sequence and the tag.
		for _, offset := range []int{0, -10, -18, -34} {
			damaged := d.Clone()
			file, err := damaged.Open(l.segments.getPath(position.Segment()))
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{0xff}, int64(position.getOffset()+offset))
			require.NoError(t, err)
			recovered, err := recoverRecords(newTestConfig(damaged))
			if i < len(positions)-1 {
				require.ErrorIs(t, err, ErrDamaged, "frame %d", i)
			} else {
				require.NoError(t, err)
				require.Equal(t, records[:i], recovered)
			}
		}
	}
}

func TestMissingSegmentIsDamage(t *testing.T) {
	d := memorydisk.New(1)
	l := createLog(t, newTestConfig(d))
	commitRecords(t, l, 20)
	for _, segment := range []uint32{1, 2} {
		damaged := d.Clone()
		require.NoError(t, damaged.RemoveAll(l.segments.getPath(segment)))
		_, err := recoverRecords(newTestConfig(damaged))
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func TestRecycledSegmentsHideTheirOldFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memorydisk.New(1)
		l := createLog(t, newTestConfig(d))
		var createCount atomic.Int64
		d.SetFault(func(operation memorydisk.Operation, _ string) error {
			if operation == memorydisk.OperationCreate {
				createCount.Add(1)
			}
			return nil
		})
		for range 50 {
			firstSegment := l.DurableEnd().Segment()
			records, _ := commitRecords(t, l, 7)
			require.NoError(t, l.ReleaseSegments(firstSegment))
			synctest.Wait()
			recovered, err := recoverRecords(newTestConfig(d.Clone()))
			require.NoError(t, err)
			require.Equal(t, records, recovered[len(recovered)-len(records):])
			require.LessOrEqual(t, len(recovered), 2*len(records))
		}
		require.LessOrEqual(t, createCount.Load(), int64(3))
	})
}

func TestOpenSyncsTheSegmentThatAKilledProcessAdded(t *testing.T) {
	for seed := range uint64(20) {
		d, killed := memorydisk.New(seed), make(chan *memorydisk.Disk, 1)
		l := createLog(t, newTestConfig(d))
		d.SetFault(func(operation memorydisk.Operation, _ string) error {
			if operation == memorydisk.OperationSyncDirectory {
				killed <- d.Kill()
			}
			return nil
		})
		l.Append(make([]byte, 3000), nil)
		restarted := <-killed
		l, _, err := Open(newTestConfig(restarted), ignoreRecord)
		require.NoError(t, err)
		for l.DurableEnd().Segment() < 2 {
			commitRecords(t, l, 1)
		}
		l.Append([]byte("last"), nil)
		require.NoError(t, l.Flush())
		recovered, err := recoverRecords(newTestConfig(restarted.Crash()))
		require.NoError(t, err)
		require.Equal(t, "last", recovered[len(recovered)-1])
		require.NoError(t, l.Close())
	}
}

func TestFailedSyncStopsTheLog(t *testing.T) {
	d := memorydisk.New(1)
	l := createLog(t, newTestConfig(d))
	d.SetFault(func(operation memorydisk.Operation, _ string) error {
		if operation == memorydisk.OperationSync {
			d.SetFault(nil)
			return syscall.EIO
		}
		return nil
	})
	for range 2 {
		l.Append([]byte("record"), func() { t.Error("a record was acknowledged after a failed sync") })
		require.ErrorIs(t, l.Flush(), syscall.EIO)
	}
}

func TestFullDiskStallsAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memorydisk.New(1)
		l := createLog(t, newTestConfig(d))
		d.SetCapacity(d.UsedBytes())
		var completedCount atomic.Int64
		records := slices.Repeat([]string{strings.Repeat("r", 3000)}, 3)
		records = append(records, strings.Repeat("larger than a segment", 1000))
		for _, record := range records {
			l.Append([]byte(record), func() { completedCount.Add(1) })
		}
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, completedCount.Load())
		require.Equal(t, time.Minute, l.GetSyncStall())
		require.NoError(t, l.Err())

		d.SetCapacity(0)
		require.NoError(t, l.Flush())
		require.Zero(t, l.GetSyncStall())
		recovered, err := recoverRecords(newTestConfig(d.Crash()))
		require.NoError(t, err)
		require.Equal(t, records, recovered)
	})
}

func TestSystemDiskReadsItsDirectWrites(t *testing.T) {
	config := newTestConfig(disk.System{})
	config.Directory, config.SegmentBytes = t.TempDir(), 4*disk.BlockSize
	l := createLog(t, config)
	var records []string
	for i := range 100 {
		records = append(records, strings.Repeat(fmt.Sprint(i), 3*i))
		position := l.Append([]byte(records[i]), nil)
		require.NoError(t, l.Flush())
		buffer := make([]byte, len(records[i]))
		require.NoError(t, l.ReadAt(buffer, position))
		require.Equal(t, records[i], string(buffer))
	}
	require.NoError(t, l.Close())
	recovered, err := recoverRecords(config)
	require.NoError(t, err)
	require.Equal(t, records, recovered)
}

func FuzzReadSegment(f *testing.F) {
	f.Add([]byte("\x02ab\x00\x01c"), []byte("tail"))
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"), []byte{})
	f.Fuzz(func(t *testing.T, records, tail []byte) {
		config := newTestConfig(nil)
		tag := getSegmentTag(config.Salt, 1)
		data := append(make([]byte, frameHeaderSize), records...)
		sealFrame(data, tag, 1, 1)
		data = slices.Concat(data, data[:8], tail)
		err := newRecovery(config, func(position Position, record []byte) error {
			require.Equal(t, record, data[position.getOffset():][:len(record)])
			return nil
		}).readSegment(1, data)
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCommit measures durable 200-byte records on the disk of TMPDIR, with a number in flight.
func BenchmarkCommit(b *testing.B) {
	for _, inFlight := range []int{1, 64, 1024} {
		b.Run(fmt.Sprint("in_flight=", inFlight), func(b *testing.B) {
			config := newTestConfig(disk.System{})
			config.Directory, config.SegmentBytes = b.TempDir(), 8<<20
			l, record := createLog(b, config), make([]byte, 200)
			var pending sync.WaitGroup
			done, firstSegment := pending.Done, uint32(1)
			commit := func(count int) {
				pending.Add(count)
				for range count {
					l.Append(record, done)
				}
				pending.Wait()
				if segment := l.DurableEnd().Segment(); segment > firstSegment {
					firstSegment = segment
					require.NoError(b, l.ReleaseSegments(segment))
				}
			}
			for firstSegment < 7 { // Reach the steady state, in which segments are recycled.
				commit(1024)
			}
			b.ReportAllocs()
			b.ResetTimer()
			start := getCPUTime(b)
			for remaining := b.N; remaining > 0; remaining -= inFlight {
				commit(min(remaining, inFlight))
			}
			b.ReportMetric(float64(getCPUTime(b)-start)/float64(b.N), "cpu-ns/op")
		})
	}
}
