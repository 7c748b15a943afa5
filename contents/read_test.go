package contents_test

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

func TestCallsThatRefreshTheView(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file, writer := f.open(m), f.open(f.observer)
		for name, refresh := range map[string]func(){
			"open":    func() { f.open(m) },
			"stat":    func() { require.NoError(t, getError(file.Stat(f.ctx))) },
			"lock":    func() { require.NoError(t, file.BeginLock(f.ctx, false)) },
			"end":     func() { f.read(file, 3, 1) },
			"age":     func() { time.Sleep(time.Second) },
			"observe": func() { m.Observe(writer.Info()) },
		} {
			f.commit(writer, "old", 0)
			require.Equal(t, "old", f.read(file, 0, 4))
			changeCount := file.GetExternalChangeCount()
			f.commit(writer, "new", 0)
			require.Zero(t, m.countRequests(func() { require.Equal(t, "old", f.read(file, 0, 3)) }))
			refresh()
			require.Equal(t, "new", f.read(file, 0, 3), name)
			require.Greater(t, file.GetExternalChangeCount(), changeCount)
		}
		f.dropRequests(m)
		time.Sleep(time.Minute)
		require.Equal(t, "new", f.read(file, 0, 3), "an outage")
	})
}

func TestReadHasOneVersionOfAFileWithSeveralPagesOfExtents(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const count, distance = inode.MaxListingEntries + 100, 1 << 20
		writer := f.open(f.observer)
		f.truncate(writer, count*distance)
		for index := range int64(count) {
			f.write(writer, "a", index*distance)
		}
		require.NoError(t, writer.Sync(f.ctx))
		require.EqualValues(t, count, writer.Info().Contents.ExtentCount)
		file, err := f.addMachine(contents.Config{}).OpenFile(f.ctx, filePath, os.O_RDONLY, 0) // An open for writing reads all pages.
		require.NoError(t, err)
		const lastOfPage = (inode.MaxListingEntries - 1) * distance
		require.Equal(t, "a", f.read(file, 0, 1))
		f.write(writer, "b", lastOfPage)
		f.commit(writer, "b", lastOfPage+distance)
		require.Equal(t, "bb", strings.ReplaceAll(f.read(file, lastOfPage, distance+1), "\x00", ""))
		offset, err := file.SeekData(f.ctx, 1)
		require.NoError(t, err)
		require.EqualValues(t, distance, offset)
	})
}

func TestReadFollowsACollectedObjectToTheCurrentVersion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		writer := f.open(f.observer)
		f.commit(writer, "aa", 0)
		f.commit(writer, "bb", 2)
		file := f.open(f.addMachine(contents.Config{}))
		require.Equal(t, "a", f.read(file, 0, 1))
		f.commit(writer, "ccc", 1)
		require.NoError(t, f.sweep())
		require.Equal(t, "accc", f.read(file, 0, 4))
	})
}

func TestAbsentOrDamagedObjectGivesEIO(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		f.commit(file, "first", 0)
		f.commit(file, "second", 5)
		key := object.FormatKey(file.Info().Inode, f.listExtents(file.Info().Inode)[0].ObjectID)
		for _, stored := range []string{"", "first", "first1234"} {
			require.NoError(t, f.store.DeleteObject(f.ctx, key))
			if stored != "" {
				require.NoError(t, f.store.PutObject(f.ctx, key, []byte(stored)))
			}
			_, err := file.ReadAt(f.ctx, make([]byte, 11), 0)
			require.ErrorIs(t, err, syscall.EIO)
			require.ErrorContains(t, err, key)
			require.NotErrorIs(t, err, fs.ErrNotExist)
			require.Equal(t, "second", f.read(file, 5, 6))
		}
		require.EqualValues(t, 3, m.Statistics().StorageErrorCount)
	})
}

func TestReaderSurvivesTheReplacementOfItsFile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, errors.Join(f.observer.WriteFile(f.ctx, filePath, []byte("old"), 0o644), f.observer.WriteFile(f.ctx, "/new", []byte("new"), 0o644)))
		file := f.open(f.addMachine(contents.Config{}))
		require.NoError(t, errors.Join(f.observer.metadata.Rename(f.ctx, "/new", filePath), f.observer.metadata.PurgeTrash(f.ctx)))
		time.Sleep(110 * time.Second)
		require.NoError(t, f.sweep())
		require.Equal(t, "old", f.read(file, 0, 10))
		f.write(file, "x", 0)
		require.ErrorIs(t, file.Sync(f.ctx), syscall.ESTALE)
		time.Sleep(5 * time.Minute)
		require.ErrorIs(t, file.Refresh(f.ctx), syscall.ESTALE)
		require.Equal(t, "old", f.read(file, 0, 10))
	})
}

func TestHolesTakeNoSpaceAndAreFound(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		file := f.open(f.observer)
		for index := range int64(20) {
			f.commit(file, "ab", 1000*index+10)
		}
		f.commit(file, "c", 12)
		f.truncate(file, 1<<40)
		require.NoError(t, file.PunchHole(f.ctx, 11_000, math.MaxInt64))
		for offset, expected := range map[int64][2]int64{0: {10, 0}, 11: {11, 13}, 13: {1010, 13}, 10_012: {-1, 10_012}, 1 << 40: {-1, -1}, -1: {-1, -1}} {
			for index, seek := range []func() (int64, error){
				func() (int64, error) { return file.SeekData(f.ctx, offset) }, func() (int64, error) { return file.SeekHole(f.ctx, offset) },
			} {
				found, err := seek()
				if errors.Is(err, syscall.ENXIO) {
					found = -1
				}
				require.Equal(t, expected[index], found, "offset %d: %v", offset, err)
			}
		}
		require.EqualValues(t, 23, file.Info().Contents.AllocatedBytes)
	})
}

