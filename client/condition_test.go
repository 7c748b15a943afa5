package client_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
