package history_test

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/history"
)

// TestModelAgreesWithLinux runs on tmpfs, which does not reuse inode numbers.
func TestModelAgreesWithLinux(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "history")
	if err == nil {
		t.Cleanup(func() { _ = os.RemoveAll(directory) })
		err = unix.Setxattr(directory, history.XattrName, []byte("probe"), 0)
	}
	if err != nil || os.Geteuid() != 0 {
		t.Skipf("needs root, and user extended attributes in /dev/shm: %v", err)
	}
	defer unix.Umask(unix.Umask(0))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	target := &limitedTarget{Target: history.MountTarget{Directory: directory}, cancel: cancel}
	target.remainingCount.Store(20000)
	workload, err := history.NewWorkload(history.Config{Targets: []history.Target{target}, GroupCount: 1, GroupSize: 1, SystemCallsOnly: true})
	require.NoError(t, err)
	workload.Run(ctx)
	require.NoError(t, workload.ReadFinalState(t.Context()))
	report := history.Check(workload.GetHistory())
	require.Empty(t, report.Violations)
	require.Greater(t, report.MutationCount, 5000)
}

// limitedTarget ends a run after a fixed count of calls.
type limitedTarget struct {
	history.Target
	remainingCount atomic.Int64
	cancel         context.CancelFunc
}

func (l *limitedTarget) Execute(ctx context.Context, inputs []history.Input) []history.Output {
	if l.remainingCount.Add(-1) == 0 {
		l.cancel()
	}
	return l.Target.Execute(ctx, inputs)
}
