package mount

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// runWithCachedMounts calls test for a visible and for an invisible caller, each in a directory of its own.
func runWithCachedMounts(t *testing.T, test func(cached, other string)) {
	skipUnlessRoot(t)
	f := startFixture(t)
	other := f.mount()
	for index, cached := range []*harness.Mount{
		f.mount("-o", "cache-timeout=1h"), f.StartMountInPIDNamespace(fileSystemName, "--data-dir", f.dataDirectory, "-o", "cache-timeout=1h"),
	} {
		name := fmt.Sprint(index)
		require.NoError(t, os.Mkdir(other.Path(name), 0o755))
		test(cached.Path(name)+"/", other.Path(name)+"/")
	}
}

// rotateFile lets the other mount replace a cached name, whose file it keeps as NAME.bak.
func rotateFile(t *testing.T, cached, other, name string) {
	writeFile(t, other+name, "former")
	requireText(t, "former", cached+name)
	require.NoError(t, os.Rename(other+name, other+name+".bak"))
	writeFile(t, other+name, "current")
}

func TestCachedOpenVerifiesItsName(t *testing.T) {
	runWithCachedMounts(t, func(cached, other string) {
		rotateFile(t, cached, other, "read")
		getStatus(t, cached+"read.bak")
		requireText(t, "current", cached+"read")
		requireText(t, "former", cached+"read.bak")

		writeFile(t, other+"saved", "")
		writer := openFile(t, cached+"saved", os.O_WRONLY|os.O_APPEND)
		rotateFile(t, cached, other, "saved")
		writeFile(t, cached+"saved", "saved")
		requireText(t, "saved", other+"saved")
		requireText(t, "former", other+"saved.bak")
		requireText(t, "former", fmt.Sprint("/proc/self/fd/", writer.Fd()))
		writeFile(t, fmt.Sprint("/proc/self/fd/", writer.Fd()), "reopened")
		requireText(t, "reopened", other+"saved.bak")

		// The kernel moves the dentry of a rename, which keeps its timeout.
		writeFile(t, cached+"new", "former")
		require.NoError(t, errors.Join(os.Rename(cached+"new", cached+"moved"), os.Rename(other+"moved", other+"moved.bak")))
		writeFile(t, other+"moved", "current")
		getStatus(t, cached+"moved.bak")
		requireText(t, "current", cached+"moved")
	})
}

func TestCachedOpenVerifiesItsNameAfterFailedRetry(t *testing.T) {
	f := startFixture(t)
	cached, other := f.mount("-o", "cache-timeout=1h").Directory+"/", f.mount().Directory+"/"
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	writeFile(t, cached+"removed", "")
	rotateFile(t, cached, other, "file")
	require.NoError(t, os.Remove(other+"removed"))
	getStatus(t, cached+"file")
	require.ErrorIs(t, tryOpen(cached+"removed", os.O_RDONLY), unix.ENOENT)
	requireText(t, "current", cached+"file")
}

func TestCachedLinkAndTruncationVerifyTheirName(t *testing.T) {
	runWithCachedMounts(t, func(cached, other string) {
		rotateFile(t, cached, other, "linked")
		require.NoError(t, os.Link(cached+"linked", cached+"published"))
		requireText(t, "current", other+"published")
		rotateFile(t, cached, other, "truncated")
		require.NoError(t, os.Truncate(cached+"truncated", 1))
		requireText(t, "c", other+"truncated")
		requireText(t, "former", other+"truncated.bak")
		for index := range 20 { // This exceeds the names that the kernel may cache for one file.
			require.NoError(t, os.Link(cached+"linked", fmt.Sprint(cached, index)))
			requireText(t, "current", fmt.Sprint(cached, index))
		}
	})
}

func TestCachedRenameVerifiesItsSource(t *testing.T) {
	runWithCachedMounts(t, func(cached, other string) {
		runScript(t, `cd "$1"; touch file; mkdir directory`, other)
		for _, name := range []string{"file", "directory"} {
			getStatus(t, cached+name)
			require.NoError(t, unix.Rename(other+name, other+name+".claimed"))
			require.ErrorIs(t, unix.Rename(cached+name, cached+name+".claimed"), unix.ENOENT, name)
		}
		for _, target := range []string{"scene.bak", "absent"} {
			rotateFile(t, cached, other, "scene")
			require.NoError(t, unix.Rename(cached+"scene", cached+target))
			requireAbsent(t, other+"scene")
			require.Equal(t, getStatus(t, other+target).Ino, getStatus(t, cached+target).Ino)
			requireText(t, "current", cached+target)
			require.NoError(t, tryOpen(cached+"scene", os.O_CREATE|os.O_EXCL))
		}
	})
}

