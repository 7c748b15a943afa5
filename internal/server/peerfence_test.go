package server_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

const (
	// recordingTime suffices to fence a peer and to record that.
	recordingTime = 7 * time.Second
	// startTime exceeds the wait of a rebooted server for its silent witnesses.
	startTime = 22 * time.Second
)

func rebootNodes(nodes ...*testcluster.Node) {
	runOnEach(nodes, (*testcluster.Node).LosePower)
	runOnEach(nodes, (*testcluster.Node).Start)
	time.Sleep(startTime)
}

// rollBack restores backup so that no witness can object, and starts the node.
func (f rebootFixture) rollBack(node *testcluster.Node, backup *memorydisk.Disk) {
	node.LosePower()
	node.Disk = backup.Clone()
	padStore(f.t, node.Disk)
	node.Start()
}

func (f rebootFixture) statFile(path string) error {
	return getError(f.fileSystem.Stat(f.t.Context(), path))
}

func TestRebootBesideALostServerNeedsNoOperator(t *testing.T) {
	for name, injectFaults := range map[string]func(f rebootFixture){
		"one reboots":  func(f rebootFixture) { rebootNodes(f.first) },
		"both reboot":  func(f rebootFixture) { rebootNodes(f.first, f.second) },
		"site reboots": func(f rebootFixture) { rebootNodes(append(f.cluster.Managers(), f.first, f.second)...) },
		"a restart precedes the reboot": func(f rebootFixture) {
			f.first.Kill()
			f.first.Start()
			require.NoError(f.t, f.createFile("/after-restart"))
			time.Sleep(2 * time.Second)
			rebootNodes(f.first)
		},
		"each reboots in turn": func(f rebootFixture) {
			rebootNodes(f.first)
			require.NoError(f.t, f.createFile("/between"))
			time.Sleep(2 * time.Second)
			rebootNodes(f.second)
		},
		"one reboots twice while the other is down": func(f rebootFixture) {
			f.second.Kill()
			rebootNodes(f.first)
			rebootNodes(f.first)
			f.second.Start()
		},
		"another is lost, and the first returns": func(f rebootFixture) {
			f.first.LosePower()
			f.leader.Start()
			time.Sleep(startTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runReboot(t, func(t *testing.T, f rebootFixture) {
				f.leader.LosePower()
				time.Sleep(recordingTime)
				require.NoError(t, f.createFile("/acknowledged"))
				injectFaults(f)
				require.NoError(t, f.statFile("/acknowledged"))
				require.NoError(t, f.createFile("/afterwards"))
			})
		})
	}
}

// Each run of the failing server connects to its peers, and ends before the sync that an answer to them needs.
func TestRebootBesideAServerThatFailsAtEachStart(t *testing.T) {
	runReboot(t, func(t *testing.T, f rebootFixture) {
		ctx, cancel := context.WithCancel(t.Context())
		var restarts sync.WaitGroup
		defer restarts.Wait()
		defer cancel()
		restarts.Go(func() {
			for f.second.Kill(); clock.Sleep(ctx, 2*time.Second) == nil; f.second.Kill() {
				f.second.Start()
				time.Sleep(time.Millisecond)
				f.second.Disk.SetStalled(true)
				time.Sleep(50 * time.Millisecond)
			}
		})
		for round := range 5 {
			time.Sleep(2*recordingTime + time.Duration(round)*300*time.Millisecond)
			rebootNodes(f.first)
			require.NoError(t, f.createFile(fmt.Sprint("/", round)))
		}

		cancel()
		restarts.Wait()
		f.second.Start()
		time.Sleep(3 * time.Second)
		f.first.Kill()
		require.NoError(t, f.createFile("/afterwards"), "a lasting run ends the fences")
	})
}

func TestRolledBackDiskCatchesUpFromTheThirdVoter(t *testing.T) {
	runReboot(t, func(t *testing.T, f rebootFixture) {
		backup := f.first.Disk.Clone()
		require.NoError(t, f.createFile("/before"))
		f.leader.LosePower()
		time.Sleep(recordingTime)
		require.NoError(t, f.createFile("/after"))
		identity := readIdentity(t, f.first)
		f.rollBack(f.first, backup)
		time.Sleep(startTime)
		require.Equal(t, identity, readIdentity(t, f.first), "no witness has objected")
		require.NoError(t, f.statFile("/before"))
		require.NoError(t, f.statFile("/after"))
	})
}

// requireNoLoss commits a file with first and leader alone, and rolls first back while leader is down.
func (f rebootFixture) requireNoLoss(beforeRollback func()) {
	time.Sleep(2 * time.Second)
	f.second.Kill()
	backup := f.first.Disk.Clone()
	require.NoError(f.t, f.createFile("/acknowledged"))
	runOnEach([]*testcluster.Node{f.first, f.leader}, (*testcluster.Node).LosePower)
	beforeRollback()
	f.second.Start()
	identity := readIdentity(f.t, f.first)
	f.rollBack(f.first, backup)
	time.Sleep(time.Minute)
	require.Equal(f.t, identity, readIdentity(f.t, f.first), "no witness has objected")
	require.ErrorIs(f.t, f.statFile("/acknowledged"), client.ErrUnavailable)
	f.leader.Start()
	require.NoError(f.t, f.statFile("/acknowledged"))
}

