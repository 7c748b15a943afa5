package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
)

const requestDelay = 40 * time.Millisecond

// startDelayedCall starts call on a client whose requests each take requestDelay to arrive.
func (f *fixture) startDelayedCall(u user, call func() error) <-chan error {
	for _, server := range f.Servers() {
		f.Network.SetLinkDelay(u.host, server.Name, requestDelay, requestDelay)
	}
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

// createRemoteFile creates "remote/old", whose inode is in the root's partition.
func (f *fixture) createRemoteFile(u user) uint64 {
	number := f.check(u.Create(f.ctx, "file", 0o644)).Inode
	require.NoError(f.t, u.SetXattrAt(f.ctx, number, "", "user.a", []byte("old"), 0))
	require.NoError(f.t, u.Rename(f.ctx, "file", "remote/old"))
	return number
}

// The rename is placed after each request of the call in turn.
func TestMutationByPathDoesNotChangeRenamedFile(t *testing.T) {
	for name, mutate := range map[string]func(f *fixture, u user) error{
		"truncate":    func(f *fixture, u user) error { return u.Truncate(f.ctx, "remote/old", 1) },
		"symlink":     func(f *fixture, u user) error { return u.Chmod(f.ctx, "symlink", 0o600) },
		"setxattr":    func(f *fixture, u user) error { return u.SetXattr(f.ctx, "remote/old", "user.a", nil, 0) },
		"removexattr": func(f *fixture, u user) error { return u.RemoveXattr(f.ctx, "remote/old", "user.a") },
		"link":        func(f *fixture, u user) error { return getError(u.Link(f.ctx, "remote/old", time.Now().String())) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(t *testing.T, f *fixture) {
				u, delayed := f.open(client.Config{}), f.open(client.Config{})
				f.createRemoteDirectory(u, "remote")
				f.check(u.Symlink(f.ctx, "remote/old", "symlink"))
				var err error
				for requestCount := range time.Duration(12) {
					number := f.createRemoteFile(u)
					result := f.startDelayedCall(delayed, func() error { return mutate(f, delayed) })
					time.Sleep(requestCount*requestDelay + requestDelay/2)
					require.NoError(t, u.Rename(f.ctx, "remote/old", "remote/new"))
					expected := f.check(u.StatAt(f.ctx, number, ""))
					if err = <-result; err != nil {
						require.ErrorIs(t, err, syscall.ENOENT)
					}
					require.Equal(t, expected, f.check(u.StatAt(f.ctx, number, "")), "rename after request %d", requestCount)
				}
				require.NoError(t, err, "the last call precedes the rename")
				f.RequireConsistent()
			})
		})
	}
}

// The file has other values only while it has another name, and has its old name whenever a lookup arrives.
func TestReadByPathDoesNotSeeRenamedFile(t *testing.T) {
	for name, isUnchanged := range map[string]func(f *fixture, u user) (bool, error){
		"stat": func(f *fixture, u user) (bool, error) {
			info, err := u.Stat(f.ctx, "remote/old")
			return info.Size() == 0, err
		},
		"batch": func(f *fixture, u user) (bool, error) {
			result := u.StatBatch(f.ctx, client.RootInode, []string{"remote", "remote/old"})[1]
			return result.Info.Size() == 0, result.Err
		},
		"layout": func(f *fixture, u user) (bool, error) {
			layout, err := u.GetLayout(f.ctx, "remote/old")
			return len(layout) == 0, err
		},
		"xattr": func(f *fixture, u user) (bool, error) {
			value, err := u.GetXattr(f.ctx, "remote/old", "user.a")
			return string(value) == "old", err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(t *testing.T, f *fixture) {
				u, delayed := f.open(client.Config{}), f.open(client.Config{})
				f.createRemoteDirectory(u, "remote")
				number := f.createRemoteFile(u)
				setValues := func(layout, xattr string) {
					f.check(u.SetAttrAt(f.ctx, number, "", client.AttributeChange{Fields: client.FieldLayout, Layout: []byte(layout)}))
					f.check(u.SetAttrAt(f.ctx, number, "", client.AttributeChange{Fields: client.FieldSize, Size: uint64(len(layout))}))
					require.NoError(t, u.SetXattrAt(f.ctx, number, "", "user.a", []byte(xattr), 0))
				}
				var err error
				for requestCount := range time.Duration(10) {
					result := f.startDelayedCall(delayed, func() error {
						if isExpected, err := isUnchanged(f, delayed); isExpected || err != nil {
							return err
						}
						return errors.New("read a value that remote/old never had")
					})
					time.Sleep(requestCount*requestDelay + requestDelay/4)
					require.NoError(t, u.Rename(f.ctx, "remote/old", "remote/new"))
					setValues("layout", "new")
					time.Sleep(requestDelay)
					setValues("", "old")
					require.NoError(t, u.Rename(f.ctx, "remote/new", "remote/old"))
					if err = <-result; err != nil {
						require.ErrorIs(t, err, syscall.ENOENT)
					}
				}
				require.NoError(t, err, "the last call precedes the rename")
			})
		})
	}
}

