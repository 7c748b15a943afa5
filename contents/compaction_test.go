package contents_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

func getReferencedBytes(extents []client.Extent) (total uint64) {
	isCounted := map[uint64]bool{}
	for _, extent := range extents {
		if !isCounted[extent.ObjectID] {
			isCounted[extent.ObjectID], total = true, total+extent.ObjectLength
		}
	}
	return total
}

func getAmplification(m *machine) float64 {
	return float64(m.Statistics().UploadedBytes) / float64(m.Statistics().WrittenBytes)
}

func TestSyncedLogKeepsFewExtents(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m, text := f.addMachine(contents.Config{}), generateText(1, 100*1500)
		for offset := 0; offset < len(text); offset += 100 {
			file := f.open(m)
			require.NoError(t, errors.Join(file.Append(f.ctx, []byte(text[offset:][:100])), file.Close(f.ctx)))
			require.LessOrEqual(t, file.Info().Contents.ExtentCount, uint32(24))
		}
		require.NoError(t, m.Close(f.ctx))
		require.Less(t, getAmplification(m), 8.0)
		require.NoError(t, f.sweep())
		require.True(t, text == f.readCommitted())
	})
}

func TestRandomWritesKeepTheExtentsAndTheSpaceBounded(t *testing.T) {
	for name, writesPerSync := range map[string]int{"synced": 1, "buffered": 500} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				const size, length = 16 << 20, 4096
				m, model, random := f.addMachine(contents.Config{}), []byte(generateText(1, size)), rand.New(rand.NewPCG(1, 1))
				require.NoError(t, f.observer.WriteFile(f.ctx, filePath, model, 0o644))
				file := f.open(m)
				for index := range 1000 {
					offset, text := random.IntN(size/length)*length, generateText(byte(index), length)
					f.write(file, text, int64(offset))
					if copy(model[offset:], text); (index+1)%writesPerSync == 0 {
						require.NoError(t, file.Sync(f.ctx))
					}
				}
				require.NoError(t, m.Close(f.ctx))
				extents := f.listExtents(file.Info().Inode)
				require.LessOrEqual(t, len(extents), 64+size>>15)
				require.Less(t, getReferencedBytes(extents), uint64(4*size))
				require.Less(t, getAmplification(m), 16.0)
				require.NoError(t, f.sweep())
				require.True(t, bytes.Equal(model, []byte(f.readCommitted())))
			})
		})
	}
}

func TestMostlyUnreferencedObjectIsRewritten(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		file, text := f.open(f.observer), generateText(1, 4<<20)
		f.commit(file, text, 0)
		f.truncate(file, 1000)
		before := file.Info()
		time.Sleep(time.Second)
		require.EqualValues(t, 1000+object.GetTrailerSize(make([]client.Extent, 1)), getReferencedBytes(f.listExtents(before.Inode)))
		after, err := file.Stat(f.ctx)
		require.NoError(t, err)
		require.Equal(t, before.Attributes, after.Attributes)
		require.Equal(t, before.Contents.Version, after.Contents.Version)
		require.Equal(t, text[:1000], f.readCommitted())
	})
}

func TestWriteDuringACompactionIsNeitherDelayedNorLost(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file, resume := f.open(m), f.blockStep(object.StepRead)
		for offset := range int64(8) {
			f.commit(file, "a", offset)
		}
		time.Sleep(time.Second)
		f.write(file, "b", 1)
		require.NoError(t, file.Sync(f.withTimeout(time.Second)))
		f.commit(f.open(f.observer), "c", 2)
		resume()
		require.NoError(t, m.Close(f.ctx))
		require.NotZero(t, m.Statistics().CompactionCount)
		require.Equal(t, "abcaaaaa", f.readCommitted())
	})
}

func TestWriteIntoAHoleSurvivesItsCompaction(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file, expected := f.open(m), bytes.Repeat([]byte("a\x00"), 65)
		for offset := 0; offset < len(expected); offset += 2 {
			f.write(file, "a", int64(offset))
		}
		resume := f.blockStep(object.StepRead)
		require.NoError(t, file.Sync(f.ctx))
		time.Sleep(time.Second)
		info := file.Info()
		id, err := object.Write(f.ctx, f.store, info.Inode, []byte("b"))
		require.NoError(t, err)
		require.NoError(t, getError(f.observer.metadata.ChangeExtents(f.ctx, info.Inode, client.ExtentChange{
			Kind: client.ExtentWrite, UploadEpoch: info.Contents.UploadEpoch, Extents: []client.Extent{{Offset: 1, Length: 1, ObjectID: id, ObjectLength: 1}},
		})))
		expected[1] = 'b'
		resume()
		require.NoError(t, m.Close(f.ctx))
		require.NotZero(t, m.Statistics().CompactionCount)
		require.Equal(t, string(expected[:len(expected)-1]), f.readCommitted())
	})
}

func TestCompactionStoresNoHole(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const count = 2000
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		for index := range int64(count) {
			f.write(file, "a", index<<13)
		}
		require.NoError(t, m.Close(f.ctx))
		require.EqualValues(t, count, f.open(f.observer).Info().Contents.AllocatedBytes)
	})
}

// Only the compaction of holes lets such a file take further writes.
func TestSparseFileCanHaveMoreRangesThanExtents(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const count, stride = inode.MaxFileExtents + 2*inode.MaxChangedExtents, 4097
		file := f.open(f.observer)
		time.AfterFunc(time.Minute, f.blockStep(object.StepRead)) // The writer outruns the first compaction.
		for index := range int64(count) {
			if err := file.WriteAt(f.ctx, []byte("a"), index*stride); err != nil {
				t.Fatal(err)
			}
		}
		require.NoError(t, file.Sync(f.ctx))
		for _, index := range []int64{0, count / 2, count - 101} {
			require.True(t, strings.Repeat("a"+strings.Repeat("\x00", stride-1), 100) == f.read(file, index*stride, 100*stride))
		}
	})
}

func TestCompactionLeavesALostObjectInPlace(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const count = 120
		file := f.open(f.observer)
		f.commit(file, "a", 0)
		number := file.Info().Inode
		require.NoError(t, f.store.DeleteObject(f.ctx, object.FormatKey(number, f.listExtents(number)[0].ObjectID)))
		var readCount atomic.Int64
		f.store.SetFault(func(step object.Step, _ string) error {
			if step == object.StepRead {
				readCount.Add(1)
			}
			return nil
		})
		for offset := range int64(count) {
			f.commit(file, "b", 1+offset)
		}
		time.Sleep(time.Second)
		require.Less(t, readCount.Load(), int64(3*count))
		require.LessOrEqual(t, len(f.listExtents(number)), 24)
		require.Equal(t, strings.Repeat("b", count), f.read(file, 1, count))
	})
}

func TestRefusedWriteAtTheEndReadsFewSourcesOfACompaction(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const appendCount = 200
		file, other := f.open(f.addMachine(contents.Config{})), f.open(f.observer)
		for offset := range int64(appendCount) {
			f.commit(other, "a", offset)
			time.Sleep(time.Second)
		}
		require.NoError(t, file.Refresh(f.ctx))
		var readCount atomic.Int64
		f.store.SetFault(func(step object.Step, _ string) error {
			if step == object.StepRead {
				readCount.Add(1)
			}
			return nil
		})
		require.ErrorIs(t, file.TryWriteAt(f.ctx, make([]byte, appendCount), 0), syscall.EUCLEAN)
		require.Less(t, readCount.Load(), int64(12), "one object for each level of compaction")
	})
}