func TestLiftedFenceSkipsNoVoter(t *testing.T) {
	startManagers := func(f rebootFixture) { runOnEach(f.cluster.Managers(), (*testcluster.Node).Start) }
	killManagers := func(f rebootFixture) { runOnEach(f.cluster.Managers(), (*testcluster.Node).Kill) }
	for name, returnPeer := range map[string]func(f rebootFixture){
		"the record is deleted": func(f rebootFixture) { f.leader.Start() },
		"the managers are down": func(f rebootFixture) {
			killManagers(f)
			f.leader.Start()
		},
		"the fence outlasts a restart": func(f rebootFixture) {
			killManagers(f)
			f.first.Kill()
			f.first.Start()
			f.leader.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runReboot(t, func(t *testing.T, f rebootFixture) {
				f.leader.Kill()
				time.Sleep(recordingTime)
				returnPeer(f)
				time.Sleep(10 * time.Second)
				f.requireNoLoss(func() { startManagers(f) })
			})
		})
	}
}

// The third voter is down, so no election can void the record.
func TestFencedPeerRejoinsOnlyWithTheManagersOrTheThirdVoter(t *testing.T) {
	runReboot(t, func(t *testing.T, f rebootFixture) {
		f.leader.Kill()
		time.Sleep(recordingTime)
		runOnEach(append(f.cluster.Managers(), f.second), (*testcluster.Node).Kill)
		f.leader.Start()
		require.ErrorIs(t, f.createFile("/refused"), client.ErrUnavailable)
		runOnEach(f.cluster.Managers(), (*testcluster.Node).Start)
		require.NoError(t, f.createFile("/file"))
	})
}

// Only the rebooted server had a fence, so no other one voids the record.
func TestRebootWithoutManagersVoidsTheRecords(t *testing.T) {
	runReboot(t, func(t *testing.T, f rebootFixture) {
		f.leader, f.second = f.second, f.leader // The third voter leads, and first fences the other.
		f.cutFromManagers(f.leader)
		f.cluster.Network.Cut(f.first.Name, f.leader.Name)
		time.Sleep(recordingTime)
		runOnEach(f.cluster.Managers(), (*testcluster.Node).Kill)
		f.first.LosePower()
		f.cluster.Network.HealAll()
		f.first.SkipManagerWitnesses = true
		f.first.Start()
		time.Sleep(startTime + 10*time.Second)
		f.requireNoLoss(func() { runOnEach(f.cluster.Managers(), (*testcluster.Node).Start) })
	})
}

var fenceSeedCount = flag.Int("fence-seed-count", 4, "count of seeds of TestRandomRebootsLoseNothing")

// One server's disk is rolled back repeatedly, beside kills, reboots, cut links, moves and outages of the managers.
func TestRandomRebootsLoseNothing(t *testing.T) {
	for seed := range uint64(*fenceSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runReboot(t, func(t *testing.T, f rebootFixture) {
				random, servers := rand.New(rand.NewPCG(seed, 0)), []*testcluster.Node{f.leader, f.first, f.second}
				faulty := servers[random.IntN(len(servers))]
				if seed%2 == 1 {
					servers = append(servers, f.cluster.AddServer())
				}
				// backups is by the identity of the store. The managers refuse a store that a quarantine has replaced.
				backups := map[string][]*memorydisk.Disk{readIdentity(t, faulty): {faulty.Disk.Clone()}}
				var acknowledged []string
				drained := faulty
				for step := range 40 {
					server, other := servers[random.IntN(len(servers))], servers[random.IntN(len(servers))]
					switch identity := readIdentity(t, faulty); random.IntN(14) {
					case 0:
						server.Kill()
					case 1, 2:
						server.LosePower()
					case 3, 4, 5:
						server.Start()
						other.Start()
					case 6:
						f.cluster.Network.Cut(server.Name, other.Name)
					case 7:
						f.cluster.Network.HealAll()
					case 8:
						f.cutFromManagers(server)
					case 9:
						backups[identity] = append(backups[identity], faulty.Disk.Clone())
					case 10, 11: // Either request fails if too few servers run, but may still take effect.
						ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
						_ = f.cluster.Admin.ResumeServer(ctx, drained.Name)
						_ = f.cluster.Admin.DrainServer(ctx, server.Name)
						drained = server
						cancel()
					default:
						if usable := backups[identity]; len(usable) > 0 {
							f.rollBack(faulty, usable[random.IntN(len(usable))])
						}
					}
					time.Sleep([]time.Duration{0, time.Second, recordingTime, startTime}[random.IntN(4)])
					ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
					if path := fmt.Sprint("/", step); getError(f.fileSystem.Create(ctx, path, 0o644)) == nil {
						acknowledged = append(acknowledged, path)
					}
					cancel()
				}
				f.cluster.Network.HealAll()
				runOnEach(servers, (*testcluster.Node).Start)
				time.Sleep(2 * startTime)
				for _, path := range acknowledged {
					require.NoError(t, f.statFile(path))
				}
				require.NoError(t, f.createFile("/afterwards"))
			})
		})
	}
}
