package server_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// rebootFixture is a root partition of three replicas, with a client that has opened it.
type rebootFixture struct {
	*rootPartition
	fileSystem            *client.FileSystem
	leader, first, second *testcluster.Node
}

func runReboot(t *testing.T, test func(t *testing.T, f rebootFixture)) {
	synctest.Test(t, func(t *testing.T) {
		p := startRootPartition(t)
		f := rebootFixture{rootPartition: p, fileSystem: p.openFileSystem(), leader: p.cluster.GetNode(p.info.LeaderAddress)}
		f.first, f.second = getFollowers(p.cluster, p.info)
		require.Len(t, p.info.Replicas, 3)
		test(t, f)
	})
}

func (f rebootFixture) createFile(name string) error {
	return getError(f.fileSystem.Create(f.t.Context(), name, 0o644))
}

func (f rebootFixture) surveyDisks() *admin.DiskSurvey {
	survey, err := f.cluster.NewAdmin().SurveyDisks(f.t.Context())
	require.NoError(f.t, err)
	return survey
}

func (f rebootFixture) cutFromManagers(node *testcluster.Node) {
	for _, manager := range f.cluster.Managers() {
		f.cluster.Network.Cut(node.Name, manager.Name)
	}
}

// shutDown stops a node as the shutdown of its machine does.
func (f rebootFixture) shutDown(node *testcluster.Node) {
	require.NoError(f.t, node.Stop())
	node.Disk = node.Disk.Crash()
}

// At 1 s the daemons still wait for their witnesses, and no manager knows a name.
func TestConfirmationEndsTheOutageAfterASitePowerLoss(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, time.Minute} {
		t.Run(delay.String(), func(t *testing.T) {
			runReboot(t, func(t *testing.T, f rebootFixture) {
				require.NoError(t, f.createFile("/acknowledged"))
				lost := []*testcluster.Node{f.cluster.Managers()[0], f.leader}
				runOnEach(f.cluster.Nodes(), (*testcluster.Node).LosePower)
				runOnEach(slices.DeleteFunc(f.cluster.Nodes(), func(node *testcluster.Node) bool { return slices.Contains(lost, node) }), (*testcluster.Node).Start)
				time.Sleep(delay)
				expectedNames := []string{lost[0].Name, lost[1].Name}
				if delay == time.Second {
					expectedNames = []string{lost[0].Address}
				}
				require.Equal(t, expectedNames, f.surveyDisks().ListSilent())

				start := time.Now()
				require.NoError(t, f.cluster.ConfirmDisks(lost[0]))
				time.Sleep(time.Second)
				require.Equal(t, []string{lost[1].Name}, f.surveyDisks().ListSilent(), "only the named daemon is waived")
				require.NoError(t, f.cluster.ConfirmDisks(lost[1]))
				require.NoError(t, getError(f.openFileSystem().Stat(t.Context(), "/acknowledged")))
				require.Less(t, time.Since(start), 10*time.Second)
				require.Empty(t, f.surveyDisks().ListSilent())
			})
		})
	}
}

func TestConfirmationNamesOneRun(t *testing.T) {
	runReboot(t, func(t *testing.T, f rebootFixture) {
		runOnEach([]*testcluster.Node{f.leader, f.first}, (*testcluster.Node).LosePower)
		f.first.Start()
		time.Sleep(time.Minute)
		survey := f.surveyDisks()
		silentIDs, err := survey.FindStores([]string{f.leader.Name})
		require.NoError(t, err)
		waiting := survey.ListWaiting(silentIDs)
		require.Len(t, waiting, 1)
		f.first.LosePower()
		f.first.Start()
		time.Sleep(time.Minute)
		require.ErrorContains(t, f.cluster.NewAdmin().ConfirmDisks(t.Context(), waiting, silentIDs)[0], "has restarted")
		require.ErrorIs(t, f.createFile("/refused"), client.ErrUnavailable)

		f.cutFromManagers(f.first) // It records no fence, which would replace the confirmation.
		require.NoError(t, f.cluster.ConfirmDisks(f.leader))
		require.NoError(t, f.createFile("/file"))
		f.first.LosePower()
		time.Sleep(time.Minute) // Its buffered heartbeats are lost.
		f.cluster.Network.HealAll()
		f.first.Start()
		time.Sleep(time.Minute)
		require.ErrorIs(t, f.createFile("/refused-again"), client.ErrUnavailable)
	})
}

