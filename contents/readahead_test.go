package contents_test

import (
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
)

func TestSequentialReadsOverlapTheLatencyOfTheStorage(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const size, length, latency = 16 << 20, 64 << 10, 10 * time.Millisecond
		text := generateText(1, size)
		f.commit(f.open(f.observer), text, 0)
		var readCount atomic.Int64
		f.store.SetFault(func(object.Step, string) error {
			readCount.Add(1)
			time.Sleep(latency)
			return nil
		})
		file := f.open(f.addMachine(contents.Config{}))
		for _, offset := range []int64{size / 2, 4096, 0} {
			f.read(file, offset, 100)
		}
		require.EqualValues(t, 3, readCount.Load(), "random reads must not read ahead")
		start := time.Now()
		for offset := 0; offset < size/2; offset += length {
			for _, offset := range []int{offset, size/2 + offset} {
				require.True(t, text[offset:][:length] == f.read(file, int64(offset), length))
			}
		}
		require.Less(t, time.Since(start), size/length*latency/8)
		time.Sleep(time.Second) // The last read-ahead ends.
	})
}

func TestReadAheadFollowsChangesAndErrors(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		random, expected := rand.New(rand.NewPCG(1, 2)), []byte(generateText(1, 3<<20))
		file, other := f.open(f.addMachine(contents.Config{})), f.open(f.observer)
		f.commit(other, string(expected), 0)
		require.NoError(t, file.Refresh(f.ctx))
		for step, offset := 0, 0; step < 1500; step++ {
			switch changed := min(offset+random.IntN(100_000), len(expected)); random.IntN(60) {
			case 0:
				f.write(file, "own", int64(changed))
				expected = append(expected[:changed], append([]byte("own"), expected[min(changed+3, len(expected)):]...)...)
			case 1:
				require.NoError(t, file.Sync(f.ctx))
				require.NoError(t, other.PunchHole(f.ctx, int64(changed), 10))
				require.NoError(t, file.Refresh(f.ctx))
				clear(expected[changed:min(changed+10, len(expected))])
			case 2:
				require.NoError(t, file.Sync(f.ctx))
				f.store.SetFault(func(object.Step, string) error { return syscall.EIO })
				_, _ = file.ReadAt(f.ctx, make([]byte, 1), int64(offset))
				f.store.SetFault(nil)
				offset = min(offset+1, len(expected))
			case 3:
				time.Sleep(5 * time.Second)
			}
			length := 1 + random.IntN(1<<random.IntN(21))
			end := min(offset+length, len(expected))
			require.True(t, string(expected[offset:end]) == f.read(file, int64(offset), length), "step %d", step)
			offset = end % len(expected)
		}
	})
}
