package mount

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

var aclSeedOffset = flag.Uint64("acl-seed-offset", 0, "added to the seeds of the tests that compare permissions with the local disk")

// drawGroupACL returns an ACL in which the groups 1 to 3 have unrelated rights.
func drawGroupACL(random *rand.Rand) client.ACL {
	drawRights := func() inode.Permission { return inode.Permission(random.IntN(8) | random.IntN(2)<<random.IntN(3)) }
	acl := client.ACL{{Tag: client.TagOwner, Permissions: 7}, {Tag: client.TagOwningGroup, Permissions: drawRights()}}
	if random.IntN(4) > 0 {
		if random.IntN(2) == 0 { // A change of the entries needs two rights, which no single group then has.
			drawRights = func() inode.Permission { return inode.PermissionRead | 1<<random.IntN(2) }
		}
		for group := range uint32(3) {
			acl = append(acl, client.ACLEntry{Tag: client.TagGroup, ID: 1 + group, Permissions: drawRights()})
		}
		acl = append(acl, client.ACLEntry{Tag: client.TagMask, Permissions: 7 &^ (1 << random.IntN(6))})
	}
	return append(acl, client.ACLEntry{Tag: client.TagOther, Permissions: drawRights()})
}

func TestUsersInSeveralGroupsHaveTheRightsOfTheLocalFileSystem(t *testing.T) {
	const callCount = 500
	skipUnlessRoot(t)
	for name, mount := range map[string]func(fixture) *harness.Mount{
		"Go API":            nil,
		"default":           func(f fixture) *harness.Mount { return f.mount() },
		"cache-timeout":     func(f fixture) *harness.Mount { return f.mount("--cache-timeout", "1h") },
		"cache-reads":       func(f fixture) *harness.Mount { return f.mount("--cache-reads") },
		"invisible callers": func(f fixture) *harness.Mount { return f.mountInPIDNamespace() },
	} {
		t.Run(name, func(t *testing.T) {
			local, f := createLocalDirectory(t), startFixture(t)
			usesAPI := mount == nil
			if usesAPI {
				mount = func(f fixture) *harness.Mount { return f.mount() }
			}
			root, fileSystem, random := mount(f).Directory, f.openFileSystem(), rand.New(rand.NewPCG(1+*aclSeedOffset, 0))
			defer isolateUmask(t)()
			require.NoError(t, errors.Join(os.Chmod(local, 0o777), os.Chmod(root, 0o777)))
			unix.Umask(0)
			outcomeCounts := map[string]int{}
			for index := range callCount {
				path := drawACLPath(random)
				for describeACLs(local+path[:len(path)-2]) == syscall.ENOENT.Error() {
					path = path[:len(path)-2]
				}
				// Root gives the inode or its directory new rights, and sometimes the set-group-ID bit.
				changed, acl, owner, group, mode := path[:len(path)-2*random.IntN(2)], drawGroupACL(random), random.IntN(3), 1+random.IntN(3), random.Uint32N(2)*unix.S_ISGID
				for _, prefix := range []string{local, root} {
					if changed != "" {
						require.NoError(t, ignoreErrnos(unix.Chown(prefix+changed, owner, group), syscall.ENOENT))
						require.NoError(t, ignoreErrnos(unix.Chmod(prefix+changed, mode), syscall.ENOENT))
						require.NoError(t, ignoreErrnos(unix.Setxattr(prefix+changed, inode.AccessACLXattr, acl.Encode(), 0), syscall.ENOENT))
					}
				}
				call, uid, groups := drawACLCall(t, random, path), 1+random.IntN(3), []int{1 + random.IntN(4), 1 + random.IntN(4)}
				description := fmt.Sprintf("call %d: %s, %s by %d:5,%v", index, path, call.description, uid, groups)
				runAs(t, uid, 5, groups, func() {
					var err error
					if usesAPI {
						err = call.api(fileSystem.WithCredentials(client.Credentials{UID: uint32(uid), GID: 5, Groups: []uint32{uint32(groups[0]), uint32(groups[1])}}))
					} else {
						err = call.system(root)
					}
					require.Equal(t, getErrno(call.system(local)), getErrno(err), description)
					outcomeCounts[getErrno(err)]++
				})
				require.Equal(t, describeACLs(local+path), describeACLs(root+path), description)
			}
			for _, outcome := range []error{nil, syscall.EACCES, syscall.EPERM} {
				require.NotZero(t, outcomeCounts[fmt.Sprint(outcome)], outcomeCounts)
			}
		})
	}
}