// The operator's assertion is false, and a witness returns.
func TestConfirmedDiskIsStillQuarantinedByAWitness(t *testing.T) {
	runReboot(t, func(t *testing.T, f rebootFixture) {
		f.second.Kill()
		backup, identity := f.first.Disk.Clone(), readIdentity(t, f.first)
		f.cutFromManagers(f.first)
		require.NoError(t, f.createFile("/acknowledged"))
		time.Sleep(time.Second)
		runOnEach([]*testcluster.Node{f.leader, f.first}, (*testcluster.Node).LosePower)
		f.cluster.Network.HealAll()
		f.first.Disk = backup
		f.first.Start()
		time.Sleep(time.Minute)
		require.NoError(t, f.cluster.ConfirmDisks(f.leader))
		f.leader.Start()
		time.Sleep(time.Minute)
		require.NotEqual(t, identity, readIdentity(t, f.first))
	})
}

// With a confirmation, the moved store would commit entries that its copy and the replica which never met it both lack.
func TestMovedStoreAcceptsNoConfirmation(t *testing.T) {
	runReboot(t, func(t *testing.T, f rebootFixture) {
		moved, lagging := f.first, f.second
		runOnEach([]*testcluster.Node{moved, lagging}, (*testcluster.Node).Kill)
		moved.Disk, moved.MachineID = moved.Disk.Clone(), "another machine"
		moved.Start()
		time.Sleep(25 * time.Second)
		require.Empty(t, f.surveyDisks().ListSilent(), "status suggests no command that fails")
		require.ErrorContains(t, f.cluster.ConfirmDisks(lagging), "last ran on another machine")
		require.ErrorIs(t, f.createFile("/refused"), client.ErrUnavailable)

		lagging.Start()
		require.NoError(t, f.createFile("/file"))
		time.Sleep(5 * time.Second)
		runOnEach([]*testcluster.Node{moved, lagging}, (*testcluster.Node).LosePower)
		moved.Start()
		time.Sleep(25 * time.Second)
		require.NoError(t, f.cluster.ConfirmDisks(lagging), "the store has caught up on this machine")
	})
}

func TestPlannedRebootNeedsNoSilentPeer(t *testing.T) {
	for name, listRebooted := range map[string]func(rebootFixture) []*testcluster.Node{
		"one server":  func(f rebootFixture) []*testcluster.Node { return []*testcluster.Node{f.first} },
		"two servers": func(f rebootFixture) []*testcluster.Node { return []*testcluster.Node{f.first, f.second} },
		"the site": func(f rebootFixture) []*testcluster.Node {
			return append(f.cluster.Managers(), f.first, f.second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runReboot(t, func(t *testing.T, f rebootFixture) {
				f.leader.LosePower()
				for _, path := range []string{"/first", "/second", "/third"} {
					require.NoError(t, f.createFile(path))
					runOnEach(listRebooted(f), f.shutDown)
					start := time.Now()
					runOnEach(listRebooted(f), (*testcluster.Node).Start)
					require.NoError(t, getError(f.fileSystem.Stat(t.Context(), path)))
					require.Less(t, time.Since(start), 10*time.Second)
					time.Sleep(2 * time.Second)
				}
			})
		})
	}
}

// The backup was taken after a clean shutdown. The only other holder of the last entry, and its only witness, is down.
func TestBackupOfACleanShutdownServesOnlyOnce(t *testing.T) {
	for name, restart := range map[string]func(*testcluster.Node){
		"after a reboot":   func(node *testcluster.Node) { node.Disk = node.Disk.Crash() },
		"in the same boot": func(*testcluster.Node) {},
	} {
		t.Run(name, func(t *testing.T) {
			runReboot(t, func(t *testing.T, f rebootFixture) {
				restored, lagging := f.first, f.second
				lagging.Kill()
				require.NoError(t, restored.Stop())
				backup, identity := restored.Disk.Clone(), readIdentity(t, restored)
				restart(restored)
				restored.Start()
				require.NoError(t, f.createFile("/acknowledged"))
				runOnEach([]*testcluster.Node{restored, f.leader}, (*testcluster.Node).LosePower)
				restored.Disk = backup
				advanceSequence(t, restored.Disk)
				runOnEach([]*testcluster.Node{restored, lagging}, (*testcluster.Node).Start)
				time.Sleep(time.Minute)
				require.Equal(t, identity, readIdentity(t, restored), "no witness has objected")
				require.ErrorIs(t, getError(f.fileSystem.Stat(t.Context(), "/acknowledged")), client.ErrUnavailable)
				f.leader.Start()
				require.NoError(t, getError(f.fileSystem.Stat(t.Context(), "/acknowledged")))
			})
		})
	}
}

