package serverlock

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// runWithoutRootPartition passes two tables, of which the first has locked the file during the outage that endOutage ends.
func runWithoutRootPartition(t *testing.T, run func(f *fixture, holder, contender *owner, endOutage func())) {
	runWithLockDuringOutage(t, object.NewMemory(), exclusive, run)
}

func runWithLockDuringOutage(t *testing.T, store *object.Memory, lock lockfile.Range, run func(f *fixture, holder, contender *owner, endOutage func())) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: testcluster.Start(t, testcluster.Config{ManagerCount: 1, ServerCount: 8}), t: t, store: store}
		connection, _ := f.Dial(client.Config{Credentials: &client.Credentials{}})
		var err error
		f.root, err = connection.CreateFileSystem(t.Context(), "show", client.FileSystemOptions{OpenPartitions: 8})
		require.NoError(t, err)
		directory, rootServers, err := f.CreateDirectoryApartFromRoot(t.Context(), f.root)
		require.NoError(t, err)
		info, err := f.root.Create(t.Context(), directory+"/file", 0o644)
		require.NoError(t, err)
		f.number = info.Inode
		first, second := f.startTables()
		for _, server := range rootServers {
			server.Kill()
		}
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*registrationTimeout)
		defer cancel()
		holder := first.addOwner(f.number, 0)
		require.NoError(t, holder.SetRange(ctx, lock))
		run(f, holder, second.addOwner(f.number, 0), func() {
			for _, server := range rootServers {
				server.Start()
			}
			time.Sleep(20 * time.Second)
		})
	})
}

func TestLockNeedsNoRootPartition(t *testing.T) {
	runWithoutRootPartition(t, func(f *fixture, holder, contender *owner, endOutage func()) {
		require.ErrorIs(f.t, f.setRange(contender, shared), syscall.EAGAIN)
		startedAt := time.Now()
		require.NoError(f.t, f.setRange(holder, unlock))
		require.NoError(f.t, f.setRange(holder, exclusive))
		require.Less(f.t, time.Since(startedAt), time.Second, "only the first lock waits for the registration")
		endOutage()
		require.NoError(f.t, holder.table.Close(f.t.Context(), false))
		f.startTable(describeBoot("10.0.0.1", 2)).ReleaseEndedMounts(f.t.Context())
		require.Empty(f.t, f.listSets(), "the next boot has not found the registration")
	})
}

func (f *fixture) requireNoSubstitute() {
	for info, err := range f.store.ListObjects(f.t.Context(), "registrations/") {
		require.NoError(f.t, err)
		require.Fail(f.t, "a substitute remains", info.Key)
	}
}

func TestNextBootReleasesTheLocksOfACrashWithoutRootPartition(t *testing.T) {
	runWithoutRootPartition(t, func(f *fixture, holder, contender *owner, endOutage func()) {
		require.NoError(f.t, holder.table.Close(f.t.Context(), false))
		endOutage()
		f.startTable(describeBoot("10.0.0.1", 1)).ReleaseEndedMounts(f.t.Context())
		require.ErrorIs(f.t, f.setRange(contender, shared), syscall.EAGAIN, "a mount of the same boot may still run")
		f.startTable(describeBoot("10.0.0.1", 2)).ReleaseEndedMounts(f.t.Context())
		require.NoError(f.t, f.setRange(contender, exclusive))
		f.requireNoSubstitute()
	})
}

func TestLateRegistrationOfAnIdleMountEnds(t *testing.T) {
	runWithoutRootPartition(t, func(f *fixture, holder, _ *owner, endOutage func()) {
		holder.Close()
		time.Sleep(idleTimeout + time.Second)
		endOutage()
		time.Sleep(idleTimeout)
		require.Empty(f.t, f.listSets())
		f.requireNoSubstitute()
	})
}

func TestKnownBugReadOnlyMountLeavesItsLocksAfterAnOutage(t *testing.T) {
	readOnlyStore := object.NewMemory()
	readOnlyStore.SetFault(func(step object.Step, _ string) error {
		if step == object.StepCreate {
			return syscall.EROFS
		}
		return nil
	})
	runWithLockDuringOutage(t, readOnlyStore, shared, func(f *fixture, holder, contender *owner, endOutage func()) {
		require.NoError(f.t, holder.table.Close(f.t.Context(), false))
		endOutage()
		f.startTable(describeBoot("10.0.0.1", 2)).ReleaseEndedMounts(f.t.Context())
		violation := f.setRange(contender, exclusive)
		if violation != nil {
			require.ErrorIs(f.t, violation, syscall.EAGAIN)
		}
		knownbug.RequireFailure(f.t, "read-only-mount-leaves-its-locks", violation)
	})
}
