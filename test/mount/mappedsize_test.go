package mount

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestTruncationBesideExtensionsDiscardsMappedWrites(t *testing.T) {
	const size = 100
	f := startSerialFixture(t)
	path, fileSystem := f.mount().Path("file"), f.openFileSystem()
	writeFile(t, path, "h")
	file, data := openFile(t, path, os.O_RDWR), make([]byte, 1)
	mapping := mapFile(t, file, size)
	lookUp := func() error { return tryOpen(path, unix.O_PATH) }
	extendFile := func() error {
		info, err := fileSystem.Stat(t.Context(), "/file")
		if err == nil && info.Attributes.Size < size {
			_, err = fileSystem.SetAttr(t.Context(), "/file", client.AttributeChange{Fields: client.FieldSize, Size: size})
		}
		return err
	}
	defer startLoops(t, lookUp, lookUp, extendFile)()
	for range 50 {
		writeAt(t, file, "t", size-1)
		mapping[1] = 'X'
		require.NoError(t, errors.Join(file.Truncate(1), extendFile(), file.Sync()))
		_, err := file.ReadAt(data, 1)
		require.NoError(t, err)
		require.Zero(t, data[0])
	}
}