func TestRemovalsOfOtherNamesDoNotStarveCallByPath(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{Timeout: 2 * time.Second})
		f.createRemoteDirectory(u, "remote")
		number := f.createRemoteFile(u)
		defer f.startWriters(4, func(writer user, name string) error {
			return errors.Join(getError(writer.LinkAt(f.ctx, number, "", client.RootInode, name)), writer.Unlink(f.ctx, name))
		})()
		require.NoError(t, <-f.startDelayedCall(u, func() error {
			return errors.Join(u.Truncate(f.ctx, "remote/old", 1), getError(u.Stat(f.ctx, "remote/old")))
		}))
	})
}

// The file has size 0 only while it is outside the listed directory.
func TestListingShowsNoAttributesFromAfterARename(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		writer, reader, names := f.open(client.Config{}), f.open(client.Config{}), generateNames("frame", 50)
		f.createRemoteDirectory(writer, "published")
		for _, name := range names {
			f.check(writer.Create(f.ctx, name, 0o644))
			require.NoError(t, errors.Join(writer.Truncate(f.ctx, name, 100), writer.Rename(f.ctx, name, "published/"+name)))
		}
		f.Network.SetDelay(0, time.Millisecond)
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(reader.host, server.Name, 10*time.Millisecond, 10*time.Millisecond)
		}
		var isDone atomic.Bool
		var changes errgroup.Group
		changes.Go(func() (err error) {
			for path := "published/" + names[0]; err == nil && !isDone.Load(); time.Sleep(rand.N(10 * time.Millisecond)) {
				err = errors.Join(writer.Rename(f.ctx, path, "draft"), writer.Truncate(f.ctx, "draft", 0),
					writer.Truncate(f.ctx, "draft", 100), writer.Rename(f.ctx, "draft", path))
			}
			return err
		})
		defer func() {
			isDone.Store(true)
			require.NoError(t, changes.Wait())
		}()
		for range 200 {
			startTime := time.Now()
			entries, err := reader.ReadDir(f.ctx, "published")
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), time.Second, "one renamed file made the listing read the others in turn")
			require.Subset(t, getNames(entries), names[1:])
			for _, entry := range entries {
				require.EqualValues(t, 100, entry.Attributes.Size, "the file never had this size under the name %s", entry.Name())
			}
		}
	})
}

// No name lasts for a round trip of the reader. Under the name N, the file has the size N-1 or N.
func TestListingShowsContinuouslyRenamedFileOnce(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		writer, reader := f.open(client.Config{}), f.open(client.Config{})
		getPath := func(index int64) string { return fmt.Sprint("published/", index) }
		f.createRemoteDirectory(writer, "published")
		f.check(writer.Create(f.ctx, "file", 0o644))
		require.NoError(t, writer.Rename(f.ctx, "file", getPath(0)))
		f.Network.SetDelay(0, time.Millisecond)
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(reader.host, server.Name, 20*time.Millisecond, 20*time.Millisecond)
		}
		var isDone atomic.Bool
		var changes errgroup.Group
		changes.Go(func() (err error) {
			for index := int64(1); err == nil && !isDone.Load(); index++ {
				err = errors.Join(writer.Rename(f.ctx, getPath(index-1), getPath(index)), writer.Truncate(f.ctx, getPath(index), index))
			}
			return err
		})
		defer func() {
			isDone.Store(true)
			require.NoError(t, changes.Wait())
		}()
		for range 30 {
			entries, err := reader.ReadDir(f.ctx, "published")
			require.NoError(t, err)
			require.Len(t, entries, 1)
			size := entries[0].Attributes.Size
			require.Contains(t, []string{fmt.Sprint(size), fmt.Sprint(size + 1)}, entries[0].Name())
		}
	})
}

// recoverWithoutMutations runs mutate while one of three servers is down, and recovers every partition from that server.
func (f *fixture) recoverWithoutMutations(mutate func()) {
	time.Sleep(time.Second)
	survivor := f.Servers()[0]
	survivor.Kill()
	mutate()
	for _, server := range f.Servers()[1:] {
		server.Kill()
	}
	survivor.Start()
	time.Sleep(5 * time.Second)
	for _, partition := range f.listPartitions() {
		require.NoError(f.t, getError(f.RecoverPartition(f.ctx, fileSystemName, partition.Id)))
		// Only a cut shows the assignment version of the recovery.
		for version := uint64(1); f.Admin.FinishRecovery(f.ctx, fileSystemName, partition.Id, version) != nil; version++ {
			require.Less(f.t, version, uint64(20))
		}
	}
	time.Sleep(3 * time.Second)
}

