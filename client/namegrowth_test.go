package client_test

import (
	"cmp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

func TestGrowthByRenamesIsBoundedAtTheMemoryLimit(t *testing.T) {
	const memoryLimit = 1 << 30
	for name, parents := range map[string]struct{ creation, source, destination string }{
		"one partition": {"/", "/", "/"}, "participant": {"/", "/", "remote/"}, "coordinator": {"remote/", "/", "/"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, testcluster.Config{Server: server.Config{MemoryLimit: memoryLimit}}, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
				u, names, suffix := f.open(client.Config{}), generateNames("frame", 100), strings.Repeat("a", 240)
				f.createRemoteDirectory(u, "remote")
				for _, name := range names {
					f.check(u.Create(f.ctx, parents.creation+name, 0o644))
					require.NoError(t, u.Rename(f.ctx, parents.creation+name, parents.source+name))
				}
				setUsage := func(usage uint64) {
					for _, node := range f.Servers() {
						node.MemoryUsage.Store(usage)
					}
					time.Sleep(time.Second)
				}
				lengthenName := func(name string) error { return u.Rename(f.ctx, parents.source+name, parents.destination+name+suffix) }
				setUsage(memoryLimit)
				for index, name := range names {
					if err := lengthenName(name); index < 50 {
						require.NoError(t, err)
					} else if index >= 75 {
						require.ErrorIs(t, err, syscall.ENOSPC)
					}
				}
				require.NoError(t, u.Rename(f.ctx, parents.source+names[99], parents.source+strings.ToUpper(names[99])))
				require.NoError(t, u.Rename(f.ctx, parents.source+names[98], parents.destination+names[0]+suffix))
				require.NoError(t, u.Unlink(f.ctx, parents.source+names[97]))
				setUsage(0)
				for _, name := range names[75:97] {
					require.NoError(t, lengthenName(name))
				}
				f.RequireConsistent()
			})
		})
	}
}

func TestKnownBugMovesFailAtTheMemoryLimit(t *testing.T) {
	const memoryLimit = 1 << 30
	runWithCluster(t, testcluster.Config{Server: server.Config{MemoryLimit: memoryLimit}}, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
		u, names := f.open(client.Config{}), generateNames(strings.Repeat("a", 240), 100)
		f.createRemoteDirectory(u, "remote")
		for _, name := range names {
			f.check(u.Create(f.ctx, name, 0o644))
		}
		for _, node := range f.Servers() {
			node.MemoryUsage.Store(memoryLimit)
		}
		time.Sleep(time.Second)
		var violation error
		for _, name := range names {
			violation = cmp.Or(violation, u.Rename(f.ctx, name, "remote/"+name))
		}
		knownbug.ExpectFailure(t, "moves-fail-at-memory-limit", violation)
	})
}
