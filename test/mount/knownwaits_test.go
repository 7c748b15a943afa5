package mount

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// This is the check of xfstests generic/568.
func TestKnownBugFallocateReservesNoSpace(t *testing.T) {
	const size = 64 << 10
	path := startFixture(t).mount().Path("file")
	file := openFile(t, path, os.O_CREATE|os.O_RDWR)
	require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, size))
	allocatedBlockCount := getStatus(t, path).Blocks
	writeAt(t, file, strings.Repeat("x", size), 0)
	require.NoError(t, file.Sync())
	var violation error
	if blockCount := getStatus(t, path).Blocks; blockCount > allocatedBlockCount {
		violation = fmt.Errorf("a write to the allocated range has raised st_blocks from %d to %d", allocatedBlockCount, blockCount)
	}
	knownbug.RequireFailure(t, "fallocate-reserves-no-space", violation)
}

// This is TestRenameDoesNotWaitForItsOwnPermissionRefresh for a thread whose system call the mount cannot read.
func TestKnownBugInvisibleRenameWaitsForItsOwnHelper(t *testing.T) {
	const refreshTimeout, minOtherCount = 5 * time.Second, 500
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mountInPIDNamespace(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir -p queued/shot running`, m.Directory)
	paths := [2]string{"queued/shot", "running/shot"}
	var otherCount atomic.Int64
	var loops []func() error
	for index, path := range paths {
		loops = append(loops, func() error {
			return ignoreErrnos(other.Rename(t.Context(), path, paths[1-index]), syscall.ENOENT)
		}, func() error {
			change := client.AttributeChange{Fields: client.FieldMode, Mode: 0o700 | uint32(otherCount.Add(1)%0o100)}
			_, err := other.SetAttr(t.Context(), path, change)
			return ignoreErrnos(err, syscall.ENOENT)
		}, func() error {
			return ignoreErrnos(unix.Stat(m.Path(path+"/frame"), new(unix.Stat_t)), syscall.ENOENT, syscall.ESTALE)
		})
	}
	defer startLoops(t, loops...)()
	knownbug.ExpectFailure(t, "rename-waits-for-own-helper", findViolation(func(round int64) error {
		startedAt, formerCount := time.Now(), otherCount.Load()
		require.NoError(t, ignoreErrnos(unix.Rename(m.Path(paths[round%2]), m.Path(paths[1-round%2])), syscall.ENOENT, syscall.ESTALE))
		// A stall of the machine or of the servers also stops the other client.
		if duration := time.Since(startedAt); duration >= refreshTimeout && otherCount.Load()-formerCount >= minOtherCount {
			return fmt.Errorf("rename %d has taken %v", round, duration)
		}
		return nil
	}))
}