// The recovered log passes the client's index of the lost one between the lookup and the mutation.
func TestMutationByPathAfterRecoveryDoesNotChangeRenamedFile(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, delayed := f.open(client.Config{}), f.open(client.Config{})
		directory := f.createRemoteDirectory(u, "remote").Inode
		number := f.createRemoteFile(u)
		appendEntries := func(writer user, count int) {
			for range count {
				f.check(writer.SetAttrAt(f.ctx, number, "", client.AttributeChange{Fields: client.FieldSize, Size: 7}))
			}
		}
		truncate := func() error {
			return getError(delayed.SetAttrAt(f.ctx, directory, "old", client.AttributeChange{Fields: client.FieldSize, Size: 1}))
		}
		require.NoError(t, u.Truncate(f.ctx, "remote/old", 7))
		f.recoverWithoutMutations(func() {
			appendEntries(u, 50)
			require.NoError(t, truncate())
		})
		for _, caller := range []user{u, delayed} {
			f.check(caller.Create(f.ctx, "remote/"+caller.host, 0o644))
			appendEntries(caller, 1)
		}
		result := f.startDelayedCall(delayed, truncate)
		time.Sleep(2*requestDelay + time.Millisecond) // The lookup follows a refused mutation by name.
		require.Less(t, measure(func() {
			require.NoError(t, u.Rename(f.ctx, "remote/old", "remote/new"))
			appendEntries(u, 60)
		}), requestDelay-time.Millisecond)
		require.ErrorIs(t, <-result, syscall.ENOENT)
		require.EqualValues(t, 7, f.check(u.StatAt(f.ctx, number, "")).Size())
	})
}

// runBesideLinkReplacements replaces the symbolic link /latest twice in each round trip of reader. With isRemote, its inode
// is in another partition than its name.
func runBesideLinkReplacements(t *testing.T, isRemote bool, test func(t *testing.T, reader user)) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		writer, reader := f.open(client.Config{}), f.open(client.Config{Timeout: 2 * time.Second})
		f.check(writer.Create(f.ctx, "target", 0o644))
		f.check(writer.Symlink(f.ctx, "/target", "latest"))
		directory := client.RootInode
		if isRemote {
			directory = f.createRemoteDirectory(writer, "remote").Inode
		}
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(reader.host, server.Name, 50*time.Millisecond, 50*time.Millisecond)
		}
		ctx, cancel := context.WithCancel(f.ctx)
		var replacements errgroup.Group
		defer func() {
			cancel()
			require.NoError(t, replacements.Wait())
		}()
		replacements.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				err = errors.Join(getError(writer.SymlinkAt(f.ctx, "/target", directory, "new")),
					writer.RenameAt(f.ctx, directory, "new", client.RootInode, "latest", client.RenameOptions{}))
			}
			return err
		})
		test(t, reader)
	})
}

func TestReadlinkSucceedsBesideReplacements(t *testing.T) {
	runBesideLinkReplacements(t, false, func(t *testing.T, reader user) {
		target, err := reader.Readlink(t.Context(), "latest")
		require.NoError(t, err)
		require.Equal(t, "/target", target)
	})
}

func TestReplacementsDoNotStarveADistantLink(t *testing.T) {
	runBesideLinkReplacements(t, true, func(t *testing.T, distant user) {
		for index := range 3 {
			require.NoError(t, getError(distant.Link(t.Context(), "latest", fmt.Sprint("link-", index))))
		}
	})
}

func TestReplacementsDoNotStarveADistantMutation(t *testing.T) {
	runBesideLinkReplacements(t, true, func(t *testing.T, distant user) {
		for range 3 {
			changed, err := distant.LsetAttr(t.Context(), "latest", client.AttributeChange{Fields: client.FieldUID, UID: 1000})
			require.NoError(t, err)
			require.EqualValues(t, []uint32{1000, 1}, []uint32{changed.Attributes.UID, changed.Attributes.LinkCount})
		}
	})
}

func TestReplacementsOfARemoteSymlinkDoNotStarveADistantReader(t *testing.T) {
	runBesideLinkReplacements(t, true, func(t *testing.T, reader user) {
		for range 3 {
			link, err := reader.Lstat(t.Context(), "latest")
			require.NoError(t, err)
			require.EqualValues(t, []uint64{1, 7}, []uint64{uint64(link.Attributes.LinkCount), link.Attributes.Size})
			file, err := reader.Stat(t.Context(), "latest")
			require.NoError(t, err)
			require.True(t, file.Mode().IsRegular())
			target, err := reader.Readlink(t.Context(), "latest")
			require.NoError(t, err)
			require.Equal(t, "/target", target)
		}
	})
}
