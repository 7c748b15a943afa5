package mount

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// dumpFrame writes the file "frame", and dumps the file system beside a mount that stays running. That mount has not
// written, so it does not replace the owner record, and with it the adoption token, during the caller's next steps.
func (f fixture) dumpFrame(t *testing.T) (original *harness.Mount, dumpPath string) {
	writer := f.mount()
	original, dumpPath = f.mount(), filepath.Join(t.TempDir(), "dump")
	writeFile(t, writer.Path("frame"), "original")
	require.Zero(t, writer.Stop(syscall.SIGTERM))
	f.RequireSuccess("dump", fileSystemName, dumpPath)
	return original, dumpPath
}

// copyDataDirectory returns f with a copy of its data directory.
func (f fixture) copyDataDirectory(t *testing.T) fixture {
	copied := fixture{f.Cluster, t.TempDir()}
	runScript(t, `cp -a "$1/." "$2"`, f.dataDirectory, copied.dataDirectory)
	return copied
}

// requireMountRefusal returns the adoption token in the refusal, if it has one.
func (f fixture) requireMountRefusal(reason, name string, flags ...string) string {
	f.T.Helper()
	log := f.RequireMountFailure(name, append(flags, "--data-dir", f.dataDirectory)...)
	require.Contains(f.T, log, reason)
	return regexp.MustCompile(`--adopt-data-dir (\S+)|$`).FindStringSubmatch(log)[1]
}

func TestRestoredCopyCannotShareContentsWithOriginal(t *testing.T) {
	f := startFixture(t)
	original, dumpPath := f.dumpFrame(t)
	snapshot := f.copyDataDirectory(t)
	f.RequireSuccess("load", "copy", dumpPath)
	f.requireMountRefusal("still exists", "copy", "-o", "ro")
	token := f.requireMountRefusal("still exists", "copy")
	f.requireMountRefusal("while other mounts use it", "copy", "--adopt-data-dir", token)

	restored := f.StartMount("copy", "--data-dir", snapshot.dataDirectory)
	requireText(t, "original", restored.Path("frame"))
	writeFile(t, restored.Path("frame"), "replaced")
	requireText(t, "original", original.Path("frame"))
	snapshot.requireMountRefusal("another file system", fileSystemName)

	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.requireMountRefusal("another file system", "copy")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	requireText(t, "original", f.mount().Path("frame"))
}

func TestRestoredCopyCannotClaimStoreOfFirstRelease(t *testing.T) {
	f := startFixture(t)
	original, dumpPath := f.dumpFrame(t)
	require.Zero(t, original.Stop(syscall.SIGTERM))
	f.removeOwnerRecord(t)
	require.NoError(t, f.openFileSystem().RemoveXattr(t.Context(), "/", "trusted.rangefs.claim"))
	f.RequireSuccess("load", "copy", dumpPath)
	f.requireMountRefusal(`belongs to file system "show"`, "copy")
	requireText(t, "original", f.mount().Path("frame"))
}

func TestRestoredCopyInAnotherClusterAdoptsContents(t *testing.T) {
	f := startFixture(t)
	original, dumpPath := f.dumpFrame(t)
	require.Zero(t, original.Stop(syscall.SIGTERM))
	other := fixture{harness.StartCluster(t, localcluster.Config{}), f.dataDirectory}
	other.RequireSuccess("load", fileSystemName, dumpPath)
	token := other.requireMountRefusal("may still exist", fileSystemName)
	requireText(t, "original", other.mount("--adopt-data-dir", token).Path("frame"))
	requireText(t, "original", other.mount().Path("frame"))
	f.requireMountRefusal("another file system", fileSystemName, "--adopt-data-dir", token)
}

func TestStaleDataDirectoryIsRefused(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "old")
	stale := f.copyDataDirectory(t)
	writeFile(t, m.Path("frame"), "new")
	stale.requireMountRefusal("may be a stale copy", fileSystemName)
	m.Stop(syscall.SIGKILL)
	require.Zero(t, f.mount().Stop(syscall.SIGTERM))
	stale.requireMountRefusal("is a stale copy", fileSystemName, "-o", "ro")

	moved := f.copyDataDirectory(t)
	requireText(t, "new", moved.mount().Path("frame"))
	f.requireMountRefusal("is a stale copy", fileSystemName)
	alias := filepath.Join(t.TempDir(), "alias")
	require.NoError(t, os.Symlink(moved.dataDirectory, alias))
	requireText(t, "new", f.StartMount(fileSystemName, "--data-dir", alias).Path("frame"))
}