func TestContentFileAndImportedFile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		metadata := f.observer.metadata
		create := func(path, layout string) client.FileInfo {
			info, err := metadata.Mknod(f.ctx, path, client.Node{Mode: 0o644, Initial: client.AttributeChange{
				Fields: client.FieldLayout | client.FieldSize, Layout: []byte(layout), Size: 6,
			}})
			require.NoError(t, err)
			return info
		}
		number := create(filePath, inode.StoreLayout).Inode
		require.ErrorIs(t, getError(f.observer.ReadFile(f.ctx, filePath)), syscall.EIO)
		require.NoError(t, f.store.PutObject(f.ctx, object.FormatKey(number, 0), []byte("abcd")))
		require.Equal(t, "abcd\x00\x00", f.readCommitted())
		file := f.open(f.observer)
		f.write(file, "X", 1)
		require.ErrorIs(t, file.Sync(f.ctx), syscall.EROFS)
		require.NoError(t, metadata.ControlContents(f.ctx, number, client.ContentsControl{Upgrade: true}))
		f.commit(file, "X", 1)
		f.truncate(file, 3)
		f.truncate(file, 4)
		require.Equal(t, "aXc\x00", f.readCommitted())

		create("/imported", "unstored/1")
		imported, err := f.observer.OpenFile(f.ctx, "/imported", os.O_RDWR, 0)
		require.NoError(t, err)
		require.ErrorIs(t, getError(imported.ReadAt(f.ctx, make([]byte, 1), 0)), syscall.EIO)
		require.ErrorIs(t, getError(imported.SeekData(f.ctx, 0)), syscall.EIO)
		require.ErrorIs(t, imported.Append(f.ctx, []byte("x")), syscall.EIO)
		require.NoError(t, imported.BeginLock(f.ctx, true))
		f.truncate(imported, 0)
		f.commit(imported, "new", 0)
		require.Equal(t, "new", f.read(imported, 0, 10))
	})
}

func TestRangeKeepsItsVersionAndItsBufferedWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		writer, reader := f.open(f.observer), f.open(f.addMachine(contents.Config{}))
		f.commit(writer, "first version", 0)
		f.write(reader, "V", 6)
		opened, err := reader.OpenRange(f.ctx, 0, 100)
		require.NoError(t, err)
		buffer := make([]byte, 100)
		require.NoError(t, getError(opened.ReadAt(f.ctx, buffer[:5], 0)))
		require.NoError(t, reader.Sync(f.ctx))
		f.commit(writer, "the second version", 0)
		require.NoError(t, reader.Refresh(f.ctx))
		count, err := opened.ReadAt(f.ctx, buffer[5:], 5)
		require.Equal(t, io.EOF, err)
		require.Equal(t, "first Version", string(buffer[:5+count]))
		require.ErrorIs(t, getError(opened.ReadAt(f.ctx, buffer, 1)), syscall.EINVAL)
		require.NoError(t, f.sweep())
		require.ErrorIs(t, getError(opened.ReadAt(f.ctx, buffer[:2], 1)), syscall.ESTALE)
	})
}

func TestReaderOfManyExtentsOutlivesTheDeletedInode(t *testing.T) {
	const extentCount, stride = 2500, 1 << 20
	for name, refreshDelay := range map[string]time.Duration{"never": -1, "at once": 0, "late": 110 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				writer := f.open(f.observer)
				for index := range int64(extentCount) {
					f.write(writer, "data", index*stride)
				}
				require.NoError(t, writer.Sync(f.ctx))
				reader := f.open(f.addMachine(contents.Config{}))
				require.Equal(t, "data", f.read(reader, 0, 4))
				if refreshDelay > 0 {
					time.Sleep(time.Minute)
				}
				f.commit(writer, "tail", extentCount*stride)
				if refreshDelay == 0 {
					require.NoError(t, reader.Refresh(f.ctx))
				}
				require.NoError(t, errors.Join(f.observer.metadata.Unlink(f.ctx, filePath), f.observer.metadata.PurgeTrash(f.ctx)))
				if refreshDelay > 0 {
					time.Sleep(refreshDelay)
					require.NoError(t, reader.Refresh(f.ctx))
				}
				time.Sleep(200 * time.Second)
				require.ErrorIs(t, reader.Refresh(f.ctx), syscall.ESTALE)
				require.Equal(t, "data", f.read(reader, 0, 4))
				require.Equal(t, "data", f.read(reader, (extentCount-1)*stride, 4))
			})
		})
	}
}

func TestChangesCoverEveryByteThatMayDiffer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		writer := f.open(f.observer)
		f.commit(writer, "data", 0)
		f.commit(writer, "data", 1<<30)
		reader := f.open(f.addMachine(contents.Config{}))
		checkpoint := reader.GetCheckpoint()
		findChanges := func() (changes []contents.ByteRange) {
			require.NoError(t, reader.Refresh(f.ctx))
			changes, checkpoint = reader.FindChanges(f.ctx, checkpoint)
			return changes
		}
		require.Empty(t, findChanges())
		f.commit(writer, "hole", 1<<20)
		require.Equal(t, []contents.ByteRange{{Start: 1 << 20, End: 1<<20 + 4}}, findChanges())
		f.commit(writer, "read", 1<<25)
		require.NoError(t, errors.Join(reader.Refresh(f.ctx), writer.PunchHole(f.ctx, 1<<25, 4)))
		require.Equal(t, []contents.ByteRange{{End: math.MaxInt64}}, findChanges())
	})
}
