package mount

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestSeekToEvictedPageIsExact(t *testing.T) {
	const entryCount, dotCount = 36_000, 2
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	getName := func(index int) string { return fmt.Sprintf("%05d", index) }
	requests := make([]client.CreateRequest, entryCount)
	for index := range requests {
		requests[index].Path = getName(index)
	}
	other.CreateBatch(t.Context(), client.RootInode, requests)
	directory := openFile(t, m.Directory, os.O_RDONLY)
	names, err := directory.Readdirnames(0)
	require.NoError(t, err)
	require.Len(t, names, entryCount)
	readNameAt := func(index int) ([]string, error) {
		_, err := directory.Seek(int64(dotCount+index), io.SeekStart)
		require.NoError(t, err)
		buffer := make([]byte, 32)
		size, err := unix.Getdents(int(directory.Fd()), buffer)
		_, _, names := unix.ParseDirent(buffer[:max(size, 0)], 1, nil)
		return names, err
	}

	require.NoError(t, other.Unlink(t.Context(), getName(1100)))
	require.NoError(t, other.Unlink(t.Context(), getName(1999)))
	for index := range requests {
		requests[index].Path = fmt.Sprint(getName(1200), ".", index)
	}
	other.CreateBatch(t.Context(), client.RootInode, requests[:1500])
	for index, expected := range map[int]int{1500: 1500, 1100: 1101, 1201: 1201, 1999: 2000, 500: 500, 501: 501, 2500: 2500, 35_000: 35_000} {
		names, err = readNameAt(index)
		require.NoError(t, err)
		require.Equal(t, []string{getName(expected)}, names)
	}
	_, err = directory.Seek(dotCount+1000, io.SeekStart)
	require.NoError(t, err)
	names, err = directory.Readdirnames(0)
	require.NoError(t, err)
	require.Len(t, names, entryCount-1000-2)
}
