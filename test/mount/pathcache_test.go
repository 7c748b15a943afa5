package mount

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/server"
)

// A lookup leaves more than half of a lease, so with the cache no attempt is quick. Without it, only load can delay one.
func TestRenameDoesNotWaitForPausedMountWithoutPathCache(t *testing.T) {
	const maxAttemptCount = 5
	f := startFixture(t)
	m, fileSystem := f.mount("--disable-path-cache"), f.openFileSystem()
	for attempt := range maxAttemptCount {
		directory := fmt.Sprint("directory", attempt)
		_, err := fileSystem.MkdirAll(t.Context(), directory+"/child", 0o755)
		require.NoError(t, err)
		require.DirExists(t, m.Path(directory+"/child"))
		m.SendSignal(syscall.SIGSTOP)
		start := time.Now()
		err = fileSystem.Rename(t.Context(), directory, directory+"-renamed")
		duration := time.Since(start)
		m.SendSignal(syscall.SIGCONT)
		require.NoError(t, err)
		if duration < server.LeaseDuration/4 {
			return
		}
	}
	t.Fatalf("each of %d renames waited for the paused mount", maxAttemptCount)
}

// TestWithPathCache repeats tests of path resolution with the path cache, which fixture.mount enables for these subtests.
func TestWithPathCache(t *testing.T) {
	t.Parallel()
	t.Run("OtherMountSeesEachChangeAtOnce", TestOtherMountSeesEachChangeAtOnce)
	t.Run("RacingCreates", TestRacingCreates)
	t.Run("StatOfRemotelyReplacedNameIsNeverStale", TestStatOfRemotelyReplacedNameIsNeverStale)
	t.Run("StatNeverReusesEarlierLookup", TestStatNeverReusesEarlierLookup)
	t.Run("RenameOfRemotelyMovedDirectoryIsNotStale", TestRenameOfRemotelyMovedDirectoryIsNotStale)
	t.Run("EachSuccessfulRenameMovesTheName", TestEachSuccessfulRenameMovesTheName)
	t.Run("LookupOfFormerAncestorIsNotALoop", TestLookupOfFormerAncestorIsNotALoop)
	t.Run("RenameHasTheResultOfOneInstant", TestRenameHasTheResultOfOneInstant)
	t.Run("RenameIsNotStaleWhileTheTargetLeavesTheSource", TestRenameIsNotStaleWhileTheTargetLeavesTheSource)
	t.Run("FailedRenameDoesNotAffectTheNextOne", TestFailedRenameDoesNotAffectTheNextOne)
	t.Run("RefusedRenameKeepsBothDentries", TestRefusedRenameKeepsBothDentries)
	t.Run("LookupDuringRenameOfItsDirectoryToItself", TestLookupDuringRenameOfItsDirectoryToItself)
	t.Run("Permissions", TestPermissions)
}
