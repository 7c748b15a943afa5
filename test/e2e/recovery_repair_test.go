package e2e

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
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// recoveryFixture is the file system "s", with the directory /lost in the partition that will lose mutations.
type recoveryFixture struct {
	*harness.Cluster
	partitionID, rangeStart uint64
}

func startRecoveryFixture(t *testing.T) (f recoveryFixture) {
	f.Cluster = harness.StartCluster(t, localcluster.Config{})
	f.RequireSuccess("fs", "create", "s", "--open-partitions", "2")
	harness.WaitUntil(t, "the file system has two partitions", func() bool {
		partitions := harness.RunJSON[partitionList](f.CLI, "partition", "list", "s").Partitions
		tail := partitions[len(partitions)-1]
		f.partitionID, f.rangeStart = tail.ID, tail.Start
		return len(partitions) > 1 && tail.State == "open"
	})
	f.makeDirectoryInPartition("s:/lost", true)
	return f
}

func (f recoveryFixture) makeDirectoryInPartition(path string, isLostPartition bool) {
	attemptCount := 0
	harness.WaitUntil(f.T, "a directory is placed in the required partition", func() bool {
		attemptCount++
		candidate := fmt.Sprint(path, "-candidate-", attemptCount)
		f.RequireSuccess("mkdir", candidate)
		isPlaced := statEntry(f.CLI, candidate).Inode >= f.rangeStart == isLostPartition
		if isPlaced {
			f.RequireSuccess("mv", "-T", candidate, path)
		}
		return isPlaced
	})
}

// loseMutations recovers the partition from a replica that has everything before mutate, and nothing of mutate.
func (f recoveryFixture) loseMutations(mutate func()) {
	f.loseMajorityAfter(mutate)
	harness.WaitUntil(f.T, "the partition is recovered", func() bool {
		return f.Run("partition", "recover", "s", fmt.Sprint(f.partitionID), "--stopped-servers", "server-2,server-3", "--accept-data-loss").ExitCode == 0
	})
	f.RestartNodes("server-2", "server-3")
	// The other partition lacked its majority too, so the command could not check the file system.
	harness.WaitUntil(f.T, "the unchecked recovery is the only problem", func() bool {
		problems := harness.RunJSON[status](f.CLI, "status").Problems
		return len(problems) == 1 && strings.Contains(problems[0].Summary, "link counts are unchecked: 1.")
	})
}

func (f recoveryFixture) loseMajorityAfter(mutate func()) {
	harness.WaitUntil(f.T, "fsck compares every replica", func() bool {
		return strings.Contains(f.Run("fsck", "--json").Stdout, `"warnings": []`)
	})
	require.NoError(f.T, f.Terminate("server-1"))
	mutate()
	require.NoError(f.T, f.Kill("server-2"))
	require.NoError(f.T, f.Kill("server-3"))
	f.RestartNodes("server-1")
}

func TestOneSidedOperationsAreRepairable(t *testing.T) {
	t.Parallel()
	f := startRecoveryFixture(t)
	f.makeDirectoryInPartition("s:/shot", false)
	f.makeDirectoryInPartition("s:/dangling", false)
	f.RequireSuccess("touch", "s:/shot/frame", "s:/file")
	directory, file := statEntry(f.CLI, "s:/shot").Inode, statEntry(f.CLI, "s:/file").Inode
	f.loseMutations(func() {
		f.makeDirectoryInPartition("s:/dangling/directory1", true)
		f.makeDirectoryInPartition("s:/dangling/directory2", true)
		f.makeDirectoryInPartition("s:/dangling/directory3", true)
		f.RequireSuccess("touch", "s:/lost/file1", "s:/lost/file2", "s:/lost/file3")
		f.RequireSuccess("mv", "s:/lost/file1", "s:/lost/file2", "s:/lost/file3", "s:/dangling")
		f.RequireSuccess("mv", "s:/shot", "s:/file", "s:/lost")
		f.RequireSuccess("du", "s:/") // Waits until every intent is resolved.
	})
	require.Contains(t, f.RequireFailure(1, "problems", "fsck", "s").Stdout, fmt.Sprintf("inode %d lacks 1", directory))
	f.RequireFailure(1, "problems", "fsck", "s", "--link-orphans")

	t.Run("name without inode in a mount", func(t *testing.T) {
		harness.SkipWithoutFUSE(t)
		m := f.StartMount("s")
		require.ErrorIs(t, syscall.Access(m.Path("dangling/file3"), 0), syscall.ESTALE)
		require.NoError(t, syscall.Unlink(m.Path("dangling/file3")))
		require.NoError(t, syscall.Rmdir(m.Path("dangling/directory3")))
	})
	t.Run("name without inode", func(t *testing.T) {
		c := f.ForTest(t)
		c.RequireFailure(1, "ESTALE", "du", "s:/dangling")
		c.RequireSuccess("rm", "s:/dangling/file1")
		c.RequireFailure(1, "EISDIR", "rm", "s:/dangling/directory1")
		c.RequireSuccess("rm", "-d", "s:/dangling/directory1")
		c.RequireSuccess("rm", "-r", "s:/dangling")
	})
	t.Run("inode without name", func(t *testing.T) {
		c := f.ForTest(t)
		// Only uid 0 may enter the directory, and the commands run as the user of the test.
		fileSystem, err := c.Dial(client.Config{}).OpenFileSystem(t.Context(), "s")
		require.NoError(t, err)
		require.NoError(t, fileSystem.WithCredentials(client.Credentials{}).Chmod(t.Context(), "/lost+found", 0o777))
		c.RequireSuccess("mv", fmt.Sprint("s:/lost+found/", directory, "-1"), "s:/shot")
		c.RequireSuccess("stat", "s:/shot/frame")
		c.RequireSuccess("rm", fmt.Sprint("s:/lost+found/", file, "-1"))
		// The discarded replicas are stray until their servers have deleted them.
		harness.WaitUntil(t, "fsck finds no problem", func() bool { return c.Run("fsck", "s").ExitCode == 0 })
	})
}

