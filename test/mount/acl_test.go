package mount

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// aclCall is one random call, in the forms of a system call below root and of the Go API.
type aclCall struct {
	description string
	system      func(root string) error
	api         func(fileSystem *client.FileSystem) error
}

func drawACL(random *rand.Rand) (acl client.ACL) {
	addEntries := func(tag inode.ACLTag, count int) {
		for range count {
			acl = append(acl, client.ACLEntry{Tag: tag, Permissions: inode.Permission(random.IntN(8) | random.IntN(8)), ID: 1 + random.Uint32N(3)})
		}
	}
	userCount, groupCount := random.IntN(3), random.IntN(3)
	for index, count := range []int{1, userCount, 1, groupCount, min(1, userCount+groupCount+random.IntN(2)), 1} {
		addEntries(1<<index, count)
	}
	switch index := random.IntN(len(acl)); random.IntN(20) {
	case 0:
		return nil
	case 1:
		return slices.Delete(acl, index, index+1)
	case 2:
		acl[0], acl[index] = acl[index], acl[0]
	}
	return acl
}

func drawACLPath(random *rand.Rand) (path string) {
	for range 1 + random.IntN(3) {
		path += "/" + "ab"[random.IntN(2):][:1]
	}
	return path + []string{"", "", "/f"}[random.IntN(3)]
}

func drawACLCall(t *testing.T, random *rand.Rand, path string) aclCall {
	ctx, otherPath, acl := t.Context(), drawACLPath(random), drawACL(random)
	mode, id := random.Uint32N(0o1000)|random.Uint32N(0o1000)|random.Uint32N(0o4000)&random.Uint32N(0o4000), 1+random.Uint32N(3)
	name, flags := []string{inode.AccessACLXattr, inode.DefaultACLXattr}[random.IntN(2)], random.IntN(3)
	setAttributes := func(change client.AttributeChange) func(*client.FileSystem) error {
		return func(f *client.FileSystem) error { return getError(f.SetAttr(ctx, path, change)) }
	}
	create := aclCall{fmt.Sprintf("mkdir %o", mode), func(root string) error { return unix.Mkdir(root+path, mode) },
		func(f *client.FileSystem) error {
			return getError(f.Mknod(ctx, path, client.Node{Mode: unix.S_IFDIR | mode}))
		}}
	if strings.HasSuffix(path, "f") {
		create = aclCall{fmt.Sprintf("create %o", mode), func(root string) error {
			descriptor, err := unix.Open(root+path, unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, mode)
			if err == nil {
				err = unix.Close(descriptor)
			}
			return err
		}, func(f *client.FileSystem) error { return getError(f.Mknod(ctx, path, client.Node{Mode: mode})) }}
	}
	setACL := aclCall{fmt.Sprint("set ", name, acl), func(root string) error { return unix.Setxattr(root+path, name, acl.Encode(), flags) },
		func(f *client.FileSystem) error {
			return f.SetXattr(ctx, path, name, acl.Encode(), client.XattrFlags(flags))
		}}
	use := aclCall{"list", func(root string) error { return tryOpen(root+path, unix.O_DIRECTORY) }, func(f *client.FileSystem) error { return getError(f.ReadDir(ctx, path)) }}
	remove := aclCall{"rmdir", func(root string) error { return unix.Rmdir(root + path) }, func(f *client.FileSystem) error { return f.Rmdir(ctx, path) }}
	if strings.HasSuffix(path, "f") {
		use = aclCall{fmt.Sprint("open ", flags), func(root string) error { return tryOpen(root+path, flags) }, func(f *client.FileSystem) error {
			files := contents.New(f, contents.Config{Store: object.NewMemory()})
			file, err := files.OpenFile(ctx, path, flags, 0)
			if err == nil {
				file.Release()
			}
			return errors.Join(err, files.Close(ctx))
		}}
		remove = aclCall{"unlink", func(root string) error { return unix.Unlink(root + path) }, func(f *client.FileSystem) error { return f.Unlink(ctx, path) }}
	}
	if strings.HasSuffix(path, "f") != strings.HasSuffix(otherPath, "f") {
		otherPath = path
	}
	calls := []aclCall{create, create, create, create, setACL, setACL, setACL, setACL, use, use, use, remove,
		{"remove " + name, func(root string) error { return unix.Removexattr(root+path, name) }, func(f *client.FileSystem) error { return f.RemoveXattr(ctx, path, name) }},
		{fmt.Sprintf("chmod %o", mode), func(root string) error { return unix.Chmod(root+path, mode) }, setAttributes(client.AttributeChange{Fields: client.FieldMode, Mode: mode})},
		{fmt.Sprint("chgrp ", id), func(root string) error { return unix.Chown(root+path, -1, int(id)) }, setAttributes(client.AttributeChange{Fields: client.FieldGID, GID: id})},
		{"touch", func(root string) error { return unix.UtimesNano(root+path, nil) }, setAttributes(client.AttributeChange{Fields: client.FieldAccessTimeNow | client.FieldModifyTimeNow})},
		{"setxattr", func(root string) error { return unix.Setxattr(root+path, "user.a", nil, 0) }, func(f *client.FileSystem) error { return f.SetXattr(ctx, path, "user.a", nil, 0) }},
		{"rename to " + otherPath, func(root string) error { return unix.Rename(root+path, root+otherPath) }, func(f *client.FileSystem) error { return f.Rename(ctx, path, otherPath) }},
	}
	return calls[random.IntN(len(calls))]
}

