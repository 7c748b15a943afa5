package object

import (
	"io/fs"
	"os"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestObjectGetsItsNameOnlyWhenItIsComplete(t *testing.T) {
	directory, key := openTestDirectory(t), FormatKey(7, 0xabcd000000000002)
	parent := directory.getPath(path.Dir(key))
	require.NoError(t, os.MkdirAll(parent, directoryMode))
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	_, err = unix.InotifyAddWatch(descriptor, parent, unix.IN_CREATE|unix.IN_MODIFY)
	require.NoError(t, err)

	require.NoError(t, directory.PutObject(t.Context(), key, []byte("data")))
	events := make([]byte, 4096)
	length, err := unix.Read(descriptor, events)
	require.NoError(t, err)
	require.NotContains(t, string(events[:length]), path.Base(key))
	require.ErrorIs(t, directory.PutObject(t.Context(), key, []byte("other data")), fs.ErrExist)
	require.Equal(t, map[string]int64{key: 4}, listSizes(t, directory, Prefix))

	number, _, isObject := ParseKey(getTemporaryKey(key))
	require.True(t, isObject && number == 7, "a sweep finds what a crash has left")
}