// failStart runs the node without the managers, as a wrong setting does, and then calls end.
func (f rebootFixture) failStart(node *testcluster.Node, end func(*testcluster.Node)) {
	f.cutFromManagers(node)
	node.Start()
	time.Sleep(300 * time.Millisecond)
	end(node)
	f.cluster.Network.HealAll()
}

// The other server has just failed, so no fence is recorded.
func TestKnownBugFailedStartVoidsACleanShutdown(t *testing.T) {
	runReboot(t, func(t *testing.T, f rebootFixture) {
		f.second.Kill()
		require.NoError(t, f.first.Stop())
		f.failStart(f.first, func(node *testcluster.Node) { require.NoError(t, node.Stop()) })
		f.failStart(f.first, (*testcluster.Node).Kill)
		f.first.Start()
		knownbug.RequireFailure(t, "second-restart-stops-partition", f.createFile("/file"))
		require.NoError(t, f.cluster.ConfirmDisks(f.second))
		require.NoError(t, f.createFile("/confirmed"))
	})
}

// The counter of the former machine still matches its copy, and each start there may raise the sequence.
func TestCopyOnFormerMachineDoesNotServeAfterRestarts(t *testing.T) {
	stopNode := func(f rebootFixture) { require.NoError(f.t, f.first.Stop()) }
	for name, test := range map[string]struct {
		endRun func(rebootFixture)
		// If isMoveUnreported is true, the managers get heartbeats only from the former machine. Otherwise that has no network.
		isMoveUnreported bool
	}{
		"kill":            {endRun: func(f rebootFixture) { f.first.Kill() }},
		"stop":            {endRun: stopNode},
		"failed start":    {endRun: func(f rebootFixture) { stopNode(f); f.failStart(f.first, (*testcluster.Node).Kill) }},
		"unreported move": {endRun: stopNode, isMoveUnreported: true},
		"kill unreported": {endRun: func(f rebootFixture) { f.first.Kill() }, isMoveUnreported: true},
	} {
		t.Run(name, func(t *testing.T) {
			runReboot(t, func(t *testing.T, f rebootFixture) {
				moved, lagging := f.first, f.second
				test.endRun(f)
				formerDisk, formerMachineID := moved.Disk, moved.MachineID
				moved.Disk, moved.MachineID = formerDisk.Clone(), "another machine"
				if test.isMoveUnreported {
					moved.SkipManagerWitnesses = true
					f.cutFromManagers(moved)
				}
				moved.Start()
				time.Sleep(26 * time.Second)
				lagging.Kill()
				require.NoError(t, f.createFile("/acknowledged"))
				runOnEach([]*testcluster.Node{moved, f.leader}, (*testcluster.Node).LosePower)
				time.Sleep(time.Minute) // Its buffered heartbeats are lost.
				f.cluster.Network.HealAll()
				moved.Disk, moved.MachineID = formerDisk, formerMachineID
				if !test.isMoveUnreported {
					f.cluster.Network.Isolate(moved.Name)
				}
				for range 20 {
					moved.Start()
					time.Sleep(2 * time.Second)
					require.NoError(t, moved.Stop())
				}
				f.cluster.Network.HealAll()
				runOnEach([]*testcluster.Node{moved, lagging}, (*testcluster.Node).Start)
				require.ErrorIs(t, f.statFile("/acknowledged"), client.ErrUnavailable)
				f.leader.Start()
				require.NoError(t, f.statFile("/acknowledged"))
			})
		})
	}
}

// The managers get no heartbeat from the new machine, so they accept the copy. Its writes then outnumber the witnessed ones.
func TestKnownBugCopyOutgrowsAnUnreportedMove(t *testing.T) {
	runReboot(t, func(t *testing.T, f rebootFixture) {
		moved, lagging := f.first, f.second
		moved.Kill()
		formerDisk, formerMachineID := moved.Disk, moved.MachineID
		moved.Disk, moved.MachineID, moved.SkipManagerWitnesses = formerDisk.Clone(), "another machine", true
		f.cutFromManagers(moved)
		moved.Start()
		time.Sleep(26 * time.Second)
		lagging.Kill()
		require.NoError(t, f.createFile("/acknowledged"))
		runOnEach([]*testcluster.Node{moved, f.leader}, (*testcluster.Node).LosePower)
		time.Sleep(time.Minute) // Its buffered heartbeats are lost.
		f.cluster.Network.HealAll()
		moved.Disk, moved.MachineID = formerDisk, formerMachineID
		moved.Start()
		for index := range 30 { // Each change of the catalog is a write.
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			_ = f.cluster.Admin.BlockClient(ctx, fmt.Sprint("192.0.2.", index+1)) // It takes effect, but waits for the servers that are down.
			<-ctx.Done()
			cancel()
		}
		moved.Kill()
		runOnEach([]*testcluster.Node{moved, lagging}, (*testcluster.Node).Start)
		err := f.statFile("/acknowledged")
		if errors.Is(err, client.ErrUnavailable) {
			err = nil
		}
		knownbug.RequireFailure(t, "copy-outgrows-unreported-move", err)
	})
}

