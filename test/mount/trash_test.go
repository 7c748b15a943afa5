package mount

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTrashRestoresWhatAMountHasRemoved(t *testing.T) {
	f := startTinyFixture(t)
	m, other := f.mount(), f.mount()
	runScript(t, `cd "$1"; mkdir shot; cd shot
		for take in 1 2 3 4; do mkdir -m 750 $take; for frame in 1 2 3 4 5 6; do echo $take$frame >$take/$frame; done; done
		ln 1/1 2/link; ln -s 1/2 symlink; truncate -s 1M sparse; touch -d 2020-01-02 3 4/4`, m.Directory)
	const describe = `cd "$1"; find shot -printf '%p %i %y %m %U %n %s %T@ %l\n' | sort; find shot -type f | sort | xargs cksum`
	expected := runScript(t, describe, m.Directory)

	runScript(t, `rm -rf "$1"`, m.Path("shot"))
	f.RequireSuccess("gc", fileSystemName, "--data-dir", f.dataDirectory, "--retention", "0", "--sweep")
	require.Contains(t, f.RequireSuccess("trash", "list", fileSystemName+":/shot/3"), " 6\n")
	require.Contains(t, f.RequireSuccess("trash", "restore", fileSystemName+":/shot"), "Restored 32 names.")
	require.Equal(t, expected, runScript(t, describe, m.Directory))
	require.Equal(t, expected, runScript(t, describe, other.Directory))
	f.RequireSuccess("fsck", fileSystemName)

	writeFile(t, m.Path("new"), "new")
	require.NoError(t, os.Rename(m.Path("new"), m.Path("shot/1/3")))
	f.RequireSuccess("trash", "restore", fileSystemName+":/shot/1/3")
	restoredPaths, err := filepath.Glob(m.Path("shot/1/3.restored-*"))
	require.NoError(t, err)
	require.Len(t, restoredPaths, 1)
	requireText(t, "13\n", restoredPaths[0])
	requireText(t, "new", m.Path("shot/1/3"))
}

// The kernel marks a removed directory as dead for as long as a descriptor or a working directory refers to it.
func TestRestoredNamesWorkWhileTheRemovedOnesAreOpen(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	require.NoError(t, os.Mkdir(m.Path("shot"), 0o755))
	writeFile(t, m.Path("shot/scene"), "old")
	openFile(t, m.Path("shot"), unix.O_DIRECTORY)
	file := openFile(t, m.Path("shot/scene"), os.O_RDWR)
	require.NoError(t, os.RemoveAll(m.Path("shot")))

	f.RequireSuccess("trash", "restore", fileSystemName+":/shot")
	require.Equal(t, []string{"scene"}, listNames(t, m.Path("shot")))
	writeAt(t, file, "new", 0)
	require.NoError(t, file.Close())
	writeFile(t, m.Path("shot/other"), "other")
	requireText(t, "new", m.Path("shot/scene"))
	require.EqualValues(t, 1, getStatus(t, m.Path("shot/scene")).Nlink)
}

// One process creates and removes each journal, as in SQLite.
func TestRestoreGivesARepositoryAsItWasBeforeItsRemoval(t *testing.T) {
	f := startTinyFixture(t)
	m := f.mount()
	runScript(t, `cd "$1"; export GIT_CONFIG_GLOBAL=/dev/null; git init --quiet --template= shot; cd shot
		git config user.name test; git config user.email test@example.com
		for version in 1 2; do echo $version >scene.tmp; mv scene.tmp scene; git add scene; git commit --quiet -m $version; done
		git branch draft; git branch --quiet -D draft; sleep 1`, m.Directory)
	const describe = `cd "$1"; find shot -printf '%p %i\n' | sort`
	expected := runScript(t, describe, m.Directory)
	for _, path := range []string{"journal", "shot/journal"} {
		writeFile(t, m.Path(path), "pages")
		require.NoError(t, os.Remove(m.Path(path)))
	}
	runScript(t, `rm -rf "$1"`, m.Path("shot"))

	for _, path := range []string{"/shot", "/"} {
		result := f.Run("trash", "restore", fileSystemName+":"+path)
		require.Zero(t, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, "add --all")
		require.Equal(t, expected, runScript(t, describe, m.Directory))
		requireAbsent(t, m.Path("journal"))
	}
	runScript(t, `cd "$1"; GIT_CONFIG_GLOBAL=/dev/null git commit --quiet --allow-empty -m 3`, m.Path("shot"))
	f.RequireSuccess("trash", "restore", "--all", fileSystemName+":/")
	requireText(t, "pages", m.Path("journal"))
}

// rm -i removes nothing after the end of its input, so the count of answers sets where it is interrupted.
func TestRestoreJoinsTheRunsOfAnInterruptedRemoval(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount(), f.mount()
	runScript(t, `cd "$1"; export GIT_CONFIG_GLOBAL=/dev/null; git init --quiet --template= shot; cd shot
		git config user.name test; git config user.email test@example.com
		for version in 1 2; do echo $version >scene.tmp; mv scene.tmp scene; git add scene; git commit --quiet -m $version; done
		git branch draft; git branch --quiet -D draft; touch scene.bak; find . -name '*.bak' -delete; sleep 1`, m.Directory)
	const describe = `cd "$1"; find shot -printf '%p %i\n' | sort`
	expected := runScript(t, describe, m.Directory)
	for _, directory := range []string{m.Directory, other.Directory} {
		before := runScript(t, describe, directory)
		runScript(t, `printf 'y\n%.0s' $(seq 16) | rm -ri "$1"/shot 2>/dev/null || test -d "$1"/shot`, directory)
		require.NotEqual(t, before, runScript(t, describe, directory))
	}
	f.RequireSuccess("rm", "-r", fileSystemName+":/shot")
	f.RequireSuccess("trash", "restore", fileSystemName+":/shot")
	require.Equal(t, expected, runScript(t, describe, m.Directory))
}