// waitForStorageClock returns once new modification times, which have the resolution of a timer tick, are after now.
func waitForStorageClock(t *testing.T) {
	start, path := time.Now(), filepath.Join(t.TempDir(), "clock")
	harness.WaitUntil(t, "the storage's clock advances", func() bool {
		writeFile(t, path, "text")
		status := getStatus(t, path)
		return status.Mtim.Nano() > start.UnixNano()
	})
}

func TestRestoreNeitherShowsNorDestroysNewerContents(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m := f.mount()
	for _, name := range []string{"replaced", "removed", "emptied", "accepted"} {
		writeFile(t, m.Path(name), "before")
	}
	_, dumpPath := f.dumpFrame(t)
	waitForStorageClock(t)
	for _, name := range []string{"replaced", "removed", "created"} {
		writeFile(t, m.Path(name), name)
	}
	number := getStatus(t, m.Path("created")).Ino
	writeFile(t, m.Path("emptied"), "")
	f.RequireSuccess("load", "copy", dumpPath)
	writeFile(t, m.Path("accepted"), "latest")
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	waitForStorageClock(t)

	for _, option := range []string{"ro", "rw", "rw"} {
		m = f.StartMount("copy", "--data-dir", f.dataDirectory, "-o", option)
		requireText(t, "original", m.Path("frame"))
		for _, name := range []string{"replaced", "removed", "emptied", "accepted"} {
			_, err := os.ReadFile(m.Path(name))
			require.ErrorIs(t, err, syscall.EIO, name)
		}
	}
	require.ErrorIs(t, writeDurably(m.Path("replaced"), os.O_APPEND, "text"), syscall.EIO)
	require.ErrorIs(t, os.Truncate(m.Path("replaced"), 1), syscall.EIO)
	for _, name := range []string{"replaced", "emptied", "new"} {
		writeFile(t, m.Path(name), "restored")
		requireText(t, "restored", m.Path(name))
	}
	require.Equal(t, number, getStatus(t, m.Path("new")).Ino)
	require.NoError(t, os.Remove(m.Path("removed")))
	harness.WaitUntil(t, "the later contents are displaced", func() bool {
		paths, _ := filepath.Glob(f.dataDirectory + "/*/displaced/*")
		var texts []string
		for _, path := range paths {
			data, _ := os.ReadFile(path)
			texts = append(texts, string(data))
		}
		return strings.Join(texts, " ") == "replaced removed created"
	})

	require.NoError(t, syscall.Removexattr(m.Path(""), "trusted.rangefs.restores"))
	requireText(t, "latest", f.StartMount("copy", "--data-dir", f.dataDirectory).Path("accepted"))
}

func TestRestoreOverCopyWithoutTimesNeedsAdoption(t *testing.T) {
	f := startFixture(t)
	_, dumpPath := f.dumpFrame(t)
	waitForStorageClock(t)
	copied := fixture{f.Cluster, t.TempDir()}
	runScript(t, `cp -r "$1/." "$2"`, f.dataDirectory, copied.dataDirectory)
	f.RequireSuccess("load", "copy", dumpPath)
	token := copied.requireMountRefusal("without its modification times", "copy")
	requireText(t, "original", f.StartMount("copy", "--data-dir", copied.dataDirectory, "--adopt-data-dir", token).Path("frame"))
	requireText(t, "original", f.StartMount("copy", "--data-dir", copied.dataDirectory).Path("frame"))
}

func TestRestoredCopyClaimsCopyOfFirstRelease(t *testing.T) {
	f := startFixture(t)
	_, dumpPath := f.dumpFrame(t)
	copied := f.copyDataDirectory(t)
	copied.removeOwnerRecord(t)
	f.loadWithoutClaim(t, "copy", dumpPath)
	requireText(t, "original", f.StartMount("copy", "--data-dir", copied.dataDirectory).Path("frame"))
}

