package mount

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A mkdir or a rename gives a moved directory a temporary alias, which a stat replaces by a move. That move fails
// while another rename holds the kernel's mutex, and the stat must then use its one retry for an alias.
func TestStatBelowMovedDirectoryIsNeverStale(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir -p d/e top/p1 top/p2 x y; touch x/f`, m.Directory)
	var isDone atomic.Bool
	var group errgroup.Group
	var position atomic.Int64
	getParent := func(offset int64) string { return [...]string{".", "top/p1", "top/p2"}[(position.Load()+offset)%3] }
	repeatUntilDone := func(name string, call func() error) {
		group.Go(func() (err error) {
			for !isDone.Load() && err == nil {
				if err = ignoreErrnos(call(), syscall.ENOENT, syscall.EEXIST); err != nil {
					err = fmt.Errorf("%s: %w", name, err)
				}
			}
			isDone.Store(true)
			return err
		})
	}
	repeatUntilDone("move", func() error {
		defer time.Sleep(5 * time.Millisecond)
		defer position.Add(1)
		return other.Rename(t.Context(), getParent(0)+"/d", getParent(1)+"/d")
	})
	repeatUntilDone("rename", func() error {
		return errors.Join(unix.Rename(m.Path("x/f"), m.Path("y/f")), unix.Rename(m.Path("y/f"), m.Path("x/f")))
	})
	// The retry of a relative path starts in the same directory as the lookup that failed.
	parent := openFile(t, m.Path("top/p1"), os.O_RDONLY)
	for range 3 {
		repeatUntilDone("relative stat", func() error { return unix.Fstatat(int(parent.Fd()), "d/e", &unix.Stat_t{}, 0) })
		repeatUntilDone("mkdir", func() error { return unix.Mkdir(m.Path(getParent(0)+"/d/e"), 0o755) })
		repeatUntilDone("stat", func() error { return unix.Stat(m.Path(getParent(0)+"/d/e"), &unix.Stat_t{}) })
	}
	defer time.AfterFunc(5*time.Second, func() { isDone.Store(true) }).Stop()
	require.NoError(t, group.Wait())
}

// The thread's lookup of the parent belongs to an earlier call, so it must not make the retry look like a repetition.
func TestRelativeStatAfterFailedAbsoluteStatIsNeverStale(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir -p p x y; touch x/f`, m.Directory)
	var isDone atomic.Bool
	var renames errgroup.Group
	renames.Go(func() (err error) { // This keeps the kernel's rename mutex locked, so that moves fail.
		for !isDone.Load() && err == nil {
			err = errors.Join(unix.Rename(m.Path("x/f"), m.Path("y/f")), unix.Rename(m.Path("y/f"), m.Path("x/f")))
		}
		return err
	})
	defer func() {
		isDone.Store(true)
		require.NoError(t, renames.Wait())
	}()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	parent := openFile(t, m.Path("p"), os.O_RDONLY)
	for index := range 20 {
		name := fmt.Sprint("d", index)
		require.NoError(t, unix.Mkdir(m.Path(name), 0o755))
		openFile(t, m.Path(name), os.O_RDONLY) // The kernel keeps this dentry.
		require.ErrorIs(t, unix.Stat(m.Path("p/"+name), &unix.Stat_t{}), syscall.ENOENT)
		require.NoError(t, other.Rename(t.Context(), name, "p/"+name))
		require.NoError(t, unix.Fstatat(int(parent.Fd()), name, &unix.Stat_t{}, 0))
	}
}

func TestOpenDirectoryGetsItsPathAfterAPostponedMove(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir -p a/d b`, m.Directory)
	held := openFile(t, m.Path("a/d"), os.O_RDONLY)
	for _, move := range [][2]string{{"a/d", "b/d"}, {"b/d", "a/d"}} {
		require.NoError(t, other.Rename(t.Context(), move[0], move[1]))
		require.Eventually(t, func() bool {
			statErr := unix.Stat(m.Path(move[1]), &unix.Stat_t{})
			path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", held.Fd()))
			return statErr == nil && err == nil && path == m.Path(move[1])
		}, 20*time.Second, 100*time.Millisecond, "move to %s", move[1])
	}
}

// The source exists only as the parent of the target, so a local disk reports EINVAL or ENOENT.
func TestRenameOfDirectoryOntoItsOwnFileIsACycle(t *testing.T) {
	m := startFixture(t).mount()
	runScript(t, `cd "$1"; mkdir f g; touch f/c`, m.Directory)
	defer startLoops(t, func() error {
		return errors.Join(unix.Rename(m.Path("f"), m.Path("g/a")), unix.Rename(m.Path("g/a"), m.Path("f")))
	})()
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); {
		require.Contains(t, []error{syscall.EINVAL, syscall.ENOENT}, unix.Rename(m.Path("g/a"), m.Path("f/c")))
	}
}

// The lookup of the source has the target's name, and the kernel's ancestry of its parent is often out of date.
func TestRenameToAnAncestorIsNotStaleWhileTheParentMoves(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir -p top/parent outside`, m.Directory)
	var movers []func() error
	for _, move := range [][2]string{{"top/parent", "outside/parent"}, {"outside/parent", "top/parent"}} {
		movers = append(movers, func() error { return ignoreErrnos(other.Rename(t.Context(), move[0], move[1]), syscall.ENOENT) })
	}
	defer startLoops(t, movers...)()
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); {
		require.ErrorIs(t, unix.Rename(m.Path("top/parent/absent"), m.Path("top/absent")), syscall.ENOENT)
	}
}
