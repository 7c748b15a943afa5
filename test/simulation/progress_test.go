package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// The faults of TestSimulation are undone. Those of TestProgress stay, and the bounds are those of docs/guarantees.md.
const (
	// A stalled disk counts toward no majority after 5 s, and a cut link stalls a call for 5 s. Both can apply to one call.
	commitBound = 10 * time.Second
	// maxRemedyCount bounds the actions of 'rangefs status' that one seed needs.
	maxRemedyCount = 12
)

// lastingFaults is the cluster of one seed of TestProgress.
type lastingFaults struct {
	t          *testing.T
	random     *rand.Rand
	cluster    *testcluster.Cluster
	fileSystem *client.FileSystem
	clientHost string
	// directories maps each partition id to a directory in it.
	directories map[uint64]uint64
	fileCount   atomic.Int64

	// faultyNodes are down, or have a full or stalled disk.
	faultyNodes map[string]bool
	cutLink     link
	// isRecovered has the partitions that may have lost their directory. They commit ENOENT as the result of a create.
	isRecovered map[uint64]bool
	// hasStarted is set once a server has started again, and so may await its peers.
	hasStarted bool
}

type lastingFaultKind struct {
	name   string
	inject func(f *lastingFaults, server *testcluster.Node)
}

func getLastingFaultKinds() []lastingFaultKind {
	return []lastingFaultKind{
		{"kill", func(f *lastingFaults, server *testcluster.Node) { f.markFaulty(server).Kill() }},
		{"power_off", func(f *lastingFaults, server *testcluster.Node) { f.markFaulty(server).LosePower() }},
		{"stall_disk", func(f *lastingFaults, server *testcluster.Node) { f.markFaulty(server).Disk.SetStalled(true) }},
		{"fill_disk", (*lastingFaults).fillDisk},
		{"lose_zone", (*lastingFaults).loseZone},
		{"lose_manager", (*lastingFaults).loseManager},
		{"cut_link", (*lastingFaults).cutOneLink},
		{"crash", func(f *lastingFaults, server *testcluster.Node) { f.restart(server, server.Kill) }},
		{"reboot", func(f *lastingFaults, server *testcluster.Node) { f.restart(server, server.LosePower) }},
		{"fail_start", (*lastingFaults).failStart},
		{"restart", func(f *lastingFaults, server *testcluster.Node) {
			f.restart(server, func() { require.NoError(f.t, server.Stop()) })
		}},
	}
}

func (f *lastingFaults) markFaulty(node *testcluster.Node) *testcluster.Node {
	f.faultyNodes[node.Name] = true
	return node
}

func (f *lastingFaults) listIntact(nodes []*testcluster.Node) []*testcluster.Node {
	return slices.DeleteFunc(nodes, func(node *testcluster.Node) bool { return f.faultyNodes[node.Name] })
}

func (f *lastingFaults) fillDisk(server *testcluster.Node) {
	f.markFaulty(server).Disk.SetFault(func(operation memorydisk.Operation, _ string) error {
		if operation == memorydisk.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
}

// loseZone leaves at least one server intact.
func (f *lastingFaults) loseZone(server *testcluster.Node) {
	intact := f.listIntact(f.cluster.Servers())
	for _, node := range intact[1:] {
		if node == server || server.Zone != "" && node.Zone == server.Zone {
			f.markFaulty(node).LosePower()
		}
	}
}

// loseManager leaves a majority of the managers.
func (f *lastingFaults) loseManager(*testcluster.Node) {
	if intact := f.listIntact(f.cluster.Managers()); len(intact) == len(f.cluster.Managers()) {
		f.markFaulty(drawElement(f.random, intact...)).LosePower()
	}
}

func (f *lastingFaults) cutOneLink(server *testcluster.Node) {
	peer := drawElement(f.random, f.clientHost, drawElement(f.random, f.cluster.Managers()...).Name,
		drawElement(f.random, f.cluster.Servers()...).Name, drawElement(f.random, f.cluster.Servers()...).Name)
	if f.cutLink == (link{}) && peer != server.Name {
		f.cutLink = link{server.Name, peer}
		f.t.Log("cut", f.cutLink)
		f.cluster.Network.Cut(server.Name, peer)
	}
}

func (f *lastingFaults) restart(server *testcluster.Node, end func()) {
	end()
	time.Sleep(drawDuration(f.random, 10*time.Millisecond, 10*time.Second))
	server.Start()
	f.hasStarted = true
}

// failStart has one run between a clean stop and the start end early, as one with a wrong setting does.
func (f *lastingFaults) failStart(server *testcluster.Node) {
	f.restart(server, func() {
		require.NoError(f.t, server.Stop())
		server.Start()
		time.Sleep(drawDuration(f.random, 500*time.Microsecond, time.Second))
		server.Kill()
	})
}

// Once the last fault has begun, a partition with a live majority of intact disks commits within its bound. For any other,
// 'rangefs status' reports an outage, and its actions end it.
func TestProgress(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			var log bytes.Buffer
			defer func() {
				if t.Failed() {
					saveFailure(t, seed, log.Bytes(), nil)
				}
			}()
			synctest.Test(t, func(t *testing.T) {
				f := startLastingFaults(t, seed, &log)
				f.injectFaults()
				f.requireProgress()
			})
		})
	}
}

