package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func mapForReading(t *testing.T, file *os.File, length int) []byte {
	mapping, err := unix.Mmap(int(file.Fd()), 0, length, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	return mapping
}

// readMapping copies in a system call, since a page fault in Go code would stall the garbage collector of all tests.
func readMapping(t *testing.T, mapping []byte) string {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	_, err = writer.Write(mapping)
	require.NoError(t, errors.Join(err, writer.Close()))
	data := make([]byte, len(mapping))
	_, err = io.ReadFull(reader, data)
	require.NoError(t, err)
	return string(data)
}

func requireCachedText(t *testing.T, expected string, file *os.File, mapping []byte) {
	t.Helper()
	text, err := readWithSendfile(t, file)
	require.NoError(t, err)
	require.Equal(t, expected, text)
	require.Equal(t, expected[:len(mapping)], readMapping(t, mapping))
}

func TestCachedPagesFollowStatAndRead(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.mount()
	for _, flags := range []int{os.O_RDONLY, os.O_RDWR} {
		name := fmt.Sprint(flags)
		writeFile(t, other.Path(name), "version 0")
		file := openFile(t, m.Path(name), flags)
		mapping := mapForReading(t, file, len("version 0"))
		requireCachedText(t, "version 0", file, mapping)
		for index := range 9 {
			expected := fmt.Sprint("version ", index+1)
			require.NoError(t, writeDurably(other.Path(name), 0, expected))
			switch index % 3 {
			case 0:
				getOpenStatus(t, file)
			case 1:
				getStatus(t, file.Name())
			default:
				requireOpenText(t, expected, file)
			}
			requireCachedText(t, expected, file, mapping)
		}
	}
}

func TestCachedPagesFollowChangesWithoutAnyCall(t *testing.T) {
	f := startFixture(t)
	otherPath := f.mount().Path("file")
	writeFile(t, otherPath, "first")
	cached := f.mount("-o", "cache-timeout=2s,cache-reads")
	requireText(t, "first", cached.Path("file")) // Its pages outlast this close.
	files := []*os.File{openFile(t, f.mount().Path("file"), os.O_RDONLY), openFile(t, f.mount().Path("file"), os.O_RDWR), openFile(t, cached.Path("file"), os.O_RDONLY)}
	for _, expected := range []string{"first", "other", "a longer text", "short"} {
		require.NoError(t, errors.Join(writeDurably(otherPath, 0, expected), os.Truncate(otherPath, int64(len(expected)))))
		for _, file := range files {
			harness.WaitUntil(t, "sendfile returns "+expected, func() bool {
				text, err := readWithSendfile(t, file)
				require.NoError(t, err)
				return text == expected
			})
		}
	}
}

// The store equals the first version in three of its four digits, and differs from the second in all.
func TestStoreAfterOtherOverwriteIsComplete(t *testing.T) {
	f := startFixture(t)
	otherPath := f.mount().Path("state")
	writeFile(t, otherPath, "1999 clean")
	file := openFile(t, f.mount().Path("state"), os.O_RDWR)
	mapping := mapFile(t, file, len("1999 clean"))
	copy(mapping[5:], "dirty")
	require.NoError(t, writeDurably(otherPath, 0, "2000"))
	getOpenStatus(t, file)
	copy(mapping, "1998")
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireText(t, "1998 dirty", otherPath)
}

func TestPollTakesOneRequestForManyFiles(t *testing.T) {
	const fileCount = 40
	f := startFixture(t)
	m, other := f.mount("--http-listen", "127.0.0.1:0"), f.mount()
	var mapping []byte
	for index := range fileCount {
		writeFile(t, other.Path(fmt.Sprint(index)), "0")
		mapping = mapForReading(t, openFile(t, m.Path(fmt.Sprint(index)), os.O_RDONLY), 1)
		require.Equal(t, "0", readMapping(t, mapping))
	}
	round := 0
	requireRequestCount(t, m, fileCount/2, "a poll that finds one change", func() error {
		round++
		expected := fmt.Sprint(round % 10)
		require.NoError(t, writeDurably(other.Path(fmt.Sprint(fileCount-1)), 0, expected))
		harness.WaitUntil(t, "the mapping has the change", func() bool { return readMapping(t, mapping) == expected })
		return nil
	})
}

// openContents returns the Go API for the files of the fixture.
func (f fixture) openContents() *contents.FileSystem {
	cluster := f.Dial(client.Config{})
	metadata, err := cluster.OpenFileSystem(f.T.Context(), fileSystemName)
	require.NoError(f.T, err)
	store, err := storage.Open(f.T.Context(), cluster, metadata, storage.Config{DataDirectory: f.dataDirectory})
	require.NoError(f.T, err)
	files := contents.New(metadata, contents.Config{Store: store})
	f.T.Cleanup(func() {
		require.NoError(f.T, errors.Join(files.Close(context.Background()), store.Close(context.Background())))
	})
	return files
}

const largeReadLength = 2_500_000

// newOverwriter returns a function that replaces all bytes of a file in one commit. A mount may commit a part of a large write.
func (f fixture) newOverwriter(path string) func() error {
	writer, err := f.openContents().OpenFile(f.T.Context(), path, os.O_WRONLY|os.O_SYNC, 0)
	require.NoError(f.T, err)
	f.T.Cleanup(writer.Release)
	var version byte
	return func() error {
		version++
		return writer.WriteAt(f.T.Context(), bytes.Repeat([]byte{version}, largeReadLength), 0)
	}
}

func requireOneVersion(t *testing.T, data []byte) {
	t.Helper()
	require.Len(t, data, largeReadLength)
	require.Equal(t, len(data), bytes.Count(data, data[:1]), "bytes of the first version")
}

func TestLargeReadAfterOverwriteHasOneVersion(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	otherPath := f.mount().Path("file")
	writeFile(t, otherPath, strings.Repeat("0", largeReadLength))
	buffer := make([]byte, 4<<20)
	for _, m := range []*harness.Mount{f.mount(), f.mountInPIDNamespace()} {
		descriptor := int(openFile(t, m.Path("file"), os.O_RDONLY).Fd())
		for index := range 3 {
			_, err := unix.Pread(descriptor, buffer[:100], 0)
			require.NoError(t, errors.Join(err, writeDurably(otherPath, 0, strings.Repeat(fmt.Sprint(index+1), largeReadLength))))
			count, err := unix.Pread(descriptor, buffer, 0)
			require.NoError(t, err)
			requireOneVersion(t, buffer[:count])
		}
	}
}

func TestLargeReadBesideOverwritesHasOneVersion(t *testing.T) {
	f := startFixture(t)
	writeFile(t, f.mount().Path("file"), strings.Repeat("0", largeReadLength))
	descriptor, buffer := int(openFile(t, f.mount().Path("file"), os.O_RDONLY).Fd()), make([]byte, largeReadLength)
	defer startLoops(t, f.newOverwriter("file"), func() error { return unix.Fstat(descriptor, &unix.Stat_t{}) })()
	var vectors [][]byte
	for start := 0; start < len(buffer); start += 2500 {
		vectors = append(vectors, buffer[start:][:2500])
	}
	require.NoError(t, findViolation(func(round int64) error {
		read := func() (int, error) { return unix.Pread(descriptor, buffer, 0) }
		if round%2 == 0 {
			read = func() (int, error) { return unix.Preadv(descriptor, vectors, 0) }
		}
		count, err := read()
		requireOneVersion(t, buffer[:max(count, 0)])
		return err
	}))
}

func TestLogIsCopiedBesideOwnTruncations(t *testing.T) {
	path := startFixture(t).mount().Path("log")
	log := openFile(t, path, os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	defer startLoops(t, func() error {
		time.Sleep(200 * time.Microsecond)
		_, err := log.WriteString("record")
		return err
	}, func() error {
		time.Sleep(10 * time.Millisecond)
		return os.Truncate(path, 0)
	})()
	require.NoError(t, findViolation(func(int64) error {
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		_, err = readWithSendfile(t, file)
		return err
	}))
}

func TestSeekFindsEndBesideDropsOfPages(t *testing.T) {
	f := startFixture(t)
	otherPath := f.mount().Path("log")
	writeFile(t, otherPath, "x")
	path := f.mount().Path("log")
	file, reader := openFile(t, path, os.O_RDONLY), int(openFile(t, path, os.O_RDONLY).Fd())
	require.Equal(t, "x", readMapping(t, mapForReading(t, file, 1)))
	read := func() error { return getError(unix.Pread(reader, make([]byte, 1), 1<<20)) }
	defer startLoops(t, read, read)()
	for expected := int64(2); expected < 300; expected++ {
		require.NoError(t, writeDurably(otherPath, os.O_APPEND, "x"))
		offset, err := file.Seek(0, io.SeekEnd)
		require.NoError(t, err)
		require.Equal(t, expected, offset)
	}
}

func listDroppedPages(t *testing.T, mapping []byte) (indexes []int) {
	residency := make([]byte, len(mapping)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	for index, flags := range residency {
		if flags&1 == 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestAppendDropsNoEarlierPage(t *testing.T) {
	const size = 1 << 20
	f := startFixture(t)
	otherPath := f.mount().Path("cache")
	writeFile(t, otherPath, strings.Repeat("0", size))
	file := openFile(t, f.mount().Path("cache"), os.O_RDONLY)
	mapping := mapForReading(t, file, size)
	require.NoError(t, unix.Madvise(mapping, unix.MADV_RANDOM))
	require.NoError(t, errors.Join(unix.Mlock(mapping), writeDurably(otherPath, os.O_APPEND, "x")))
	harness.WaitUntil(t, "the poll has raised the size", func() bool {
		var cached unix.Statx_t
		require.NoError(t, unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached))
		return cached.Size > size
	})
	require.NoError(t, tryFlock(file, unix.LOCK_SH)) // It waits for the end of that refresh.
	require.Empty(t, listDroppedPages(t, mapping))
}

// A pinned page that the kernel drops loses the bytes of its read. mincore(2) shows a drop without that race.
func TestOnlyChangedPagesAreDropped(t *testing.T) {
	const pageCount = 64
	f, pageSize := startFixture(t), os.Getpagesize()
	path := f.mount().Path("image")
	writeFile(t, path, strings.Repeat("0", pageCount*pageSize))
	file, other := openFile(t, path, os.O_RDWR), openFile(t, f.mount().Path("image"), os.O_WRONLY|os.O_SYNC)
	mapping := mapFile(t, file, pageCount*pageSize)
	require.NoError(t, unix.Mlock(mapping)) // Memory pressure must drop no page.
	expected := bytes.Clone(mapping)
	for round, changedPages := range [][]int{{0}, {5, 6, 63}, {6}, {31, 33}} {
		for _, data := range [][]byte{mapping, expected} {
			for offset := 0; offset < len(data); offset += 2 * pageSize {
				data[offset] = byte('a' + round)
			}
		}
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		for _, index := range changedPages {
			writeAt(t, other, fmt.Sprint(round+1), int64(index*pageSize+100))
			expected[index*pageSize+100] = byte('1' + round)
		}
		getOpenStatus(t, file)
		require.Equal(t, changedPages, listDroppedPages(t, mapping), "round %d", round)
		require.True(t, bytes.Equal(expected, mapping), "bytes in round %d", round)
	}
}
