package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
)

// runDuringFailovers pauses the leader of the root partition every 3 s until call returns. It calls observe in each term.
func (f *fixture) runDuringFailovers(call func() error, observe func()) error {
	result := make(chan error, 1)
	for round := 0; ; round++ {
		leader := f.getPartition(client.RootInode).LeaderName
		if f.Network.Pause(leader); round == 0 {
			go func() { result <- call() }()
		}
		time.Sleep(1500 * time.Millisecond)
		f.Network.Resume(leader)
		time.Sleep(1500 * time.Millisecond)
		if len(result) > 0 {
			return <-result
		}
		observe()
	}
}

func TestRepeatedFailoversDoNotStarveDirectoryChange(t *testing.T) {
	for name, scenario := range map[string]struct {
		change func(f *fixture, u user) error
		// A lookup of path gives expected after the change.
		path     string
		expected error
	}{
		"chmod":  {func(f *fixture, u user) error { return u.Chmod(f.ctx, "/", 0o700) }, "directory", syscall.EACCES},
		"rename": {func(f *fixture, u user) error { return u.Rename(f.ctx, "directory", "new") }, "directory", syscall.ENOENT},
		"rmdir":  {func(f *fixture, u user) error { return u.Rmdir(f.ctx, "directory") }, "directory", syscall.ENOENT},
		"create": {func(f *fixture, u user) error { return getError(u.Create(f.ctx, "file", 0o644)) }, "file", nil},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(t *testing.T, f *fixture) {
				u, observer := f.open(client.Config{}), f.open(client.Config{Credentials: &client.Credentials{UID: 4242, GID: 4242}})
				f.check(u.Mkdir(f.ctx, "directory", 0o755))
				lookUpPath := func() error { return getError(observer.LookupAt(f.ctx, client.RootInode, scenario.path)) }
				require.NotErrorIs(t, lookUpPath(), scenario.expected)
				var duration time.Duration
				var observed error
				require.NoError(t, f.runDuringFailovers(func() (err error) {
					duration = measure(func() { err = scenario.change(f, u) })
					observed = lookUpPath()
					return err
				}, func() { _ = lookUpPath() }))
				require.ErrorIs(t, observed, scenario.expected)
				require.Less(t, duration, 1500*time.Millisecond)
			})
		})
	}
}

func TestRepeatedPowerLossesDoNotStarveExchangeOfDirectories(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createRemoteDirectory(u, "remote")
		f.check(u.Mkdir(f.ctx, "first", 0o755))
		second := f.check(u.Mkdir(f.ctx, "remote/second", 0o755)).Inode
		result := make(chan error, 1)
		var duration time.Duration
		for round := 0; len(result) == 0; round++ {
			for _, server := range f.Servers() {
				server.LosePower()
			}
			if round == 0 {
				go func() {
					var err error
					duration = measure(func() {
						err = u.RenameAt(f.ctx, client.RootInode, "first", client.RootInode, "remote/second", client.RenameOptions{Exchange: true})
					})
					result <- err
				}()
			}
			for _, server := range f.Servers() {
				server.Start()
			}
			time.Sleep(3 * time.Second)
		}
		require.NoError(t, <-result)
		require.Less(t, duration, 3*time.Second)
		require.Equal(t, second, f.check(u.Stat(f.ctx, "first")).Inode)
	})
}

func TestRepeatedFailoversDoNotStarveContendedDirectoryChanges(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		remote := f.createRemoteDirectory(u, "remote").Inode
		f.check(u.Mkdir(f.ctx, "first", 0o755))
		f.check(u.Mkdir(f.ctx, "remote/second", 0o755))
		err := f.runDuringFailovers(func() error {
			var exchanges errgroup.Group
			for range 9 {
				exchanges.Go(func() error {
					return u.RenameAt(f.ctx, client.RootInode, "first", remote, "second", client.RenameOptions{Exchange: true})
				})
			}
			return exchanges.Wait()
		}, func() {})
		require.NoError(t, err)
	})
}
