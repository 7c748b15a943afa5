package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

func TestKnownBugExtensionKeepsMappedBytesPastEnd(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.mount()
	var violation error
	for name, extendFile := range map[string]func(*os.File) error{
		"ftruncate": func(file *os.File) error { return file.Truncate(1000) },
		"fallocate": func(file *os.File) error { return unix.Fallocate(int(file.Fd()), 0, 0, 1000) },
	} {
		file := openFile(t, m.Path(name), os.O_CREATE|os.O_RDWR)
		writeAt(t, file, "a", 99)
		copy(mapFile(t, file, 4096), bytes.Repeat([]byte("X"), 4096))
		require.NoError(t, errors.Join(extendFile(file), file.Sync()))
		data, err := os.ReadFile(other.Path(name))
		require.NoError(t, err)
		require.Len(t, data, 1000)
		if byteCount := bytes.Count(data[100:], []byte("X")); byteCount > 0 {
			violation = errors.Join(violation, fmt.Errorf("%s added %d nonzero bytes", name, byteCount))
		}
	}
	knownbug.ExpectFailure(t, "extension-keeps-mapped-bytes-past-end", violation)
}