// createTreeWithACLs creates the same files in each of roots, and returns their paths. Some have no ACL.
func createTreeWithACLs(t *testing.T, random *rand.Rand, roots ...string) (paths []string) {
	for len(paths) < 40 {
		path := fmt.Sprint("/", len(paths))
		if parent := random.IntN(len(paths)/2 + 3); parent < len(paths)/2 {
			path = paths[2*parent] + path
		}
		isDirectory, acl, owner, group := len(paths)%2 == 0, drawGroupACL(random), random.IntN(3), 1+random.IntN(3)
		for _, root := range roots {
			if isDirectory {
				require.NoError(t, os.Mkdir(root+path, 0o700))
			} else {
				writeFile(t, root+path, "text")
			}
			require.NoError(t, errors.Join(unix.Chown(root+path, owner, group), unix.Setxattr(root+path, inode.AccessACLXattr, acl.Encode(), 0)))
		}
		paths = append(paths, path)
	}
	return paths
}

// describeReads returns the errnos of the calls on path that change nothing, and those of access(2).
func describeReads(path string) (results, accessResults []string) {
	results = append(results, getErrno(unix.Stat(path, new(unix.Stat_t))), getErrno(getError(unix.Getxattr(path, "user.a", nil))))
	for _, flags := range []int{unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR} {
		results = append(results, getErrno(tryOpen(path, flags)))
	}
	return results, strings.Split(describeAccess(path), ", ")
}

// Such a mount refuses what only an ACL allows. It must not admit what one denies, whatever an earlier user has cached.
func TestMountWithoutACLsAdmitsNoMoreThanTheLocalFileSystem(t *testing.T) {
	const callCount = 200
	skipUnlessRoot(t)
	local, f, random := createLocalDirectory(t), startFixture(t), rand.New(rand.NewPCG(*aclSeedOffset, 0))
	require.NoError(t, os.Chmod(local, 0o755))
	paths := createTreeWithACLs(t, random, local, f.mount().Directory)
	hasACL := func(path string) bool { return getError(unix.Getxattr(local+path, inode.AccessACLXattr, nil)) == nil }
	for _, options := range []string{"noacl", "noacl,cache-timeout=1h,cache-reads"} {
		root := f.mount("-o", options).Directory
		for range callCount {
			path, uid, groups := paths[random.IntN(len(paths))], 1+random.IntN(3), []int{1 + random.IntN(4), 1 + random.IntN(4)}
			hasACLOnPath, isDirectory := false, getStatus(t, local+path).Mode&unix.S_IFDIR != 0
			for ancestor := path; ancestor != "/"; ancestor = filepath.Dir(ancestor) {
				hasACLOnPath = hasACLOnPath || hasACL(ancestor)
			}
			describeReads(root + path) // Root fills the caches.
			runAs(t, uid, 5, groups, func() {
				expected, expectedAccess := describeReads(local + path)
				actual, actualAccess := describeReads(root + path)
				// TestKnownBugInvisibleAccessIgnoresACLWithNoACL has the cause of this exception.
				if options == "noacl" || !isDirectory || !hasACL(path) || expectedAccess[unix.X_OK] != getErrno(nil) {
					expected, actual = append(expected, expectedAccess...), append(actual, actualAccess...)
				}
				for index, result := range actual {
					if hasACLOnPath && result == syscall.EACCES.Error() {
						actual[index] = expected[index]
					}
				}
				require.Equal(t, expected, actual, "%s with %s by %d:5,%v", path, options, uid, groups)
			})
		}
	}
}

func TestACLOfInvisibleCallerClearsTheBitOfAForeignGroup(t *testing.T) {
	skipUnlessRoot(t)
	path := startFixture(t).mountInPIDNamespace().Path("file")
	writeFile(t, path, "text")
	for group, expected := range map[int]uint32{7: unix.S_ISGID, 8: 0} {
		require.NoError(t, errors.Join(unix.Chown(path, 1, 7), unix.Chmod(path, unix.S_ISGID|0o644)))
		runAs(t, 1, 1, []int{group}, func() { require.NoError(t, unix.Setxattr(path, inode.AccessACLXattr, newGroupACL(9, 7), 0)) })
		require.Equal(t, expected, getStatus(t, path).Mode&unix.S_ISGID, "member of group %d", group)
	}
}

