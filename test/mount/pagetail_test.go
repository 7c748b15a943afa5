package mount

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestExtensionZeroesMappedBytesPastEnd(t *testing.T) {
	f := startSerialFixture(t)
	m, other := f.mount(), f.mount()
	for name, extendFile := range map[string]func(*os.File) error{
		"ftruncate": func(file *os.File) error { return file.Truncate(1000) },
		"fallocate": func(file *os.File) error { return unix.Fallocate(int(file.Fd()), 0, 0, 1000) },
	} {
		for _, isWritten := range []bool{true, false} {
			name := fmt.Sprint(name, isWritten)
			file := openFile(t, m.Path(name), os.O_CREATE|os.O_RDWR)
			if isWritten {
				writeAt(t, file, "a", 99)
			} else {
				require.NoError(t, file.Truncate(100))
			}
			mapping := mapFile(t, file, 4096)
			copy(mapping, strings.Repeat("X", 4096))
			require.NoError(t, errors.Join(extendFile(file), file.Sync()))
			expected := strings.Repeat("X", 100) + string(make([]byte, 900))
			requireText(t, expected, other.Path(name))
			require.Equal(t, expected, string(mapping[:1000]))
		}
	}
}

func TestExtensionKeepsStoreAfterItsCommit(t *testing.T) {
	const finalSize = 300
	f := startSerialFixture(t)
	path, fileSystem := f.mount().Path("file"), f.openFileSystem()
	writeFile(t, path, "X")
	file := openFile(t, path, os.O_RDWR)
	mapping, result := mapFile(t, file, finalSize), make(chan error, 1)
	for size := uint64(2); size <= finalSize; size++ {
		mapping[0] = 'X'
		go func() { result <- file.Truncate(int64(size)) }()
		for isCommitted := false; !isCommitted && len(result) == 0; {
			info, err := fileSystem.Stat(t.Context(), "/file")
			require.NoError(t, err)
			isCommitted = info.Attributes.Size == size
		}
		mapping[size-1] = 'X'
		require.NoError(t, <-result)
	}
	require.NoError(t, file.Sync())
	requireText(t, strings.Repeat("X", finalSize), path)
}
