// Package differential applies the same random operations to rangefs and to a local Linux directory.
package differential

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

var seedCount = flag.Uint64("seeds", 6, "number of seeds")

const operationsPerSeed = 5000

func TestSameResultsAsLinux(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { compareWithLinux(t, seed) })
		})
	}
}

func compareWithLinux(t *testing.T, seed uint64) {
	cluster := testcluster.Start(t, testcluster.Config{Seed: seed})
	owner := getOwner()
	c := &comparison{ctx: t.Context(), random: rand.New(rand.NewPCG(seed, 0)), local: startLocalThread(t), callers: []client.Credentials{owner}}
	if isPrivileged && seed%2 == 1 {
		c.callers = append(c.callers, client.Credentials{UID: 1000, GID: 1000}, client.Credentials{UID: 1001, GID: 1001, Groups: []uint32{1000}})
	}
	// Two clients alternate, so each sees the other's changes through its path cache.
	first, _ := cluster.Dial(client.Config{Credentials: &owner})
	second, _ := cluster.Dial(client.Config{Credentials: &owner})
	created, err := first.CreateFileSystem(c.ctx, "test", client.FileSystemOptions{RangeSize: 100, PartitionThreshold: 5, OpenPartitions: 3})
	require.NoError(t, err)
	opened, err := second.OpenFileSystem(c.ctx, "test")
	require.NoError(t, err)
	handles := []*client.FileSystem{created, opened}

	counts := map[syscall.Errno]int{}
	for index := range operationsPerSeed {
		caller := chooseElement(c.random, c.callers)
		next := c.drawOperation(&caller)
		c.remote = chooseElement(c.random, handles).WithCredentials(caller)
		var expected string
		expectedErr := c.local.run(caller, func() (err error) {
			expected, err = next.local()
			return err
		})
		actual, actualErr := next.remote()
		description := fmt.Sprintf("operation %d: %s as uid %d: local error %v, rangefs error %v", index, next.description, caller.UID, expectedErr, actualErr)
		if next.hasAmbiguousErrno && errors.Is(actualErr, syscall.ENOTDIR) && (errors.Is(expectedErr, syscall.ENOTEMPTY) || errors.Is(expectedErr, syscall.EINVAL)) {
			continue
		}
		require.Equal(t, getErrno(expectedErr), getErrno(actualErr), description)
		if counts[getErrno(expectedErr)]++; expectedErr == nil {
			require.Equal(t, expected, actual, description)
		}
	}
	report := cluster.RequireConsistent()
	t.Logf("%d partitions, %d inodes, results %v", report.PartitionCount, report.InodeCount, counts)
	require.Greater(t, report.PartitionCount, 3, "the operations must span partitions")
	require.Greater(t, counts[0], operationsPerSeed/10, "too few operations succeed")
}

func getErrno(err error) syscall.Errno {
	var errno syscall.Errno
	if err != nil && !errors.As(err, &errno) {
		return ^errno
	}
	return errno
}

func chooseElement[Value any](random *rand.Rand, values []Value) Value {
	return values[random.IntN(len(values))]
}

type comparison struct {
	ctx     context.Context
	random  *rand.Rand
	local   *localThread
	remote  *client.FileSystem
	callers []client.Credentials
	// usedPaths are paths that were drawn for new entries, so that many later paths exist.
	usedPaths []string
}

// operation has the same description of its result on both sides.
type operation struct {
	description   string
	local, remote func() (string, error)
	// hasAmbiguousErrno marks a rename with a trailing slash. If one side is a file and the other its ancestor,
	// versions of Linux differ in which of the two faults they report.
	hasAmbiguousErrno bool
}

func newOperation(description string, local, remote func() (string, error)) operation {
	return operation{description: description, local: local, remote: remote}
}

func newMutation(description string, local, remote func() error) operation {
	return newOperation(description, func() (string, error) { return "", local() }, func() (string, error) { return "", remote() })
}

func dropInfo(_ client.FileInfo, err error) error { return err }

func (c *comparison) drawName() string {
	switch draw := c.random.IntN(200); {
	case draw == 0:
		return strings.Repeat("n", 255+c.random.IntN(2))
	case draw < 5:
		return "."
	case draw < 10 && isPrivileged:
		return ".."
	default:
		return chooseElement(c.random, []string{"a", "b", "c", "d", "\xff e"})
	}
}

func (c *comparison) drawPath() string {
	path := c.drawName()
	if len(c.usedPaths) > 0 {
		switch c.random.IntN(5) {
		case 0, 1:
			path = chooseElement(c.random, c.usedPaths)
		case 2, 3:
			path = chooseElement(c.random, c.usedPaths) + "/" + path
		}
	}
	if c.random.IntN(30) == 0 {
		path += "/"
	}
	return path
}

// rememberPath makes later paths extend one that a mutation has created.
func (c *comparison) rememberPath(path string, err error) error {
	if err == nil && len(path) < 1000 {
		c.usedPaths = append(c.usedPaths[max(0, len(c.usedPaths)-40):], path)
	}
	return err
}

func (c *comparison) drawMode() uint32 {
	if len(c.callers) == 1 && !isPrivileged {
		return chooseElement(c.random, []uint32{0o777, 0o755, 0o700, 0o755, 0o555, 0o300})
	}
	// No mode is both sticky and writable by all, where the fs.protected_symlinks setting would matter.
	return chooseElement(c.random, []uint32{0o777, 0o777, 0o777, 0o777, 0o775, 0o755, 0o1775, 0o2777, 0o6755, 0o2666, 0o700, 0o333, 0o444})
}

