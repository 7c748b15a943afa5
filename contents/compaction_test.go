package contents_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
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
				require.LessOrEqual(t, len(extents), 64+size>>18)
				require.Less(t, getReferencedBytes(extents), uint64(4*size))
				require.Less(t, getAmplification(m), 80.0)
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
		require.EqualValues(t, 1000, getReferencedBytes(f.listExtents(before.Inode)))
		after, err := file.Stat(f.ctx)
		require.NoError(t, err)
		require.Equal(t, before.Attributes, after.Attributes)
		require.Equal(t, before.Contents.Version, after.Contents.Version)
		require.Equal(t, text[:1000], f.readCommitted())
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