func TestUsageIncludesLinkedOrphans(t *testing.T) {
	t.Parallel()
	f := startRecoveryFixture(t)
	f.makeDirectoryInPartition("s:/shot", false)
	f.RequireSuccess("touch", "s:/file", "s:/shot/frame", "s:/linked")
	f.loseMutations(func() {
		f.makeDirectoryInPartition("s:/lost/directory", true)
		f.RequireSuccess("mv", "s:/file", "s:/shot", "s:/linked", "s:/lost/directory")
		f.RequireSuccess("ln", "s:/lost/directory/linked", "s:/lost/directory/second")
		f.RequireSuccess("du", "s:/") // Waits until every intent is resolved.
	})
	f.RequireFailure(1, "problems", "fsck", "s", "--link-orphans")
	harness.WaitUntil(t, "the usage has every inode that a walk finds", func() bool {
		type usage struct {
			InodeCount uint64 `json:"inode_count"`
		}
		return harness.RunJSON[[]usage](f.CLI, "du", "-s", "--cached", "s:/")[0] == harness.RunJSON[[]usage](f.CLI, "du", "-s", "s:/")[0]
	})
}

func TestUncheckedRecoveryFailsTheCheck(t *testing.T) {
	t.Parallel()
	f, source, dataDirectory := startRecoveryFixture(t), t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "frame"), []byte("pixels"), 0o644))
	f.RequireSuccess("sync", source, "s:/shot", "--data-dir", dataDirectory)
	f.loseMutations(func() {})
	f.RequireFailure(1, "unchecked recovery", "fsck", "s")
	objects, err := filepath.Glob(dataDirectory + "/*/objects/*/*/*-*")
	require.NoError(t, err)
	require.NoError(t, os.Remove(objects[0]))
	require.Contains(t, f.RequireFailure(1, "problems", "fsck", "s", "--link-orphans").Stdout, `"/shot/frame"`)
}

func TestDuplicateNamesAreRepairable(t *testing.T) {
	t.Parallel()
	f := startRecoveryFixture(t)
	f.makeDirectoryInPartition("s:/lost/local-directory", true)
	f.makeDirectoryInPartition("s:/remote-directory", false)
	f.RequireSuccess("touch", "s:/lost/local-file", "s:/remote-file", "s:/lost/local-directory/frame", "s:/remote-directory/frame")
	f.RequireSuccess("mv", "s:/remote-file", "s:/remote-directory", "s:/lost")
	f.RequireSuccess("du", "s:/") // Waits until every intent is resolved.
	f.loseMutations(func() {
		f.RequireSuccess("mv", "s:/lost/local-file", "s:/lost/remote-file", "s:/lost/local-directory", "s:/lost/remote-directory", "s:/")
		f.RequireSuccess("du", "s:/")
	})
	report := f.RequireFailure(1, "problems", "fsck", "s", "--link-orphans").Stdout
	require.Equal(t, 4, strings.Count(report, "1 more dentries than links"), report)
	harness.WaitUntil(t, "fsck finds no problem", func() bool { return f.Run("fsck", "s").ExitCode == 0 })
	f.RequireSuccess("rm", "s:/lost/local-file", "s:/remote-file")
	f.RequireSuccess("stat", "s:/local-file", "s:/lost/remote-file", "s:/lost/local-directory/frame", "s:/remote-directory/frame")
	f.RequireFailure(1, "ENOENT", "stat", "s:/local-directory")
	f.RequireFailure(1, "ENOENT", "stat", "s:/lost/remote-directory")
}