// The failed start erases the record, and the next run catches up from its peers. No witness can tell that the backup is old.
func TestBackupFromBeforeAFailedStartDoesNotServe(t *testing.T) {
	runReboot(t, func(t *testing.T, f rebootFixture) {
		restored, lagging := f.first, f.second
		require.NoError(t, restored.Stop())
		backup := restored.Disk.Clone()
		f.cluster.Network.Isolate(restored.Name)
		f.failStart(restored, (*testcluster.Node).Kill)
		restored.Start()
		time.Sleep(5 * time.Second)
		lagging.Kill()
		require.NoError(t, f.createFile("/acknowledged"))
		f.leader.LosePower()
		f.rollBack(restored, backup)
		lagging.Start()
		require.ErrorIs(t, f.statFile("/acknowledged"), client.ErrUnavailable)
		f.leader.Start()
		require.NoError(t, f.statFile("/acknowledged"))
	})
}

// The former machine has not rebooted, and every witness of the last writes is down. Both machines have the same id.
func TestCounterFromBeforeAMoveDoesNotVouchForALaterBackup(t *testing.T) {
	runReboot(t, func(t *testing.T, f rebootFixture) {
		moved, lagging := f.first, f.second
		moved.Kill()
		formerMachine := moved.Disk
		moved.Disk = formerMachine.Clone()
		moved.Start()
		time.Sleep(5 * time.Second)
		f.cluster.Network.Isolate(lagging.Name)
		backup := moved.Disk.Clone()
		require.NoError(t, f.createFile("/acknowledged"))
		witnesses := append(f.cluster.Managers(), f.leader)
		runOnEach(witnesses, (*testcluster.Node).Kill)
		moved.Kill()
		moved.Disk = formerMachine.RollBack(backup)
		moved.Start()
		f.cluster.Network.Rejoin(lagging.Name)
		time.Sleep(10 * time.Second)
		runOnEach(witnesses, (*testcluster.Node).Start)
		require.NoError(t, f.statFile("/acknowledged"))
	})
}

// The run between the backup and the restore has voted without a claim, since all its peers answered. One of them is down, and
// the other returns only after the restored store has restarted.
func TestBackupThatWinsAnUnusedClaimDoesNotServeAfterRestarts(t *testing.T) {
	runReboot(t, func(t *testing.T, f rebootFixture) {
		restored, lagging := f.first, f.second
		require.NoError(t, restored.Stop())
		backup := restored.Disk.Clone()
		f.cutFromManagers(restored)
		restored.Start()
		time.Sleep(6 * time.Second)
		lagging.Kill()
		require.NoError(t, f.createFile("/acknowledged"))
		runOnEach([]*testcluster.Node{restored, f.leader}, (*testcluster.Node).LosePower)
		time.Sleep(time.Minute) // Its buffered heartbeats are lost.
		f.cluster.Network.HealAll()
		restored.Disk = backup
		for range 8 {
			restored.Start()
			time.Sleep(2 * time.Second)
			require.NoError(t, restored.Stop())
		}
		runOnEach([]*testcluster.Node{restored, lagging}, (*testcluster.Node).Start)
		require.ErrorIs(t, f.statFile("/acknowledged"), client.ErrUnavailable)
		f.leader.Start()
		require.NoError(t, f.statFile("/acknowledged"))
	})
}

// advanceSequence is padStore for a store whose clean shutdown must remain.
func advanceSequence(t *testing.T, device *memorydisk.Disk) { require.NotNil(t, padStore(t, device)) }

// padStore writes frames to a stopped store until no witness can tell that it is old.
func padStore(t *testing.T, device *memorydisk.Disk) *pb.CleanShutdown {
	s, err := store.Open(store.Config{FileSystem: device, Directory: "/data", Role: "server", AwaitsWitnesses: true})
	require.NoError(t, err)
	record, _ := s.GetCleanShutdown()
	for range 1000 {
		require.NoError(t, s.PutMetadata("padding", nil))
	}
	require.NoError(t, s.Close())
	return record
}

