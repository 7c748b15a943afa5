package mount

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInvisibleFstatAfterTruncationRaisesKernelSize(t *testing.T) {
	skipUnlessRoot(t)
	f, text := startFixture(t), strings.Repeat("b", 50)
	path, otherPath := f.mountInPIDNamespace().Path("file"), f.mount().Path("file")
	writeFile(t, path, strings.Repeat("a", 100))
	file := openFile(t, path, os.O_RDWR)
	require.EqualValues(t, 100, getOpenStatus(t, file).Size)
	require.NoError(t, errors.Join(file.Truncate(0), writeDurably(otherPath, os.O_APPEND, text)))
	require.EqualValues(t, len(text), getOpenStatus(t, file).Size)
	// A system call gives EFAULT where a load would get SIGBUS.
	copyPath := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.WriteFile(copyPath, mapFile(t, file, len(text)), 0o644))
	requireText(t, text, copyPath)
}

func TestInvisibleLocksDoNotStallTruncation(t *testing.T) {
	skipUnlessRoot(t)
	file := openFile(t, startFixture(t).mountInPIDNamespace().Path("file"), os.O_CREATE|os.O_RDWR)
	locked := openFile(t, file.Name(), os.O_RDONLY)
	relock := func() error { return errors.Join(tryFlock(locked, syscall.LOCK_SH), tryFlock(locked, syscall.LOCK_UN)) }
	defer startLoops(t, relock, relock, relock)()
	var violation error
	for round := 0; round < 300 && violation == nil; round++ {
		start := time.Now()
		_, err := file.WriteAt(make([]byte, 1000), 0)
		if violation = errors.Join(err, file.Truncate(0)); time.Since(start) > time.Second {
			violation = fmt.Errorf("a pwrite and an ftruncate took %v", time.Since(start).Round(time.Second))
		}
	}
	require.NoError(t, violation)
}