// Each removal would delete a file that has another name.
func TestRemovalsWaitForTheCheckAfterARecovery(t *testing.T) {
	t.Parallel()
	f := startRecoveryFixture(t)
	f.RequireSuccess("touch", "s:/lost/unlinked", "s:/lost/batched", "s:/lost/replaced", "s:/lost/moved", "s:/lost/linked", "s:/remote", "s:/other")
	f.RequireSuccess("mv", "s:/remote", "s:/lost")
	f.RequireSuccess("du", "s:/") // Waits until every intent is resolved.
	f.loseMutations(func() {
		f.RequireSuccess("mv", "s:/lost/unlinked", "s:/lost/batched", "s:/lost/replaced", "s:/lost/moved", "s:/lost/remote", "s:/")
		f.RequireSuccess("ln", "s:/lost/linked", "s:/linked")
		f.RequireSuccess("du", "s:/")
	})
	fileSystem, err := f.Dial(client.Config{Timeout: 5 * time.Minute}).OpenFileSystem(t.Context(), "s")
	require.NoError(t, err)
	ctx, directory := t.Context(), statEntry(f.CLI, "s:/lost").Inode
	var removals errgroup.Group
	for _, path := range []string{"/lost/unlinked", "/lost/remote", "/linked"} {
		removals.Go(func() error { return fileSystem.Unlink(ctx, path) })
	}
	removals.Go(func() error { return fileSystem.UnlinkBatch(ctx, directory, []string{"batched", "absent"})[0] })
	removals.Go(func() error { return fileSystem.Rename(ctx, "/other", "/lost/replaced") })
	removals.Go(func() error {
		return errors.Join(fileSystem.Rename(ctx, "/lost/moved", "/second"), fileSystem.Unlink(ctx, "/second"))
	})
	f.RequireSuccess("touch", "s:/lost/new")
	f.RequireFailure(1, "link counts are unchecked", "dump", "s", t.TempDir()+"/dump")
	f.RequireFailure(1, "problems", getSuggestedArguments(f.Cluster, waitForProblem(f.Cluster, "unchecked"))...)
	require.NoError(t, removals.Wait())
	f.RequireSuccess("stat", "s:/unlinked", "s:/batched", "s:/replaced", "s:/moved", "s:/remote", "s:/lost/linked")
	waitForHealth(f.CLI, "healthy")
	harness.WaitUntil(t, "fsck finds no problem", func() bool { return f.Run("fsck", "s").ExitCode == 0 })
}

func TestLastRecoveryChecksTheFileSystem(t *testing.T) {
	t.Parallel()
	f := startRecoveryFixture(t)
	f.RequireSuccess("touch", "s:/lost/file", "s:/file")
	f.loseMajorityAfter(func() {})
	for _, partition := range harness.RunJSON[partitionList](f.CLI, "partition", "list", "s").Partitions {
		harness.WaitUntil(t, "the partition is recovered", func() bool {
			return f.Run("partition", "recover", "s", fmt.Sprint(partition.ID), "--stopped-servers", "server-2,server-3", "--accept-data-loss").ExitCode == 0
		})
	}
	f.RequireSuccess("rm", "s:/lost/file", "s:/file")
}

func TestSurplusNameBesideADanglingNameIsRepaired(t *testing.T) {
	t.Parallel()
	f := startRecoveryFixture(t)
	f.RequireSuccess("touch", "s:/lost/old")
	f.loseMutations(func() {
		f.RequireSuccess("touch", "s:/lost/new")
		f.RequireSuccess("mv", "s:/lost/new", "s:/lost/old", "s:/")
		f.RequireSuccess("du", "s:/") // Waits until every intent is resolved.
	})
	f.RequireFailure(1, "Raised the link count", "fsck", "s", "--link-orphans")
	f.RequireSuccess("rm", "s:/lost/old")
	f.RequireSuccess("stat", "s:/old")
}

// The recovery brings back a name of a file that another partition has in its trash, under a later name.
func TestRecoveredNameOfAFileInTheTrashIsRepaired(t *testing.T) {
	t.Parallel()
	f := startRecoveryFixture(t)
	f.RequireSuccess("touch", "s:/file")
	f.RequireSuccess("mv", "s:/file", "s:/lost")
	f.RequireSuccess("du", "s:/") // Waits until every intent is resolved.
	f.loseMutations(func() {
		f.RequireSuccess("mv", "s:/lost/file", "s:/")
		f.RequireSuccess("rm", "s:/file")
		f.RequireSuccess("du", "s:/")
	})
	f.RequireFailure(1, "Raised the link count", "fsck", "s", "--link-orphans")
	f.RequireSuccess("trash", "restore", "s:/file")
	f.RequireSuccess("rm", "s:/file")
	f.RequireSuccess("stat", "s:/lost/file")
	harness.WaitUntil(t, "fsck finds no problem", func() bool { return f.Run("fsck", "s").ExitCode == 0 })
}