func TestRollbackOfDataDirectoryIsDetected(t *testing.T) {
	f := startFixture(t)
	f.waitForClusterVersion2()
	m, fileSystem := f.mount(), f.openFileSystem().WithCredentials(client.Credentials{})
	getClaim := func() string {
		value, err := fileSystem.GetXattr(t.Context(), "/", "trusted.rangefs.claim")
		require.NoError(t, err)
		return string(value)
	}
	writeFile(t, m.Path("frame"), "old")
	m.SendSignal(syscall.SIGSTOP)
	snapshot := f.copyDataDirectory(t)
	m.SendSignal(syscall.SIGCONT)
	record, err := os.ReadFile(filepath.Join(snapshot.dataDirectory, listNames(t, f.dataDirectory)[0], "owner.json"))
	require.NoError(t, err)
	parseGeneration := func(text string) int {
		var parsed struct{ Generation int }
		require.NoError(t, json.Unmarshal([]byte(text), &parsed))
		return parsed.Generation
	}
	changeTime := getStatus(t, m.Directory).Ctim
	writeFile(t, m.Path("frame"), "new")
	harness.WaitUntil(t, "the generation increases", func() bool { return parseGeneration(getClaim()) > parseGeneration(string(record)) })
	require.Equal(t, changeTime, getStatus(t, m.Directory).Ctim)
	harness.WaitUntil(t, "the running mount refuses the former contents", func() bool {
		runScript(t, `cp -a "$1/." "$2"`, snapshot.dataDirectory, f.dataDirectory)
		_, err := os.ReadFile(m.Path("frame"))
		return errors.Is(err, syscall.EIO)
	})
	m.Stop(syscall.SIGTERM)
	token := f.requireMountRefusal("is a stale copy", fileSystemName)
	requireText(t, "old", f.mount("--adopt-data-dir", token).Path("frame"))
}

func TestStoreOfFirstReleaseIsProtectedFromLimitedCertificate(t *testing.T) {
	harness.SkipWithoutFUSE(t)
	t.Parallel()
	f := fixture{harness.StartCluster(t, localcluster.Config{TLS: true}), t.TempDir()}
	f.RequireSuccess("fs", "create", fileSystemName)
	original, dumpPath := f.dumpFrame(t)
	require.Zero(t, original.Stop(syscall.SIGTERM))
	f.removeOwnerRecord(t)
	f.RequireSuccess("load", "unclaimed", dumpPath)
	f.RequireSuccess("load", "copy", dumpPath)
	certificate := filepath.Join(t.TempDir(), "tls")
	f.RequireSuccess("cert", "issue", "--ca", f.AuthorityDirectory(), "--role", "client", "--fs", "copy", certificate)
	token := f.requireMountRefusal("still exists", "copy", "--tls-dir", certificate)

	// A running mount of the first release holds only this lock.
	lock := openFile(t, filepath.Join(f.dataDirectory, listNames(t, f.dataDirectory)[0], "reclaim.lock"), os.O_CREATE|os.O_RDWR)
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	f.requireMountRefusal("while other mounts use it", "copy", "--adopt-data-dir", token)
}

// loadWithoutClaim loads a dump as if only mounts of the first release had preceded it.
func (f fixture) loadWithoutClaim(t *testing.T, name, dumpPath string) {
	f.RequireSuccess("load", name, dumpPath)
	fileSystem, err := f.Dial(client.Config{Credentials: &client.Credentials{}}).OpenFileSystem(t.Context(), name)
	require.NoError(t, err)
	require.NoError(t, fileSystem.RemoveXattr(t.Context(), "/", "trusted.rangefs.claim"))
}

// removeOwnerRecord makes the store one of the first release.
func (f fixture) removeOwnerRecord(t *testing.T) {
	runScript(t, `rm "$1"/*/owner.json "$1"/*/mounts.lock`, f.dataDirectory)
}

func TestRestoreOverStoreOfFirstRelease(t *testing.T) {
	f := startFixture(t)
	original, dumpPath := f.dumpFrame(t)
	framePath := f.listContentFiles()[0]
	writeFile(t, original.Path("later"), "before")
	f.RequireSuccess("dump", fileSystemName, dumpPath)
	f.loadWithoutClaim(t, "copy", dumpPath)
	waitForStorageClock(t)
	writeFile(t, original.Path("later"), "after")
	require.Zero(t, original.Stop(syscall.SIGTERM))
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.removeOwnerRecord(t)
	require.False(t, f.isMountableByFirstRelease(t, "copy"))
	waitForStorageClock(t)

	copied := fixture{f.Cluster, t.TempDir()}
	runScript(t, `cp -r "$1/." "$2"`, f.dataDirectory, copied.dataDirectory)
	copied.requireMountRefusal("without its modification times", "copy")
	m := f.StartMount("copy", "--data-dir", f.dataDirectory)
	// A mount of the first release writes to the restored file system.
	writeFile(t, framePath, "restored")
	f.RequireSuccess("touch", "copy:/frame")
	requireText(t, "restored", m.Path("frame"))
	later := openFile(t, m.Path("later"), os.O_RDWR)
	require.NoError(t, syscall.Flock(int(later.Fd()), syscall.LOCK_EX))
	_, err := os.ReadFile(later.Name())
	require.ErrorIs(t, err, syscall.EIO)
}