func (c *comparison) drawOperation(caller *client.Credentials) operation {
	ctx, path, other, mode := c.ctx, c.drawPath(), c.drawPath(), c.drawMode()
	describe := func(name string) string { return fmt.Sprintf("%s(%q, %q, %#o)", name, path, other, mode) }
	mknod := func(node client.Node) func() error {
		return func() error { return c.rememberPath(path, dropInfo(c.remote.Mknod(ctx, path, node))) }
	}
	setAttributes := func(change client.AttributeChange) func() error {
		return func() error { return dropInfo(c.remote.SetAttr(ctx, path, change)) }
	}
	switch draw := c.random.IntN(100); {
	case draw < 18:
		return newMutation(describe("mkdir"), func() error { return unix.Mkdir(path, mode) }, mknod(client.Node{Mode: unix.S_IFDIR | mode}))
	case draw < 28:
		mode |= chooseElement(c.random, []uint32{unix.S_IFREG, unix.S_IFREG, unix.S_IFREG, unix.S_IFIFO})
		return newMutation(describe("mknod"), func() error { return unix.Mknod(path, mode, 0) }, mknod(client.Node{Mode: mode}))
	case draw < 31:
		if isPrivileged && c.random.IntN(2) == 0 {
			other = "/" + other
		}
		return newMutation(describe("symlink"), func() error { return unix.Symlink(other, path) }, mknod(client.Node{Mode: unix.S_IFLNK, Target: other}))
	case draw < 36:
		// The fs.protected_hardlinks setting does not apply to the owner of the test directory.
		*caller = c.callers[0]
		return newMutation(describe("link"), func() error { return unix.Link(path, other) },
			func() error { return c.rememberPath(other, dropInfo(c.remote.Link(ctx, path, other))) })
	case draw < 56:
		flags := chooseElement(c.random, []uint{0, 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE})
		options := client.RenameOptions{NoReplace: flags == unix.RENAME_NOREPLACE, Exchange: flags == unix.RENAME_EXCHANGE}
		rename := newMutation(describe(fmt.Sprint("rename ", flags)), func() error { return unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, other, flags) },
			func() error {
				return c.rememberPath(other, c.remote.RenameAt(ctx, client.RootInode, path, client.RootInode, other, options))
			})
		rename.hasAmbiguousErrno = strings.HasSuffix(path, "/") || strings.HasSuffix(other, "/")
		return rename
	case draw < 63:
		return newMutation(describe("unlink"), func() error { return unix.Unlink(path) }, func() error { return c.remote.Unlink(ctx, path) })
	case draw < 68:
		return newMutation(describe("rmdir"), func() error { return unix.Rmdir(path) }, func() error { return c.remote.Rmdir(ctx, path) })
	case draw < 72:
		return newMutation(describe("chmod"), func() error { return unix.Chmod(path, mode) }, setAttributes(client.AttributeChange{Fields: client.FieldMode, Mode: mode}))
	case draw < 75:
		uid, gid := chooseElement(c.random, c.callers).UID, chooseElement(c.random, c.callers).GID
		return newMutation(describe(fmt.Sprint("chown ", uid, gid)), func() error { return unix.Chown(path, int(uid), int(gid)) },
			setAttributes(client.AttributeChange{Fields: client.FieldUID | client.FieldGID, UID: uid, GID: gid}))
	case draw < 78:
		size := c.random.Uint64N(1 << 20)
		return newMutation(describe("truncate"), func() error { return unix.Truncate(path, int64(size)) }, setAttributes(client.AttributeChange{Fields: client.FieldSize, Size: size}))
	default:
		return c.drawRead(path, describe)
	}
}

func describeInode(mode, uid, gid uint32, linkCount, size uint64) string {
	if mode&unix.S_IFMT == unix.S_IFDIR {
		// These differ between local file systems; fsck checks the link count.
		linkCount, size = 0, 0
	}
	return fmt.Sprintf("mode %#o, owner %d:%d, %d links, %d bytes", mode, uid, gid, linkCount, size)
}

func newStat(description string, local func(*unix.Stat_t) error, remote func() (client.FileInfo, error)) operation {
	return newOperation(description, func() (string, error) {
		var status unix.Stat_t
		err := local(&status)
		return describeInode(status.Mode, status.Uid, status.Gid, uint64(status.Nlink), uint64(status.Size)), err //nolint:unconvert // Nlink has 32 bits on arm64.
	}, func() (string, error) {
		info, err := remote()
		attributes := &info.Attributes
		return describeInode(attributes.Mode, attributes.UID, attributes.GID, uint64(attributes.LinkCount), attributes.Size), err
	})
}

func (c *comparison) drawRead(path string, describe func(string) string) operation {
	ctx := c.ctx
	switch c.random.IntN(6) {
	case 0, 1:
		return newStat(describe("lstat"), func(status *unix.Stat_t) error { return unix.Lstat(path, status) }, func() (client.FileInfo, error) { return c.remote.Lstat(ctx, path) })
	case 2, 3:
		return newStat(describe("stat"), func(status *unix.Stat_t) error { return unix.Stat(path, status) }, func() (client.FileInfo, error) { return c.remote.Stat(ctx, path) })
	case 4:
		return newOperation(describe("readlink"), func() (string, error) { return os.Readlink(path) }, func() (string, error) { return c.remote.Readlink(ctx, path) })
	default:
		return newOperation(describe("list"), func() (string, error) {
			directory, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
			if err != nil {
				return "", err
			}
			defer directory.Close()
			names, err := directory.Readdirnames(0)
			slices.Sort(names)
			return strings.Join(names, "/"), err
		}, func() (string, error) {
			var names []string
			for entry, err := range c.remote.List(ctx, path, client.ListOptions{Limit: 2}) {
				if err != nil {
					return "", err
				}
				names = append(names, entry.Name())
			}
			return strings.Join(names, "/"), nil
		})
	}
}