func TestCachedRenameIgnoresLookupsOfEarlierCalls(t *testing.T) {
	m := startFixture(t).mount("-o", "cache-timeout=1h")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	runScript(t, `touch "$1"`, m.Path("name"))
	require.ErrorIs(t, unix.Mkdir(m.Path("name"), 0o755), unix.EEXIST) // The kernel looks up the name of a creation.
	runScript(t, `rm "$1"; mkdir "$1"`, m.Path("name"))
	require.NoError(t, unix.Rename(m.Path("name"), m.Path("name")))
}

func TestCachedListingKeepsOwnChanges(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount("-o", "cache-timeout=1h"), f.mount()
	runScript(t, `cd "$1"; touch $(seq -f %0100g 400) z-acl; mkdir z-parent z-times z-target z-source; touch z-source/file`, m.Directory)
	directory := openFile(t, m.Directory, os.O_RDONLY)
	_, err := directory.ReadDir(1)
	require.NoError(t, err)
	ownerOnlyACL := "\x02\x00\x00\x00" + "\x01\x00\x06\x00\xff\xff\xff\xff" + "\x04\x00\x00\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
	require.NoError(t, unix.Setxattr(m.Path("z-acl"), "system.posix_acl_access", []byte(ownerOnlyACL), 0))
	runScript(t, `cd "$1"; mkdir z-parent/child; touch -d @5 z-times; mv z-source/file z-target`, m.Directory)
	_, err = directory.ReadDir(-1)
	require.NoError(t, err)
	const script = `cd "$1"; stat -c '%n %a %h %y %z' z-acl z-parent z-times z-target z-source`
	require.Equal(t, runScript(t, script, other.Directory), runScript(t, script, m.Directory))
}

func TestCachedAttributesHaveOwnChangesBesideStats(t *testing.T) {
	m := startFixture(t).mount("-o", "cache-timeout=1h")
	directory, file := m.Path("shots"), m.Path("file")
	require.NoError(t, os.Mkdir(directory, 0o755))
	writeFile(t, file, "")
	refresh := func(path string) func() error {
		return func() error {
			return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t))
		}
	}
	defer startLoops(t, refresh(directory), refresh(directory), refresh(directory), refresh(file), refresh(file))()
	for index := range 300 {
		require.NoError(t, os.Mkdir(fmt.Sprint(directory, "/", index), 0o755))
		require.EqualValues(t, index+3, getStatus(t, directory).Nlink)
		// The version, and the entries of the owner, the group and the others.
		permissions := index % 8
		require.NoError(t, unix.Setxattr(file, "system.posix_acl_access",
			[]byte{2, 0, 0, 0, 1, 0, 6, 0, 255, 255, 255, 255, 4, 0, 4, 0, 255, 255, 255, 255, 32, 0, byte(permissions), 0, 255, 255, 255, 255}, 0))
		require.EqualValues(t, 0o640|permissions, getStatus(t, file).Mode&0o777)
	}
}

func TestConcurrentCachedOpensSeeEarlierClose(t *testing.T) {
	const size = 16 << 20
	f := startFixture(t)
	path, otherPath := f.mount("-o", "cache-timeout=1h,cache-reads").Path("texture"), f.mount().Path("texture")
	writeFile(t, otherPath, strings.Repeat("0", size))
	writer := openFile(t, otherPath, os.O_WRONLY|os.O_SYNC)
	for version := byte('a'); version < 'k'; version++ {
		_, err := os.ReadFile(path)
		require.NoError(t, err)
		writeAt(t, writer, string(version), size-1)
		var readers errgroup.Group
		for range 4 {
			readers.Go(func() error {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				defer file.Close()
				var data [1]byte
				if _, err = file.ReadAt(data[:], size-1); err == nil && data[0] != version {
					err = fmt.Errorf("read %q; expected %q", data[0], version)
				}
				return err
			})
		}
		require.NoError(t, readers.Wait())
	}
}

