package e2e

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/daemon/resources"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

var soakDuration = flag.Duration("memory-soak", 0, "the duration of TestMemorySoak, which is skipped without it")

const soakServerCount, soakLimitMiB, soakBatchLength, soakSnapshotCount, soakShotCount, soakBatchesPerShot = 6, 384, 128, 256, 4, 300

// soak is the state of TestMemorySoak.
type soak struct {
	*harness.Cluster
	t          *testing.T
	connection *client.Client
	managers   *admin.Client
	cgroups    map[string]*harness.MemoryCgroup
	fileCount  atomic.Int64
	// stableServers are a zone that the current round does not interrupt. It has one replica of each partition.
	stableServers []string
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

func getSoakServer(index int) string { return fmt.Sprint("server-", 1+index%soakServerCount) }

// startSoak runs each server in a memory cgroup, from which it takes its limit. Each zone has two servers.
func startSoak(t *testing.T) *soak {
	cgroups, script := map[string]*harness.MemoryCgroup{}, "#!/bin/sh -e\n"
	for index := range soakServerCount {
		name := getSoakServer(index)
		cgroup, err := harness.NewMemoryCgroup(t, soakLimitMiB<<20)
		if err != nil && *soakDuration == 0 {
			t.Skipf("no memory cgroup: %v", err)
		}
		require.NoError(t, err)
		cgroups[name] = cgroup
		script += fmt.Sprintf("if [ \"$4\" = %s ]; then echo $$ >'%s'; set -- \"$@\" --zone zone%d; fi\n", name, cgroup.GetProcessFile(), index/2)
	}
	executable := filepath.Join(t.TempDir(), "rangefs")
	require.NoError(t, os.WriteFile(executable, fmt.Appendf(nil, "%sexec '%s' \"$@\"\n", script, harness.GetBinary(t)), 0o755))
	cluster := harness.StartCluster(t, localcluster.Config{Executable: executable, ServerCount: soakServerCount})
	harness.WaitUntil(t, "the cluster version is raised", func() bool {
		return harness.RunJSON[status](cluster.CLI, "status").ClusterVersion == schema.CurrentVersion
	})
	pool := rpc.NewTransport(rpc.TransportConfig{Local: rpc.Peer{Role: rpc.RoleAdmin}}).NewPool(rpc.PoolConfig{})
	t.Cleanup(func() { pool.Close() })
	return &soak{Cluster: cluster, t: t, connection: cluster.Dial(client.Config{Timeout: time.Minute}), managers: admin.New(pool, cluster.Managers()), cgroups: cgroups}
}

// soakSample has the extremes of the servers' reports during an event.
type soakSample struct {
	// minFillPercent is that of the fullest trash, in terms of getRuleBudget. minKeptPercent is the trash of soak.stableServers, in terms
	// of firstTrashBytes.
	minFillPercent, minKeptPercent   uint64
	firstTrashBytes, maxTransientMiB uint64
}

// getRuleBudget returns the budget of the trash that docs/trash.md states, before any reduction for the resident size.
func getRuleBudget(report *pb.MemoryReport) uint64 {
	return uint64(max(int64(report.LimitBytes/10*8-resources.GetBufferReserve(report.LimitBytes)-report.LiveBytes-report.UndoBytes)/3*2, 1))
}

func (s *soak) listReports() map[string]*pb.MemoryReport {
	list, err := s.managers.ListServers(s.t.Context())
	assert.NoError(s.t, err)
	reports := map[string]*pb.MemoryReport{}
	for _, info := range list.GetServers() {
		if assert.NotEqual(s.t, pb.MemoryState_MEMORY_STATE_EXHAUSTED, info.MemoryState, info.Name); info.IsLive && info.Memory != nil {
			assert.EqualValues(s.t, soakLimitMiB<<20, info.Memory.LimitBytes, info.Name)
			reports[info.Name] = info.Memory
		}
	}
	return reports
}

func (s *soak) sampleReports(sample *soakSample) {
	var fillPercent, trashBytes uint64
	for name, report := range s.listReports() {
		fillPercent = max(fillPercent, 100*report.TrashBytes/getRuleBudget(report))
		if slices.Contains(s.stableServers, name) {
			trashBytes += report.TrashBytes
		}
		sample.maxTransientMiB = max(sample.maxTransientMiB, report.TransientBytes>>20)
	}
	sample.firstTrashBytes = cmp.Or(sample.firstTrashBytes, trashBytes, 1)
	sample.minFillPercent = min(sample.minFillPercent, fillPercent)
	sample.minKeptPercent = min(sample.minKeptPercent, 100*trashBytes/sample.firstTrashBytes)
}

// runEvent samples the servers' reports until run returns.
func (s *soak) runEvent(run func()) soakSample {
	sample := soakSample{minFillPercent: 100, minKeptPercent: 100}
	ctx, stop := context.WithCancel(s.t.Context())
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for s.sampleReports(&sample); clock.Sleep(ctx, 250*time.Millisecond) == nil; {
			s.sampleReports(&sample)
		}
	})
	func() {
		defer sampler.Wait()
		defer stop()
		run()
	}()
	return sample
}