// loseParentChange moves /first/shot to /second/shot, and loses the change of its parent pointer.
func (f recoveryFixture) loseParentChange() {
	f.makeDirectoryInPartition("s:/first", false)
	f.makeDirectoryInPartition("s:/second", false)
	f.makeDirectoryInPartition("s:/first/shot", true)
	f.makeDirectoryInPartition("s:/first/shot/inner", false)
	f.RequireSuccess("touch", "s:/first/file", "s:/second/file")
	f.RequireSuccess("du", "s:/") // Waits until every intent is resolved.
	f.loseMutations(func() {
		f.RequireSuccess("mv", "s:/first/shot", "s:/second")
		f.RequireSuccess("du", "s:/")
	})
}

func TestWrongParentIsRepaired(t *testing.T) {
	t.Parallel()
	f := startRecoveryFixture(t)
	f.loseParentChange()
	f.RequireFailure(1, "problems", "fsck", "s", "--link-orphans")
	require.Equal(t, statEntry(f.CLI, "s:/second/file").Inode, statEntry(f.CLI, "s:/second/shot/../file").Inode)
	f.RequireFailure(1, "EINVAL", "mv", "s:/second", "s:/second/shot/inner")
	harness.WaitUntil(t, "fsck finds no problem", func() bool { return f.Run("fsck", "s").ExitCode == 0 })
}

func TestFormerParentIsNotUsedBeforeTheCheck(t *testing.T) {
	t.Parallel()
	f := startRecoveryFixture(t)
	f.loseParentChange()
	f.RequireSuccess("mv", "s:/first", "s:/former") // Waits for the leases of the former leader.
	f.RequireFailure(75, "was recovered", "mv", "--timeout", "1s", "s:/second", "s:/second/shot/inner")
	f.RequireFailure(75, "unavailable", "rm", "--timeout", "1s", "s:/second/shot/../file")
	harness.WaitUntil(t, "fsck finds no problem", func() bool { return f.Run("fsck", "s", "--link-orphans").ExitCode == 0 })
	f.RequireSuccess("stat", "s:/former/file", "s:/second/shot/inner")
}

func TestSecondNameOfADirectoryIsNotUsedBeforeTheCheck(t *testing.T) {
	t.Parallel()
	f := startRecoveryFixture(t)
	f.makeDirectoryInPartition("s:/shot", false)
	f.makeDirectoryInPartition("s:/unmoved", false)
	f.RequireSuccess("touch", "s:/shot/frame", "s:/unmoved/frame")
	f.RequireSuccess("mv", "s:/shot", "s:/unmoved", "s:/lost")
	f.RequireSuccess("du", "s:/") // Waits until every intent is resolved.
	f.loseMutations(func() {
		f.RequireSuccess("mv", "s:/lost/shot", "s:/")
		f.RequireSuccess("du", "s:/")
	})
	for _, path := range []string{"s:/lost/shot", "s:/lost"} {
		f.RequireFailure(75, "unavailable", "rm", "-r", "--timeout", "1s", path)
		f.RequireSuccess("stat", "s:/shot/frame", "s:/lost/unmoved/frame")
	}
	f.RequireFailure(1, "Removed the second name", "fsck", "s", "--link-orphans")
	f.RequireSuccess("rm", "-r", "s:/lost")
	f.RequireSuccess("stat", "s:/shot/frame")
}

// The partition of /lost/inner loses its move to the root, while the move of /outer below it survives.
func TestCycleIsRepaired(t *testing.T) {
	t.Parallel()
	f := startRecoveryFixture(t)
	f.makeDirectoryInPartition("s:/outer", false)
	f.makeDirectoryInPartition("s:/innermost", false)
	f.makeDirectoryInPartition("s:/lost/inner", true)
	f.RequireSuccess("mv", "s:/innermost", "s:/lost/inner")
	f.RequireSuccess("mv", "s:/lost", "s:/outer")
	f.RequireSuccess("du", "s:/") // Waits until every intent is resolved.
	f.loseMutations(func() {
		f.RequireSuccess("mv", "s:/outer/lost/inner", "s:/")
		f.RequireSuccess("mv", "s:/outer", "s:/inner/innermost")
		f.RequireSuccess("du", "s:/")
	})
	require.Contains(t, f.RequireFailure(1, "problems", "fsck", "s").Stdout, "its own ancestor")
	harness.WaitUntil(t, "fsck finds no problem", func() bool { return f.Run("fsck", "s", "--link-orphans").ExitCode == 0 })
}
