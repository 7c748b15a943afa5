package server_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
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