func startLastingFaults(t *testing.T, seed uint64, log *bytes.Buffer) *lastingFaults {
	f := &lastingFaults{t: t, random: rand.New(rand.NewPCG(seed, 5)), directories: map[uint64]uint64{}, faultyNodes: map[string]bool{}, isRecovered: map[uint64]bool{}}
	// From five failure domains, the root has five voters.
	config := testcluster.Config{ServerCount: drawElement(f.random, 3, 4, 5, 6, 6), Seed: seed, Logger: newLogger(log)}
	config.Manager.RepairDelay = drawElement(f.random, 5*time.Second, time.Hour)
	zoneCount, nodeCount := drawElement(f.random, 0, 3, 5), 0
	config.PrepareNode = func(node *testcluster.Node) {
		node.Disk.SetSyncLatency(time.Millisecond)
		if nodeCount++; zoneCount > 0 {
			node.Zone = fmt.Sprint("zone-", nodeCount%zoneCount)
		}
	}
	t.Logf("%d servers, %d zones, a repair delay of %s", config.ServerCount, zoneCount, config.Manager.RepairDelay)
	f.cluster = testcluster.Start(t, config)
	t.Cleanup(func() {
		for _, server := range f.cluster.Servers() {
			server.Disk.SetStalled(false)
		}
	})
	dialed, host := f.cluster.Dial(client.Config{Timeout: time.Minute})
	fileSystem, err := dialed.CreateFileSystem(t.Context(), fileSystemName, client.FileSystemOptions{OpenPartitions: 3})
	require.NoError(t, err)
	f.fileSystem, f.clientHost = fileSystem, host
	time.Sleep(3 * time.Second)
	partitions := f.listPartitions()
	for _, number := range append(makeDirectories(t, fileSystem, 20), client.RootInode) {
		for _, partition := range slices.Backward(partitions) {
			if partition.Start != 0 && partition.Start <= number {
				f.directories[partition.Id] = number
				break
			}
		}
	}
	return f
}

func (f *lastingFaults) listPartitions() []*pb.PartitionInfo {
	ctx, cancel := context.WithTimeout(f.t.Context(), commitBound)
	defer cancel()
	list, err := f.cluster.NewAdmin().ListPartitions(ctx, fileSystemName)
	require.NoError(f.t, err)
	return list.Partitions
}

func (f *lastingFaults) createFile(ctx context.Context, directory uint64) error {
	_, err := f.fileSystem.CreateAt(ctx, directory, fmt.Sprint(f.fileCount.Add(1)), 0o644)
	return err
}

// injectFaults begins up to four faults. In half of the seeds the partitions are idle meanwhile.
func (f *lastingFaults) injectFaults() {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	if f.random.IntN(2) == 0 {
		for _, directory := range f.directories {
			writers.Go(func() {
				for clock.Sleep(ctx, 200*time.Millisecond) == nil {
					_ = f.createFile(ctx, directory) // The faults fail some.
				}
			})
		}
	}
	for range 1 + f.random.IntN(4) {
		time.Sleep(drawDuration(f.random, 50*time.Millisecond, 15*time.Second))
		if intact := f.listIntact(f.cluster.Servers()); len(intact) > 1 {
			kind, server := drawElement(f.random, getLastingFaultKinds()...), drawElement(f.random, intact...)
			f.t.Log(time.Now().Format("04:05.000"), kind.name, server.Name)
			kind.inject(f, server)
		}
	}
}

// findStalledPartitions returns the error of each partition that commits no create within its bound.
func (f *lastingFaults) findStalledPartitions() map[uint64]error {
	bound := commitBound
	if f.hasStarted {
		bound += witnessTimeout
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), bound)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	failures := map[uint64]error{}
	for partitionID, directory := range f.directories {
		calls.Go(func() {
			if err := f.createFile(ctx, directory); err != nil && (!f.isRecovered[partitionID] || !errors.Is(err, syscall.ENOENT)) {
				mutex.Lock()
				defer mutex.Unlock()
				failures[partitionID] = err
			}
		})
	}
	calls.Wait()
	return failures
}

