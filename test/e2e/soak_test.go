package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

var soakDuration = flag.Duration("memory-soak", 0, "the duration of TestMemorySoak, which is skipped without it")

const soakLimitMiB, soakBatchLength, soakSnapshotCount, soakShotCount, soakBatchesPerShot = 384, 128, 256, 4, 300

// soak is the state of TestMemorySoak.
type soak struct {
	*harness.Cluster
	t          *testing.T
	connection *client.Client
	managers   *admin.Client
	fileCount  atomic.Int64
}

func (s *soak) createFileSystem(name string) *client.FileSystem {
	s.RequireSuccess("fs", "create", name, "--partition-bytes", "24MiB") // The default for a limit of 4 GiB, in proportion.
	fileSystem, err := s.connection.OpenFileSystem(s.t.Context(), name)
	require.NoError(s.t, err)
	return fileSystem
}

// createFiles creates one batch in a directory, of which every eighth file has contents, and returns the names.
func (s *soak) createFiles(fileSystem *client.FileSystem, path string) (directory uint64, names []string) {
	ctx := s.t.Context()
	parent, err := fileSystem.MkdirAll(ctx, path, 0o755)
	if !assert.NoError(s.t, err) {
		return 0, nil
	}
	requests := make([]client.CreateRequest, soakBatchLength)
	for index := range requests {
		requests[index].Path = fmt.Sprintf("%010d%s", s.fileCount.Add(1), strings.Repeat("x", 190))
		if index%8 == 0 {
			requests[index].Node.Initial.Fields = client.FieldExtents
		}
	}
	var writers sync.WaitGroup
	for index, result := range fileSystem.CreateBatch(ctx, parent.Inode, requests) {
		if !assert.NoError(s.t, result.Err) {
			break
		}
		if names = append(names, requests[index].Path); index%8 == 0 {
			writers.Go(func() {
				created, err := fileSystem.WithContents().StatAt(ctx, result.Info.Inode, "")
				if assert.NoError(s.t, err) {
					_, err = fileSystem.ChangeExtents(ctx, result.Info.Inode, client.ExtentChange{Kind: client.ExtentAppend, UploadEpoch: created.Contents.UploadEpoch,
						Extents: []client.Extent{{Length: 10, ObjectID: result.Info.Inode, ObjectLength: 10}}})
					assert.NoError(s.t, err)
				}
			})
		}
	}
	writers.Wait()
	return parent.Inode, names
}

func (s *soak) listReports() map[string]*pb.MemoryReport {
	list, err := s.managers.ListServers(s.t.Context())
	require.NoError(s.t, err)
	reports := map[string]*pb.MemoryReport{}
	for _, info := range list.Servers {
		if assert.NotEqual(s.t, pb.MemoryState_MEMORY_STATE_EXHAUSTED, info.MemoryState, info.Name); info.Memory != nil {
			reports[info.Name] = info.Memory
		}
	}
	return reports
}

func (s *soak) isTrashFull() bool {
	for _, report := range s.listReports() {
		if report.TrashBytes > report.TrashBudgetBytes/10*9 {
			return true
		}
	}
	return false
}

// checkServers checks the peak of each running server, and that one of them still has most of its budget of trash.
func (s *soak) checkServers(event string) {
	var line strings.Builder
	var highestFill float64
	reports := s.listReports()
	for _, node := range s.Nodes() {
		if report := reports[node.Name]; report != nil && node.PID != 0 {
			peakMiB := getPeakResidentMiB(s.t, node.PID)
			assert.Less(s.t, peakMiB, soakLimitMiB, node.Name)
			highestFill = max(highestFill, float64(report.TrashBytes)/float64(report.TrashBudgetBytes+1))
			fmt.Fprintf(&line, " [live %d undo %d trash %d/%d peak %d]", report.LiveBytes>>20, report.UndoBytes>>20, report.TrashBytes>>20, report.TrashBudgetBytes>>20, peakMiB)
		}
	}
	s.t.Logf("%s %-20s %d files, MiB:%s", time.Now().Format(time.TimeOnly), event, s.fileCount.Load(), &line)
	assert.Greater(s.t, highestFill, 0.6, event)
}

