package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// faultKind is one kind of fault. Its function returns once the fault has been undone.
type faultKind struct {
	name   string
	weight int
	inject func(*fault)
	// isExclusive makes the fault the only one of its round.
	isExclusive bool
}

func getFaultKinds() []faultKind {
	return []faultKind{
		{"kill", 6, (*fault).killNode, false},
		{"stop", 1, (*fault).stopNode, false},
		{"fail_start", 2, (*fault).failStart, false},
		{"power_loss", 4, (*fault).losePower, false},
		{"pause", 6, (*fault).pauseNode, false},
		{"pause_client", 3, (*fault).pauseClient, false},
		{"isolate", 4, (*fault).isolateHost, false},
		{"isolate_from_peers", 5, (*fault).isolateFromPeers, false},
		{"partition", 4, (*fault).partitionNetwork, false},
		{"cut_links", 4, (*fault).cutLinks, false},
		{"reset_connections", 3, (*fault).resetConnections, false},
		{"delay_heartbeats", 2, (*fault).delayHeartbeats, false},
		{"frames", 6, (*fault).disturbFrames, false},
		{"reorder_peer_calls", 2, (*fault).reorderPeerCalls, false},
		{"stall_disk", 3, (*fault).stallDisk, false},
		{"fill_disk", 1, (*fault).fillDisk, false},
		{"fail_sync", 1, (*fault).failSync, false},
		{"jump_wall_clock", 2, (*fault).jumpWallClock, false},
		{"kill_manager_leader", 3, (*fault).killManagerLeader, false},
		{"drain", 3, (*fault).drainServer, false},
		{"drain_without_client", 2, (*fault).drainWithoutClient, false},
		{"duplicate_requests", 3, (*fault).duplicateRequests, false},
		{"fsck", 2, (*fault).checkUnderLoad, false},
		{"churn_file_systems", 2, (*fault).churnFileSystems, false},
		{"dump_and_load", 2, (*fault).dumpAndLoad, false},
		{"snapshot", 4, (*fault).takeSnapshots, false},
		{"block_client", 3, (*fault).blockClient, false},
		{"change_settings", 1, (*fault).changeSettings, false},
		{"reach_quota", 1, (*fault).reachQuota, false},
		{"reach_directory_quota", 2, (*fault).reachDirectoryQuota, false},
		{"exhaust_memory", 1, (*fault).exhaustMemory, false},
		{"cancel_calls", 2, (*fault).cancelCalls, false},
		{"add_server", 1, (*fault).addServer, false},
		{"total_power_loss", 3, (*fault).loseAllPower, true},
		{"wipe", 2, (*fault).wipeDisk, true},
		{"roll_back", 3, (*fault).rollBackDisk, true},
		{"roll_back_beside_fence", 3, (*fault).rollBackBesideFence, true},
		{"roll_back_clean_stop", 2, (*fault).rollBackCleanStop, true},
		{"roll_back_beside_outage", 2, (*fault).rollBackBesideOutage, true},
		{"damage_disk", 3, (*fault).damageDisk, true},
		{"remove_server", 1, (*fault).removeServer, true},
		{"replace_manager", 1, (*fault).replaceManager, true},
		{"expire_sessions", 1, (*fault).expireSessions, true},
	}
}

// fault is one injection.
type fault struct {
	*world
	name     string
	random   *rand.Rand
	duration time.Duration
	// hosts are those that the fault has acquired.
	hosts []string
}

