package mount

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/history"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// TestHistoryThroughTwoMounts has six workers on each mount, and kills and restarts each server in turn.
func TestHistoryThroughTwoMounts(t *testing.T) {
	const mutationsPerPhase = 200
	skipUnlessRoot(t)
	f := startTinyFixture(t)
	workload, err := history.NewWorkload(history.Config{
		Targets: []history.Target{history.MountTarget{Directory: f.mount().Directory}, history.MountTarget{Directory: f.mount().Directory}},
		Seed:    1, GroupCount: 3, GroupSize: 4, SystemCallsOnly: true,
	})
	require.NoError(t, err)
	waitForMutations := func() {
		expected := workload.GetStatistics().MutationCount + mutationsPerPhase
		harness.WaitUntil(t, "the workload makes progress", func() bool { return workload.GetStatistics().MutationCount >= expected })
	}
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() { workload.Run(ctx) })
	for _, server := range f.listServers() {
		waitForMutations()
		require.NoError(t, f.Kill(server))
		waitForMutations()
		f.RestartNodes(server)
	}
	cancel()
	load.Wait()

	require.NoError(t, workload.ReadFinalState(t.Context()))
	report := history.Check(workload.GetHistory())
	t.Logf("%+v", report.Statistics)
	for _, violation := range report.Violations {
		t.Error(violation)
	}
	f.RequireSuccess("fsck", fileSystemName)
}