func TestListedSparseFileKeepsItsHoles(t *testing.T) {
	f := startFixture(t)
	live := f.mount()
	runScript(t, `cd "$1"; printf header >sparse; truncate -s 256M sparse`, live.Directory)
	f.RequireSuccess("snapshot", "create", fileSystemName, "nightly")
	snapshot, cached := f.StartMount(fileSystemName+"@nightly", "--data-dir", f.dataDirectory), f.mount("-o", "cache-timeout=1h")
	expected := getStatus(t, live.Path("sparse")).Blocks
	require.Equal(t, listNames(t, snapshot.Directory), listNames(t, cached.Directory))
	require.Equal(t, expected, getStatus(t, snapshot.Path("sparse")).Blocks)
	require.Equal(t, expected, getOpenStatus(t, openFile(t, cached.Path("sparse"), os.O_RDONLY)).Blocks)
}

// readBesideReplacements opens a cached name in four threads while another mount replaces it. No open may reach a former file,
// except one that has lasted for toleratedDuration, which the result reports.
func readBesideReplacements(t *testing.T, cached, other string, keepsBackup bool, toleratedDuration time.Duration) error {
	name := fmt.Sprint("scene-", keepsBackup)
	writeFile(t, other+name, "0")
	var publishedVersion atomic.Int64
	var tolerated atomic.Pointer[error]
	readVersion := func() error {
		expected, startedAt := publishedVersion.Load(), time.Now()
		text, err := os.ReadFile(cached + name)
		if version, _ := strconv.ParseInt(string(text), 10, 64); err == nil && version < expected {
			if err = fmt.Errorf("%s has version %d after the rename of %d", cached+name, version, expected); time.Since(startedAt) >= toleratedDuration {
				tolerated.Store(&err)
				return nil
			}
		}
		return err
	}
	stop := startLoops(t, readVersion, readVersion, readVersion)
	for version := int64(1); version <= 150; version++ {
		writeFile(t, other+"new", fmt.Sprint(version))
		if keepsBackup { // The link makes the kernel retry an open beside the rename.
			assert.NoError(t, os.Link(other+name, fmt.Sprint(other, name, ".", version)))
		}
		assert.NoError(t, os.Rename(other+"new", other+name))
		if publishedVersion.Store(version); !assert.NoError(t, readVersion()) {
			break
		}
	}
	if stop(); tolerated.Load() != nil {
		return *tolerated.Load()
	}
	return nil
}

// maxWalkDelay is that of the mount.
const maxWalkDelay = 10 * time.Millisecond

func TestCachedOpensBesideReplacementsReachNoFormerFile(t *testing.T) {
	isVisible := true
	runWithCachedMounts(t, func(cached, other string) {
		for _, keepsBackup := range []bool{false, true} {
			if err := readBesideReplacements(t, cached, other, keepsBackup, maxWalkDelay); isVisible {
				require.NoError(t, err)
			}
		}
		isVisible = false
	})
}

// openAfterRenameOfCachedName makes the kernel's retry reach an inode whose name "file.new", which cacheName caches, is stale too.
func openAfterRenameOfCachedName(t *testing.T, cacheName func(cached *harness.Mount)) error {
	skipUnlessRoot(t)
	f := startFixture(t)
	cached, other := f.StartMountInPIDNamespace(fileSystemName, "--data-dir", f.dataDirectory, "-o", "cache-timeout=1h"), f.mount()
	writeFile(t, other.Path("file"), "old")
	writeFile(t, other.Path("file.new"), "new")
	requireText(t, "old", cached.Path("file"))
	cacheName(cached)
	require.NoError(t, os.Rename(other.Path("file.new"), other.Path("file")))
	return tryOpen(cached.Path("file"), os.O_RDONLY)
}

func TestInvisibleCachedOpenFollowsARenameOfAListedName(t *testing.T) {
	require.NoError(t, openAfterRenameOfCachedName(t, func(cached *harness.Mount) { listNames(t, cached.Directory) }))
}

// The lookup of the retry may be the target of a rename, and so gets an alias.
func TestKnownBugInvisibleCachedOpenAfterRenameIsStale(t *testing.T) {
	knownbug.ExpectFailure(t, "invisible-retry-meets-second-stale-name",
		openAfterRenameOfCachedName(t, func(cached *harness.Mount) { getStatus(t, cached.Path("file.new")) }))
}

func TestKnownBugStalledInvisibleOpenReachesFormerFile(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	cached := f.StartMountInPIDNamespace(fileSystemName, "--data-dir", f.dataDirectory, "-o", "cache-timeout=1h")
	knownbug.ExpectFailure(t, "invisible-cached-open-is-stale", readBesideReplacements(t, cached.Directory+"/", f.mount().Directory+"/", false, maxWalkDelay))
}