// The other replicas of the file system "lost" never answer the rebooted server.
func TestLostPartitionDoesNotProlongTheCatchUpOfOthers(t *testing.T) {
	for name, isLate := range map[string]bool{"restart": false, "late replica": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Config{})
				connection, _ := cluster.Dial(client.Config{})
				options, rebooted := client.FileSystemOptions{OpenPartitions: 1}, cluster.Servers()[0]
				_, err := connection.CreateFileSystem(t.Context(), "lost", options)
				require.NoError(t, err)
				time.Sleep(2 * time.Second)
				runOnEach(cluster.Servers(), (*testcluster.Node).LosePower)
				rebooted.Start()
				cluster.AddServer()
				failing := cluster.AddServer()
				time.Sleep(30 * time.Second)
				for _, lost := range cluster.Servers()[1:3] { // Otherwise the next root would have five replicas.
					require.NoError(t, cluster.Admin.RemoveServer(t.Context(), lost.Name))
				}
				if isLate {
					cluster.Network.Isolate(rebooted.Name)
				}
				fileSystem, err := connection.CreateFileSystem(t.Context(), "show", options)
				require.NoError(t, err)
				time.Sleep(2 * time.Second)
				failing.Kill()
				if !isLate {
					rebooted.Kill()
					rebooted.Start()
				}
				cluster.Network.HealAll()
				require.NoError(t, getError(fileSystem.Create(t.Context(), "/file", 0o644)))
			})
		})
	}
}

// setWriteLatency delays each write before it reaches the medium, so a power loss during the delay discards it.
func setWriteLatency(node *testcluster.Node, latency time.Duration) {
	node.Disk.SetFault(func(operation memorydisk.Operation, _ string) error {
		if operation == memorydisk.OperationWrite {
			time.Sleep(latency)
		}
		return nil
	})
}

func runOnEach(nodes []*testcluster.Node, action func(*testcluster.Node)) {
	var actions sync.WaitGroup
	for _, node := range nodes {
		actions.Go(func() { action(node) })
	}
	actions.Wait()
}

// TestAcknowledgedCreateSurvivesPowerLossDuringElection runs whole servers, managers and a client (P1, P3).
func TestAcknowledgedCreateSurvivesPowerLossDuringElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRootPartition(t)
		var nodes []*testcluster.Node
		for _, replica := range p.info.Replicas {
			nodes = append(nodes, p.cluster.GetNode(replica.Member.Address))
		}
		candidate, slowVoter, fastVoter := nodes[0], nodes[1], nodes[2]

		// A restart causes an ordinary election, in which the first member campaigns.
		runOnEach(nodes, (*testcluster.Node).Kill)
		runOnEach(nodes, (*testcluster.Node).Start)
		time.Sleep(250 * time.Millisecond)
		setWriteLatency(candidate, 100*time.Millisecond)
		setWriteLatency(slowVoter, 20*time.Millisecond)
		for isProposed := false; !isProposed; time.Sleep(time.Millisecond) {
			request := newRootCreate("unacknowledged")
			request.FileSystemId, request.PartitionId = p.fileSystemID, p.info.Id
			call := p.pool.Start(candidate.Address, rpc.Method(pb.Method_METHOD_MUTATE), request, &pb.Response{})
			isProposed = call.Wait(t.Context(), 5*time.Millisecond) != nil // A replica that does not lead answers at once.
			call.Cancel()
		}
		runOnEach(nodes, (*testcluster.Node).LosePower)

		// One machine boots later than the other two.
		candidate.Start()
		slowVoter.Start()
		time.Sleep(25 * time.Second)
		require.NoError(t, p.cluster.ConfirmDisks(fastVoter))
		connection, _ := p.cluster.Dial(client.Config{DisablePathCache: true})
		fileSystem, err := connection.OpenFileSystem(t.Context(), "show")
		require.NoError(t, err)
		_, err = fileSystem.Create(t.Context(), "/acknowledged", 0o644)
		require.NoError(t, err)
		fastVoter.Start()
		time.Sleep(5 * time.Second)

		for round := range 12 { // Planned restarts move the leadership among the replicas.
			list, err := p.cluster.Admin.ListPartitions(t.Context(), "show")
			require.NoError(t, err)
			leader := p.cluster.GetNode(list.Partitions[0].LeaderAddress)
			_, err = fileSystem.Stat(t.Context(), "/acknowledged")
			require.NoError(t, err, "round %d, leader %s", round, leader.Name)
			require.NoError(t, leader.Stop())
			leader.Start()
			time.Sleep(5 * time.Second)
		}
	})
}