// checkPeak must precede the end of a server's process.
func (s *soak) checkPeak(name string) (peakMiB int) {
	node, err := s.GetNode(name)
	require.NoError(s.t, err)
	require.Zero(s.t, s.cgroups[name].GetKillCount(), name)
	if !node.IsRunning {
		return 0
	}
	peakMiB = getPeakResidentMiB(s.t, node.PID)
	assert.Less(s.t, peakMiB, soakLimitMiB, name)
	return peakMiB
}

func (s *soak) checkEvent(event string, sample soakSample) {
	var line strings.Builder
	reports := s.listReports()
	for _, name := range slices.Sorted(maps.Keys(s.cgroups)) {
		report := reports[name]
		fmt.Fprintf(&line, " [live %d undo %d trash %d/%d peak %d]", report.GetLiveBytes()>>20, report.GetUndoBytes()>>20, report.GetTrashBytes()>>20,
			report.GetTrashBudgetBytes()>>20, s.checkPeak(name))
	}
	s.t.Logf("%s %-20s %d files, %+v, MiB:%s", time.Now().Format(time.TimeOnly), event, s.fileCount.Load(), sample, &line)
	if event == "repair" { // One server must then hold the trash of two.
		assert.Greater(s.t, sample.minFillPercent, uint64(75), event)
	} else {
		assert.Greater(s.t, sample.minKeptPercent, uint64(80), event)
	}
}

func (s *soak) killServers(names ...string) {
	for _, name := range names {
		s.checkPeak(name)
		require.NoError(s.t, s.Kill(name))
	}
}

func (s *soak) restartServers(delay time.Duration, names ...string) {
	time.Sleep(delay)
	s.RestartNodes(names...)
	time.Sleep(20 * time.Second)
}

// waitForRepair returns once a server that is down has no replica.
func (s *soak) waitForRepair(name string) {
	time.Sleep(time.Minute) // The default of --repair-delay.
	harness.WaitUntil(s.t, "the replicas of "+name+" are rebuilt", func() bool {
		time.Sleep(time.Second)
		return slices.ContainsFunc(harness.RunJSON[[]member](s.CLI, "server", "list"), func(m member) bool { return m.Name == name && m.ReplicaCount == 0 })
	})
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

func TestServersTakeTheLimitOfTheirCgroups(t *testing.T) {
	if harness.HasRaceDetector() {
		t.Skip("the race detector multiplies the memory of a server")
	}
	s := startSoak(t)
	harness.WaitUntil(t, "each server has reported its limit", func() bool { return len(s.listReports()) == soakServerCount })
}

// TestMemorySoak runs routine events beside a churn that keeps the trash at its budget. TestTrashSurvivesRoutineEvents in
// internal/server is its short form.
func TestMemorySoak(t *testing.T) {
	if *soakDuration == 0 {
		t.Skip("it needs -memory-soak")
	}
	s := startSoak(t)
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
	dataDirectory := t.TempDir()
	store, err := storage.Open(ctx, s.connection, busy, storage.Config{DataDirectory: dataDirectory})
	require.NoError(t, err)
	require.NoError(t, store.Close(ctx))
	churn.Go(func() { // A writable mount does this. The servers keep the ids of purged objects until then.
		for clock.Sleep(ctx, 10*time.Second) == nil {
			output, err := s.NewCommand("gc", "busy", "--data-dir", dataDirectory).CombinedOutput()
			assert.NoError(t, err, "%s", output)
		}
	})
	deadline := time.Now().Add(*soakDuration)
	for s.runEvent(func() { time.Sleep(time.Second) }).minFillPercent < 90 {
		require.False(t, t.Failed() || time.Now().After(deadline), "the trash has not filled")
	}
	for round := 0; time.Now().Before(deadline) && !t.Failed(); round++ {
		index := round * 5 % soakServerCount
		name, zonePeer := getSoakServer(index), getSoakServer(index^1)
		s.stableServers = []string{getSoakServer(index + 2), getSoakServer((index ^ 1) + 2)}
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
			{"restart", func() { s.killServers(name); s.restartServers(10*time.Second, name) }},
			{"loss of a zone", func() { s.killServers(name, zonePeer); s.restartServers(40*time.Second, name, zonePeer) }},
			{"repair", func() { s.killServers(name); s.waitForRepair(name); time.Sleep(5 * time.Second) }},
			{"return", func() { s.restartServers(0, name) }},
		} {
			s.checkEvent(event.name, s.runEvent(event.run))
			listing, err := idle.ListTrash(t.Context(), "/", 0)
			require.NoError(t, err)
			require.Len(t, listing.Entries, 1)
		}
	}
	s.RequireSuccess("trash", "restore", "idle:/precious")
	require.Contains(t, s.RequireSuccess("status"), "busy keeps the last")
}