// injectFaults runs rounds of up to three overlapping faults. Each seed omits some kinds, so that the others
// meet more often.
func (w *world) injectFaults() {
	random := w.forkRandom()
	var kinds []faultKind
	for len(kinds) == 0 {
		for _, kind := range getFaultKinds() {
			if *faultNames == "" && random.IntN(3) > 0 || slices.Contains(getSelectedFaultNames(), kind.name) {
				kinds = append(kinds, slices.Repeat([]faultKind{kind}, kind.weight)...)
			}
		}
	}
	for deadline := time.Now().Add(w.scenario.FaultTime); time.Now().Before(deadline); {
		time.Sleep(drawDuration(random, 50*time.Millisecond, 2*time.Second))
		var round sync.WaitGroup
		for index := range 1 + random.IntN(3) {
			kind := drawElement(random, kinds...)
			if kind.isExclusive && index > 0 {
				continue
			}
			f := &fault{world: w, name: kind.name, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
			if f.duration = drawDuration(random, 400*time.Millisecond, 8*time.Second); random.IntN(4) == 0 {
				f.duration = drawDuration(random, time.Millisecond, 400*time.Millisecond)
			}
			round.Go(func() {
				time.Sleep(time.Duration(index) * drawDuration(f.random, time.Millisecond, time.Second))
				f.waitForBurst()
				kind.inject(f)
				f.releaseHosts()
			})
			if kind.isExclusive {
				break
			}
		}
		round.Wait()
	}
}

// waitForBurst returns while calls are likely to be in progress.
func (f *fault) waitForBurst() {
	time.Sleep(f.workload.GetTimeUntilBurst() + time.Duration(f.random.Int64N(int64(2*f.scenario.getCallTime()))))
}

// record counts and logs the fault as it takes effect.
func (f *fault) record(attributes ...any) {
	f.mutex.Lock()
	f.faultCounts[f.name]++
	f.mutex.Unlock()
	f.logger.Warn("FAULT "+f.name, append([]any{"hosts", f.hosts, "duration", f.duration}, attributes...)...)
}

func (f *fault) acquireHost(host string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.busyHosts[host] {
		return false
	}
	f.busyHosts[host], f.hosts = true, append(f.hosts, host)
	return true
}

func (f *fault) releaseHosts() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, host := range f.hosts {
		delete(f.busyHosts, host)
	}
}

// acquireFrom returns one of nodes that no other fault controls, or nil.
func (f *fault) acquireFrom(nodes []*testcluster.Node) *testcluster.Node {
	nodes = f.listNodes(nodes)
	for _, index := range f.random.Perm(len(nodes)) {
		if f.acquireHost(nodes[index].Name) {
			f.checkRunning(nodes[index])
			return nodes[index]
		}
	}
	return nil
}

// acquireNode always succeeds, since a round has no more faults than there are servers or managers.
func (f *fault) acquireNode() *testcluster.Node {
	if f.random.IntN(4) == 0 {
		return f.acquireFrom(f.cluster.Managers())
	}
	return f.acquireFrom(f.cluster.Servers())
}

func (f *fault) acquireClient() *simulatedClient {
	for {
		if candidate := drawElement(f.random, f.clients...); f.acquireHost(candidate.host) {
			return candidate
		}
	}
}

func (f *fault) listHosts() (hosts []string) {
	for _, node := range f.listNodes(f.cluster.Nodes()) {
		hosts = append(hosts, node.Name)
	}
	for _, c := range f.clients {
		hosts = append(hosts, c.host)
	}
	return hosts
}

// callManagers runs an administrative call with a timeout.
func (f *fault) callManagers(timeout time.Duration, call func(ctx context.Context) error) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	return call(ctx)
}

// blockAllCalls idles the workload during a long wait, which would otherwise dominate the cost of a seed.
func (f *fault) blockAllCalls() (unblock func()) {
	var unblockers []func()
	for _, c := range f.clients {
		unblockers = append(unblockers, c.blockCalls())
	}
	return func() {
		for _, unblockClient := range unblockers {
			unblockClient()
		}
	}
}

// requireRepair waits for full replication, under load at first, and reports whether it was reached.
func (f *fault) requireRepair() bool {
	if f.waitUntilRepaired(3*time.Second) == nil {
		return true
	}
	defer f.blockAllCalls()()
	err := f.waitUntilRepaired(repairTimeout)
	if err != nil {
		f.t.Errorf("fault %s: %v", f.name, err)
	}
	return err == nil
}
