package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/testing/history"
	"github.com/mulberry-render-works/rangefs/snapshots"
)

// maxKeptSnapshots bounds the cost of reading them at the end of a seed.
const maxKeptSnapshots = 2

type keptSnapshot struct {
	name     string
	interval *history.Snapshot
}

// takeSnapshots takes several during other faults, and deletes random ones, whose rows then pass to their predecessors. A creation
// may fail. The history must explain the content of the remaining ones, which checkSnapshots reads.
func (f *fault) takeSnapshots() {
	if !f.acquireHost("snapshots") {
		return
	}
	config := client.Config{Managers: f.cluster.ManagerAddresses, Network: f.cluster.Network.Host("admin"), Clock: clock.Virtual{}, Credentials: &client.Credentials{}}
	for range 1 + f.random.IntN(3) {
		time.Sleep(f.workload.GetTimeUntilBurst())
		name := fmt.Sprint("snapshot-", f.random.Uint32())
		interval, err := f.workload.TakeSnapshot(func() error {
			return f.callManagers(10*time.Second, func(ctx context.Context) error {
				go f.delayAdministrator(ctx, f.drawServerName())
				_, err := snapshots.Create(ctx, config, fileSystemName, name)
				return err
			})
		})
		if err != nil {
			f.logger.Warn("the snapshot failed", "error", err)
			return
		}
		f.record("name", name)
		if f.snapshots = append(f.snapshots, keptSnapshot{name, interval}); len(f.snapshots) > maxKeptSnapshots {
			index := f.random.IntN(len(f.snapshots))
			f.deleteSnapshot(f.snapshots[index].name)
			f.snapshots = slices.Delete(f.snapshots, index, index+1)
		}
	}
}

func (f *fault) deleteSnapshot(name string) {
	dialed, _ := f.cluster.Dial(client.Config{Timeout: repairTimeout})
	fileSystem, err := dialed.OpenFileSystem(f.t.Context(), fileSystemName)
	if err == nil {
		err = fileSystem.DeleteSnapshot(f.t.Context(), name)
	}
	if err = errors.Join(err, dialed.Close()); err != nil {
		f.t.Errorf("delete snapshot %q: %v", name, err)
	}
}

// checkSnapshots adds the content of each snapshot to the history, after the faults.
func (w *world) checkSnapshots() {
	ctx, cancel := context.WithTimeout(w.t.Context(), progressTimeout)
	defer cancel()
	for _, kept := range w.snapshots {
		dialed, _ := w.cluster.Dial(client.Config{Timeout: progressTimeout})
		opened, err := dialed.OpenFileSystem(ctx, fileSystemName+"@"+kept.name)
		require.NoError(w.t, err)
		require.NoError(w.t, w.workload.RecordSnapshot(ctx, kept.interval, history.NewClientTarget(opened)))
	}
}