func getError[Value any](_ Value, err error) error { return err }

func getErrno(err error) string {
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		err = errno
	}
	return fmt.Sprint(err)
}

// describeACLs returns the mode, the owners, the names of the extended attributes and the ACLs of path.
func describeACLs(path string) string {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return err.Error()
	}
	buffer := make([]byte, 200)
	size, err := unix.Listxattr(path, buffer)
	text := fmt.Sprintf("%o %d:%d %q %v", status.Mode, status.Uid, status.Gid, slices.Sorted(strings.SplitSeq(string(buffer[:max(size, 0)]), "\x00")), err)
	for _, name := range []string{inode.AccessACLXattr, inode.DefaultACLXattr} {
		size, err := unix.Getxattr(path, name, buffer)
		text += fmt.Sprintf(" %x %v", buffer[:max(size, 0)], err)
	}
	return text
}

func describeAccess(path string) (text string) {
	for required := range uint32(8) {
		text += getErrno(unix.Faccessat2(unix.AT_FDCWD, path, required, unix.AT_EACCESS)) + ", "
	}
	return text
}

// createLocalDirectory returns one that every user can reach, on a file system with ACLs.
func createLocalDirectory(t *testing.T) string {
	path, err := os.MkdirTemp("", "")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(path) })
	if err := unix.Removexattr(path, inode.AccessACLXattr); err != nil {
		t.Skipf("the file system of %s has no ACLs: %v", path, err)
	}
	return path
}

// isolateUmask gives the thread of the test its own umask until restore is called. That thread must not end, since each mount that
// it has started for another test would then receive its Pdeathsig.
func isolateUmask(t *testing.T) (restore func()) {
	runtime.LockOSThread()
	require.NoError(t, unix.Unshare(unix.CLONE_FS))
	return func() {
		unix.Umask(0o022)
		runtime.UnlockOSThread()
	}
}

// Each call goes to one of two mounts or to the Go API, which no kernel checks first.
func TestACLsMatchTheLocalFileSystem(t *testing.T) {
	const seedCount, callCount = 2, 250
	skipUnlessRoot(t)
	local, f := createLocalDirectory(t), startTinyFixture(t)
	roots, fileSystem := []string{f.mount().Directory, f.mount().Directory}, f.openFileSystem()
	defer isolateUmask(t)()
	require.NoError(t, errors.Join(os.Chmod(local, 0o777), os.Chmod(roots[0], 0o777)))
	outcomeCounts := map[string]int{}
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed+*aclSeedOffset, 0))
		for index := range callCount {
			path, umask, target := drawACLPath(random), []int{0, 0o002, 0o022, 0o077}[random.IntN(4)], random.IntN(len(roots)+1)
			for describeACLs(local+path[:len(path)-2]) == syscall.ENOENT.Error() {
				path = path[:len(path)-2]
			}
			call, uid, gid, group := drawACLCall(t, random, path), random.IntN(4), 1+random.IntN(3), 1+random.IntN(4)
			description := fmt.Sprintf("seed %d, call %d, target %d: %s, %s by %d:%d,%d, umask %o", seed, index, target, path, call.description, uid, gid, group, umask)
			unix.Umask(umask)
			runAs(t, uid, gid, []int{group}, func() {
				var err error
				if target < len(roots) {
					err = call.system(roots[target])
				} else {
					err = call.api(fileSystem.WithUmask(fs.FileMode(umask)).WithCredentials(client.Credentials{UID: uint32(uid), GID: uint32(gid), Groups: []uint32{uint32(group)}}))
				}
				require.Equal(t, getErrno(call.system(local)), getErrno(err), description)
				require.Equal(t, describeAccess(local+path), describeAccess(roots[index%2]+path), description)
				outcomeCounts[getErrno(err)]++
			})
			require.Equal(t, describeACLs(local+path), describeACLs(roots[index/2%2]+path), description)
		}
		for _, root := range []string{local, roots[0]} {
			require.NoError(t, errors.Join(os.RemoveAll(root+"/a"), os.RemoveAll(root+"/b")))
		}
	}
	for _, outcome := range []error{nil, syscall.EACCES, syscall.EPERM, syscall.EINVAL} {
		require.NotZero(t, outcomeCounts[fmt.Sprint(outcome)], outcomeCounts)
	}
}