// The host's /proc has threads of root under the low ids of a new PID namespace.
func TestMountIgnoresTheProcOfAnotherPIDNamespace(t *testing.T) {
	skipUnlessRoot(t)
	harness.SkipWithoutNamespace(t, "--pid")
	f := startFixture(t)
	runScript(t, `exec unshare --pid --fork sh -ec '
		"$1" mount "$2" "$3" --managers "$4" --background --log-file /dev/null
		trap "umount -l $3" EXIT
		mkdir -m 770 "$3/team"; chgrp 4242 "$3/team"
		for name in 1 2 3 4 5; do setpriv --reuid 1 --regid 1 --groups 4242 mkdir "$3/team/$name"; done' sh "$@"`,
		harness.GetBinary(t), fileSystemName, harness.CreateMountPoint(t), f.Managers()[0])
}

// createDeniedTree gives /secret and the FIFO /pipe an ACL that denies user 2 and group 7, and allows all others.
func createDeniedTree(t *testing.T, f fixture) {
	m := f.mount()
	require.NoError(t, errors.Join(os.MkdirAll(m.Path("secret/sub"), 0o755), unix.Mkfifo(m.Path("pipe"), 0o666)))
	writeFile(t, m.Path("secret/sub/file"), "text")
	acl := client.ACL{
		{Tag: client.TagOwner, Permissions: 7}, {Tag: client.TagUser, ID: 2}, {Tag: client.TagOwningGroup, Permissions: 5}, {Tag: client.TagGroup, ID: 7},
		{Tag: client.TagMask, Permissions: 5}, {Tag: client.TagOther, Permissions: 5},
	}
	for _, name := range []string{"secret", "pipe"} {
		require.NoError(t, unix.Setxattr(m.Path(name), inode.AccessACLXattr, acl.Encode(), 0))
	}
}

func TestMountWithoutACLsCachesNoPathThroughOne(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	createDeniedTree(t, f)
	f.RequireSuccess("snapshot", "create", fileSystemName, "daily")
	for name, m := range map[string]*harness.Mount{
		"default": f.mount("-o", "noacl"), "cache-timeout": f.mount("-o", "noacl,cache-timeout=1h"),
		"snapshot": f.StartMount(fileSystemName+"@daily", "-o", "noacl", "--data-dir", f.dataDirectory),
	} {
		runAs(t, 1, 1, nil, func() {
			require.Equal(t, []string{"sub"}, listNames(t, m.Path("secret")), name)
			for range 300 { // The default mount caches a directory that many paths cross.
				require.NoError(t, tryOpen(m.Path("secret/sub/file"), os.O_RDONLY), name)
			}
		})
		runAs(t, 2, 2, nil, func() {
			for _, path := range []string{"secret/sub/file", "secret/sub", "pipe"} {
				require.ErrorIs(t, tryOpen(m.Path(path), os.O_RDONLY|unix.O_NONBLOCK), syscall.EACCES, "%s: %s", name, path)
			}
		})
	}
}

func TestMountWithoutACLsRefusesAnInvisibleCallerOfADeniedGroup(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	createDeniedTree(t, f)
	m := f.StartMountInPIDNamespace(fileSystemName, "-o", "noacl", "--data-dir", f.dataDirectory)
	runAs(t, 1, 1, []int{7}, func() { require.ErrorIs(t, tryOpen(m.Path("secret/sub/file"), os.O_RDONLY), syscall.EACCES) })
}

