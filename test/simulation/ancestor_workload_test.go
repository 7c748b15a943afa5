package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	ancestorLeafCount = 4
	renameInterval    = 200 * time.Millisecond
	probeInterval     = 60 * time.Millisecond
)

// ancestorWorkload renames /0 to /1, and so on, while clients read below it. A subtree of the history ends within
// seconds, but these clients return to each former name much later, when only their hints and a stale copy have it.
type ancestorWorkload struct {
	fileSystems []*client.FileSystem
	// version is the name that the last acknowledged rename gave.
	version atomic.Int64
}

func (w *world) prepareAncestors(creator *client.Client) {
	ctx := w.t.Context()
	fileSystem, err := creator.CreateFileSystem(ctx, "ancestors", client.FileSystemOptions{OpenPartitions: 3})
	require.NoError(w.t, err)
	for leaf := range ancestorLeafCount {
		_, err := fileSystem.MkdirAll(ctx, fmt.Sprint("/0/", leaf), 0o755)
		require.NoError(w.t, err)
	}
	for _, c := range w.clients {
		opened, err := c.connection.OpenFileSystem(ctx, "ancestors")
		require.NoError(w.t, err)
		w.ancestors.fileSystems = append(w.ancestors.fileSystems, opened)
	}
}

func (w *world) runAncestors(ctx context.Context) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for index := range w.clients {
		random := w.forkRandom()
		readers.Go(func() { w.probeAncestors(ctx, index, random) })
	}
	for a := &w.ancestors; clock.Sleep(ctx, renameInterval) == nil; {
		w.clients[0].WaitUntilReady()
		version := a.version.Load()
		// ENOENT means that an attempt with an unknown outcome has applied.
		if err := a.fileSystems[0].Rename(ctx, fmt.Sprint("/", version), fmt.Sprint("/", version+1)); err == nil || errors.Is(err, syscall.ENOENT) {
			a.version.Add(1)
		}
	}
}

func (w *world) probeAncestors(ctx context.Context, clientIndex int, random *rand.Rand) {
	a := &w.ancestors
	for clock.Sleep(ctx, probeInterval) == nil {
		w.clients[clientIndex].WaitUntilReady()
		acknowledged := a.version.Load()
		version := drawElement(random, acknowledged, acknowledged, acknowledged, acknowledged, random.Int64N(acknowledged+1))
		path := fmt.Sprintf("/%d/%d", version, random.IntN(ancestorLeafCount))
		switch _, err := a.fileSystems[clientIndex].Stat(ctx, path); {
		case err == nil && version < acknowledged:
			w.t.Errorf("%s found %s after the rename to /%d was acknowledged", w.clients[clientIndex].host, path, acknowledged)
			return
		case err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, client.ErrUnavailable):
			w.t.Errorf("stat %s: %v", path, err)
			return
		}
	}
}
