package client_test

import (
	"fmt"
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// probeDirectory stats 100 absent names, and returns the requests that this took.
func (f *fixture) probeDirectory(u user, directory string) uint64 {
	return u.countRequests(func() {
		for index := range 100 {
			require.ErrorIs(f.t, getError(u.Stat(f.ctx, fmt.Sprint(directory, "/absent-", index))), syscall.ENOENT)
		}
	})
}

// cacheAbsentNames lets directory become idle, and probes it until u has its name filter.
func (f *fixture) cacheAbsentNames(u user, directory string) {
	time.Sleep(61 * time.Second)
	f.probeDirectory(u, directory)
	time.Sleep(100 * time.Millisecond)
	f.probeDirectory(u, directory)
	require.LessOrEqual(f.t, f.probeDirectory(u, directory), uint64(2), "only false positives need a request")
}

func TestRecentlyModifiedDirectoryHasNoNameFilter(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Mkdir(f.ctx, "d", 0o755))
		for range 3 {
			require.GreaterOrEqual(t, f.probeDirectory(u, "d"), uint64(100))
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestEveryNewNameRevokesTheNameFilter(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		prober, writer := f.open(client.Config{}), f.open(client.Config{})
		f.createRemoteDirectory(writer, "d")
		f.check(writer.Create(f.ctx, "outside", 0o644))
		for index, add := range []func(path string) error{
			func(path string) error { return getError(writer.Create(f.ctx, path, 0o644)) },
			func(path string) error { return getError(writer.Mkdir(f.ctx, path, 0o755)) },
			func(path string) error { return getError(writer.Link(f.ctx, "outside", path)) },
			func(path string) error { return writer.Rename(f.ctx, "outside", path) },
			func(path string) error { return writer.Rename(f.ctx, "d/new-0", path) },
		} {
			f.cacheAbsentNames(prober, "d")
			path := fmt.Sprint("d/new-", index)
			require.Less(t, measure(func() { require.NoError(t, add(path)) }), 100*time.Millisecond)
			f.check(prober.Stat(f.ctx, path))
		}
	})
}

func TestNameFilterKeepsTheOtherResultsOfALookup(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		owner := f.open(client.Config{Credentials: &client.Credentials{}})
		f.check(owner.Mkdir(f.ctx, "d", 0o755))
		f.check(owner.Create(f.ctx, "d/present", 0o644))
		prober := f.open(client.Config{Credentials: &client.Credentials{UID: 7}})
		f.cacheAbsentNames(prober, "d")
		for _, path := range []string{"d/present", "d/.", "d/.."} {
			f.check(prober.Stat(f.ctx, path))
		}
		require.ErrorIs(t, getError(prober.Stat(f.ctx, "d/"+strings.Repeat("x", 256))), syscall.ENAMETOOLONG)
		f.check(owner.SetAttr(f.ctx, "d", client.AttributeChange{Fields: client.FieldMode, Mode: 0o700}))
		require.ErrorIs(t, getError(prober.Stat(f.ctx, "d/absent")), fs.ErrPermission)

		f.probeDirectory(owner, "d")
		require.Zero(t, f.probeDirectory(owner, "d"))
		require.ErrorIs(t, getError(owner.WithCredentials(client.Credentials{UID: 7}).Stat(f.ctx, "d/absent")), fs.ErrPermission)
	})
}

func TestOnlyAFilteredDirectoryWaitsForLeasesAfterAFailover(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 1}, func(t *testing.T, f *fixture) {
		prober, writer := f.open(client.Config{}), f.open(client.Config{})
		filtered := f.check(writer.Mkdir(f.ctx, "filtered", 0o755))
		f.check(writer.Mkdir(f.ctx, "other", 0o755))
		f.cacheAbsentNames(prober, "filtered")
		f.GetNode(f.getPartition(filtered.Inode).LeaderName).Kill()
		require.Less(t, measure(func() { f.check(writer.Create(f.ctx, "other/new", 0o644)) }), time.Second)
		f.check(writer.Create(f.ctx, "filtered/new", 0o644))
		f.check(prober.Stat(f.ctx, "filtered/new"))
	})
}

func TestNameFilterExpires(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Mkdir(f.ctx, "d", 0o755))
		f.cacheAbsentNames(u, "d")
		time.Sleep(6 * time.Minute)
		require.Greater(t, f.probeDirectory(u, "d"), uint64(50))
	})
}