func TestAccessObeysACLWithNoACL(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	createDeniedTree(t, f)
	m := f.mount()
	require.NoError(t, os.Mkdir(m.Path("unlisted"), 0o755))
	writeFile(t, m.Path("unlisted/public"), "")
	writeFile(t, m.Path("file"), "")
	acl := client.ACL{
		{Tag: client.TagOwner, Permissions: 7}, {Tag: client.TagUser, ID: 2, Permissions: 1}, {Tag: client.TagOwningGroup, Permissions: 5},
		{Tag: client.TagMask, Permissions: 5}, {Tag: client.TagOther, Permissions: 5},
	}
	for _, name := range []string{"unlisted", "file"} {
		require.NoError(t, unix.Setxattr(m.Path(name), inode.AccessACLXattr, acl.Encode(), 0))
	}
	for _, options := range []string{"noacl", "noacl,cache-timeout=1h"} {
		m := f.mount("-o", options)
		checkAccess := func(name string, mode uint32) error {
			return unix.Faccessat2(unix.AT_FDCWD, m.Path(name), mode, unix.AT_EACCESS)
		}
		runAs(t, 1, 1, nil, func() {
			for range 300 { // The default mount caches a directory that many paths cross.
				require.NoError(t, errors.Join(checkAccess("secret/sub/file", unix.R_OK), checkAccess("file", unix.R_OK)), options)
			}
			require.NoError(t, errors.Join(checkAccess("secret", unix.R_OK|unix.X_OK), checkAccess("unlisted", unix.R_OK)), options)
		})
		runAs(t, 2, 2, nil, func() {
			require.ErrorIs(t, checkAccess("secret", unix.X_OK), syscall.EACCES, options)
			require.ErrorIs(t, checkAccess("secret", unix.R_OK), syscall.EACCES, options)
			require.ErrorIs(t, checkAccess("file", unix.R_OK), syscall.EACCES, options)
			if options == "noacl" {
				require.ErrorIs(t, checkAccess("unlisted", unix.R_OK), syscall.EACCES)
			}
			require.NoError(t, errors.Join(checkAccess("secret", unix.F_OK), checkAccess("file", unix.X_OK), checkAccess("unlisted/public", unix.R_OK)), options)
		})
		command := exec.CommandContext(t.Context(), "true")
		command.Dir, command.SysProcAttr = m.Path("secret"), &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 2, Gid: 2}}
		require.ErrorIs(t, command.Run(), syscall.EACCES, options)
	}
}

func TestChecksWithoutALookupObeyACLWithNoACL(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	createDeniedTree(t, f)
	m := f.mount("-o", "noacl")
	acl := client.ACL{
		{Tag: client.TagOwner, Permissions: 7}, {Tag: client.TagUser, ID: 2, Permissions: 1}, {Tag: client.TagOwningGroup, Permissions: 5},
		{Tag: client.TagMask, Permissions: 5}, {Tag: client.TagOther, Permissions: 5},
	}
	require.NoError(t, unix.Setxattr(f.mount().Directory, inode.AccessACLXattr, acl.Encode(), 0))
	writeFile(t, m.Path("file"), "")
	root, secret := int(openFile(t, m.Directory, unix.O_PATH).Fd()), int(openFile(t, m.Path("secret"), unix.O_PATH).Fd())
	calls := map[string]func() error{
		"empty path":  func() error { return unix.Faccessat2(root, "", unix.R_OK, unix.AT_EACCESS|unix.AT_EMPTY_PATH) },
		"mount point": func() error { return unix.Faccessat2(unix.AT_FDCWD, m.Directory, unix.R_OK, unix.AT_EACCESS) },
		"dot":         func() error { return unix.Faccessat2(root, "secret/.", unix.F_OK, unix.AT_EACCESS) },
		"dot-dot":     func() error { return tryOpen(m.Directory+"/secret/../file", os.O_RDONLY) },
		"first dot":   func() error { return unix.Fstatat(secret, ".", new(unix.Stat_t), 0) },
	}
	for name, call := range calls {
		runAs(t, 1, 1, nil, func() {
			for range 100 { // The mount caches a directory that many paths cross.
				require.NoError(t, call(), name)
			}
		})
		runAs(t, 2, 2, nil, func() {
			for range 3 { // No request separates a refused call from its repetition.
				assert.ErrorIs(t, call(), syscall.EACCES, name)
			}
			require.NoError(t, errors.Join(unix.Fstat(secret, new(unix.Stat_t)), unix.Fstatat(root, "./secret", new(unix.Stat_t), 0)), name)
		})
	}
}

func TestKnownBugInvisibleAccessIgnoresACLWithNoACL(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	createDeniedTree(t, f)
	m := f.StartMountInPIDNamespace(fileSystemName, "-o", "noacl", "--data-dir", f.dataDirectory)
	var violation error
	runAs(t, 2, 2, nil, func() {
		if unix.Faccessat2(unix.AT_FDCWD, m.Path("secret"), unix.X_OK, unix.AT_EACCESS) == nil {
			violation = errors.New("access(2) succeeds for a user whom the ACL denies")
		}
	})
	knownbug.RequireFailure(t, "noacl-cache-ignores-acl", violation)
}