func (s *soak) interruptServer(name string, duration time.Duration) {
	require.NoError(s.t, s.Kill(name))
	time.Sleep(duration)
	s.checkServers("without " + name)
	require.NoError(s.t, s.Restart(name))
	time.Sleep(20 * time.Second)
}

func (s *soak) readSnapshots() {
	var readers sync.WaitGroup
	for index := range soakSnapshotCount {
		readers.Go(func() {
			opened, err := s.connection.OpenFileSystem(s.t.Context(), fmt.Sprint("show@s", index))
			if err == nil {
				_, err = opened.Stat(s.t.Context(), "/shot0")
			}
			assert.NoError(s.t, err)
		})
	}
	readers.Wait()
}

// TestMemorySoak runs routine events beside a churn that keeps the trash at its budget. TestTrashSurvivesRoutineEvents in
// internal/server is its short form.
func TestMemorySoak(t *testing.T) {
	if *soakDuration == 0 {
		t.Skip("it needs -memory-soak")
	}
	deadline := time.Now().Add(*soakDuration)
	s := &soak{t: t, Cluster: harness.StartCluster(t, localcluster.Config{
		ServerCount: 4, ServerFlags: []string{fmt.Sprintf("--memory-limit=%dMiB", soakLimitMiB)}, ManagerFlags: []string{"--repair-delay=20s"},
	})}
	pool := rpc.NewTransport(rpc.TransportConfig{Local: rpc.Peer{Role: rpc.RoleAdmin}}).NewPool(rpc.PoolConfig{})
	defer pool.Close()
	s.connection, s.managers = s.Dial(client.Config{Timeout: time.Minute}), admin.New(pool, s.Managers())
	idle, show, busy := s.createFileSystem("idle"), s.createFileSystem("show"), s.createFileSystem("busy")
	s.RequireSuccess("touch", "idle:/precious")
	s.RequireSuccess("rm", "idle:/precious")
	for index := range soakShotCount * soakBatchesPerShot {
		s.createFiles(show, fmt.Sprint("/shot", index%soakShotCount))
	}
	for index := range soakSnapshotCount {
		s.RequireSuccess("snapshot", "create", "show", fmt.Sprint("s", index))
	}

	ctx, stopChurn := context.WithCancel(t.Context())
	var churn sync.WaitGroup
	defer churn.Wait()
	defer stopChurn()
	for worker := range 3 {
		churn.Go(func() {
			for round := 0; ctx.Err() == nil && !t.Failed(); round++ {
				directory, names := s.createFiles(busy, fmt.Sprint("/", worker, "-", round%32))
				assert.NoError(t, errors.Join(busy.UnlinkBatch(t.Context(), directory, names)...))
			}
		})
	}
	for !s.isTrashFull() {
		require.False(t, t.Failed() || time.Now().After(deadline), "the trash has not filled")
		time.Sleep(time.Second)
	}
	for round := 0; time.Now().Before(deadline) && !t.Failed(); round++ {
		name := fmt.Sprint("server-", 1+round%4)
		for _, event := range []struct {
			name string
			run  func()
		}{
			{"dump", func() {
				command := s.NewCommand("dump", "busy", "-")
				command.Stdout = io.Discard
				assert.NoError(t, command.Run())
			}},
			{"fsck", func() { s.RequireSuccess("fsck", "busy", "--data-dir=") }},
			{"rm -r", func() { s.RequireSuccess("rm", "-r", "show:/shot0") }},
			{"reads of snapshots", s.readSnapshots},
			{"trash restore", func() { s.RequireSuccess("trash", "restore", "show:/shot0") }},
			{"restart", func() { s.interruptServer(name, 10*time.Second) }},
			{"repair", func() { s.interruptServer(name, time.Minute) }},
		} {
			event.run()
			s.checkServers(event.name)
			listing, err := idle.ListTrash(t.Context(), "/", 0)
			require.NoError(t, err)
			require.Len(t, listing.Entries, 1)
		}
	}
	require.Contains(t, s.RequireSuccess("status"), "busy keeps the last")
}