func newGroupACL(gid uint32, permissions inode.Permission) []byte {
	return client.ACL{
		{Tag: client.TagOwner, Permissions: 7}, {Tag: client.TagOwningGroup}, {Tag: client.TagGroup, ID: gid, Permissions: permissions},
		{Tag: client.TagMask, Permissions: 7}, {Tag: client.TagOther},
	}.Encode()
}

// Concurrent checks refill the kernel's cache of an ACL. The changes keep the mode.
func TestACLChangeOfAnotherMountAppliesAtOnce(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mount(), f.mount()
	require.NoError(t, os.Mkdir(m.Path("directory"), 0o700))
	directory := openFile(t, m.Path("directory"), unix.O_PATH)
	check := func(descriptor int, path string) (err error) {
		runAs(t, 1, 1, []int{7}, func() { err = unix.Faccessat2(descriptor, path, unix.X_OK, unix.AT_EACCESS) })
		return err
	}
	checks := []func() error{func() error { return check(int(directory.Fd()), ".") }, func() error { return check(unix.AT_FDCWD, m.Path("directory")) }}
	defer startLoops(t, func() error { return ignoreErrnos(checks[0](), syscall.EACCES) }, func() error { return ignoreErrnos(checks[1](), syscall.EACCES) })()
	for index := range 60 {
		require.NoError(t, unix.Setxattr(other.Path("directory"), inode.AccessACLXattr, newGroupACL(7, inode.Permission(index%2)), 0))
		require.ErrorIs(t, checks[index/2%2](), []error{syscall.EACCES, nil}[index%2], index)
	}
}

func TestInvisibleCallerHasTheRightsOfANamedGroup(t *testing.T) {
	skipUnlessRoot(t)
	m := startFixture(t).mountInPIDNamespace()
	writeFile(t, m.Path("file"), "text")
	for _, path := range []string{m.Directory, m.Path("file")} {
		require.NoError(t, unix.Setxattr(path, inode.AccessACLXattr, newGroupACL(7, 7), 0))
	}
	runAs(t, 1, 1, []int{7}, func() {
		require.NoError(t, errors.Join(tryOpen(m.Path("file"), os.O_RDWR), os.Rename(m.Path("file"), m.Path("moved")), getError(os.ReadDir(m.Directory))))
	})
	runAs(t, 1, 1, []int{8}, func() { require.ErrorIs(t, tryOpen(m.Path("moved"), os.O_RDONLY), syscall.EACCES) })
}

func TestMountWithoutACLsStillRefusesWhatTheyDeny(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m := f.mount("-o", "noacl")
	writeFile(t, m.Path("file"), "text")
	require.ErrorIs(t, unix.Setxattr(m.Path("file"), inode.AccessACLXattr, newGroupACL(7, 7), 0), syscall.EOPNOTSUPP)
	require.NoError(t, f.openFileSystem().SetXattr(t.Context(), "/file", inode.AccessACLXattr, newGroupACL(7, 7), 0))
	runAs(t, 1, 0, nil, func() { require.ErrorIs(t, tryOpen(m.Path("file"), os.O_RDONLY), syscall.EACCES) })
}