// hasIntactMajority reports whether an intact voter reaches a majority of intact voters.
func (f *lastingFaults) hasIntactMajority(partition *pb.PartitionInfo) bool {
	var intactNames []string
	voterCount := 0
	for _, replica := range partition.Replicas {
		if !replica.Member.IsLearner {
			if voterCount++; !f.faultyNodes[replica.ServerName] {
				intactNames = append(intactNames, replica.ServerName)
			}
		}
	}
	isPairCut := len(intactNames) == 2 && slices.Contains(intactNames, f.cutLink.from) && slices.Contains(intactNames, f.cutLink.to)
	return len(intactNames) > voterCount/2 && !isPairCut
}

func (f *lastingFaults) requireProgress() {
	for remedyCount := 0; ; remedyCount++ {
		failures := f.findStalledPartitions()
		if len(failures) == 0 {
			testcluster.WaitUntil(f.t, commitBound, "status reports no partition without a leader", func() bool {
				status, _ := f.diagnose()
				return status.UnavailablePartitionCount == 0
			})
			return
		}
		partitions := f.listPartitions()
		_, problem := f.diagnose()
		f.t.Log(time.Now().Format("04:05.000"), problem.Summary, problem.Action)
		require.Less(f.t, remedyCount, maxRemedyCount, "the actions of status do not end the outage: %v\n%v", failures, partitions)
		require.Equal(f.t, health.LevelUnavailable, problem.Level, "%v\n%v", failures, partitions)
		for _, partition := range partitions {
			// After a start, a server cannot always prove that its disk is current.
			if err := failures[partition.Id]; err != nil && remedyCount == 0 && f.hasIntactMajority(partition) {
				require.True(f.t, f.hasStarted && strings.HasPrefix(problem.Command, "rangefs confirm-disks"), "%v\n%v", err, partition)
			}
		}
		f.applyRemedy(problem)
	}
}

// diagnose returns the first problem that 'rangefs status' lists, or the zero value.
func (f *lastingFaults) diagnose() (*pb.ClusterStatus, health.Problem) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	operator := f.cluster.NewAdmin()
	status, err := operator.GetStatus(ctx)
	require.NoError(f.t, err)
	servers, err := operator.ListServers(ctx)
	require.NoError(f.t, err)
	var confirmationCommand string
	if status.UnavailablePartitionCount > 0 {
		survey, err := operator.SurveyDisks(ctx)
		require.NoError(f.t, err)
		survey.IgnoreStalled(servers.Servers)
		confirmationCommand = health.FormatConfirmationCommand(survey.ListSilent())
	}
	_, problems := health.Diagnose(status, servers.Servers, confirmationCommand)
	return status, append(problems, health.Problem{})[0]
}

// applyRemedy runs the command of problem. Without one, it repairs the servers and the link that the action names.
func (f *lastingFaults) applyRemedy(problem health.Problem) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	switch arguments := strings.Fields(problem.Command); {
	case len(arguments) == 0:
		for _, server := range f.cluster.Servers() {
			if strings.Contains(problem.Action, server.Name) {
				server.Disk.SetStalled(false)
				server.Disk.SetFault(nil)
				f.hasStarted = f.hasStarted || !server.IsRunning()
				server.Start()
				delete(f.faultyNodes, server.Name)
			}
		}
		if strings.Contains(problem.Action, "check the network") {
			f.cluster.Network.HealAll()
		}
	case arguments[1] == "confirm-disks":
		var silent []*testcluster.Node
		for name := range strings.SplitSeq(arguments[3], ",") {
			silent = append(silent, f.cluster.GetNode(name))
		}
		require.NoError(f.t, f.cluster.ConfirmDisks(silent...))
	case arguments[1] == "partition":
		partitionID, err := strconv.ParseUint(arguments[4], 10, 64)
		require.NoError(f.t, err)
		options := admin.RecoveryOptions{AcceptDataLoss: true}
		if index := slices.Index(arguments, "--erased-servers"); index >= 0 {
			options.ErasedServers = strings.Split(arguments[index+1], ",")
		}
		// A recovery fails if its write shows that another disk is full, which status then reports. It also needs direct links.
		f.isRecovered[partitionID] = true
		f.cluster.Network.Heal(f.cutLink.from, f.clientHost) // No follower may be left to forward the client's calls.
		if _, err = f.cluster.NewAdmin().RecoverPartition(ctx, arguments[3], partitionID, options); err != nil {
			if f.t.Log(err); strings.Contains(err.Error(), "connect to "+f.cutLink.from+":") {
				f.cluster.Network.HealAll()
			}
		}
	default:
		require.FailNow(f.t, "status names an unexpected command", problem.Command)
	}
}
