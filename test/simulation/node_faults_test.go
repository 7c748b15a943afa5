package simulation

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func getClock(node *testcluster.Node) *machineClock { return node.Clock.(*machineClock) }

// waitForSync usually returns just as the node starts a sync, when it has the most unsynced writes.
func (f *fault) waitForSync(node *testcluster.Node) {
	operation := drawElement(f.random, "", memorydisk.OperationSync, memorydisk.OperationSync, memorydisk.OperationSyncDirectory)
	if operation == "" {
		return
	}
	started := make(chan struct{}, 1)
	node.Disk.SetFault(func(current memorydisk.Operation, _ string) error {
		if current == operation {
			select {
			case started <- struct{}{}:
			default:
			}
		}
		return nil
	})
	defer node.Disk.SetFault(nil)
	select {
	case <-started:
	case <-time.After(time.Second):
	}
}

// restartAfterEnd sometimes interrupts the recovery too.
func (f *fault) restartAfterEnd(node *testcluster.Node, crash func()) {
	f.record()
	crash()
	time.Sleep(f.duration)
	for node.Start(); f.random.IntN(4) == 0; node.Start() {
		time.Sleep(drawDuration(f.random, f.scenario.SyncTime/2, 500*time.Millisecond))
		f.checkRunning(node)
		f.record("is_repeated", true)
		crash()
	}
}

func (f *fault) killNode() {
	node := f.acquireNode()
	f.waitForSync(node)
	f.restartAfterEnd(node, node.Kill)
}

func (f *fault) stopCleanly(node *testcluster.Node) {
	if err := node.Stop(); err != nil {
		f.t.Errorf("%s did not stop cleanly: %v", node.Name, err)
	}
}

func (f *fault) stopNode() {
	node := f.acquireNode()
	f.restartAfterEnd(node, func() { f.stopCleanly(node) })
}

// runFailedStart runs a stopped server briefly. It reaches nobody, as with a wrong certificate, or only its peers, or everybody.
func (f *fault) runFailedStart(node *testcluster.Node) {
	for _, other := range drawElement(f.random, f.cluster.Nodes(), f.cluster.Managers(), nil) {
		f.cluster.Network.Cut(node.Name, other.Name)
		defer f.cluster.Network.Heal(node.Name, other.Name)
	}
	node.Start()
	time.Sleep(drawDuration(f.random, f.scenario.SyncTime/2, 2*time.Second))
	drawElement(f.random, node.Kill, func() { f.stopCleanly(node) })()
}

func (f *fault) failStart() {
	node := f.acquireFrom(f.cluster.Servers())
	f.record()
	f.stopCleanly(node)
	for range 1 + f.random.IntN(3) {
		f.runFailedStart(node)
	}
	node.Start()
}

func (f *fault) losePower() {
	node := f.acquireNode()
	f.waitForSync(node)
	f.restartAfterEnd(node, func() {
		node.LosePower()
		node.Clock = newMachineClock(f.random)
	})
}

func (f *fault) loseAllPower() {
	nodes := f.listNodes(f.cluster.Nodes())
	f.waitForSync(drawElement(f.random, nodes...))
	f.record()
	var group sync.WaitGroup
	for _, node := range nodes {
		f.checkRunning(node)
		group.Go(node.LosePower)
	}
	group.Wait()
	for _, node := range nodes {
		node.Clock = newMachineClock(f.random)
		bootTime := drawDuration(f.random, time.Millisecond, time.Second)
		group.Go(func() {
			time.Sleep(bootTime)
			node.Start()
		})
	}
	group.Wait()
}

// pauseHost is SIGSTOP and SIGCONT or, half of the time, the suspension of a virtual machine, whose clocks stop.
func (f *fault) pauseHost(host string, clock *machineClock) {
	f.record()
	f.cluster.Network.Pause(host)
	clock.setPaused(true)
	time.Sleep(f.duration)
	if f.random.IntN(2) == 0 {
		clock.forgetPause()
	}
	clock.setPaused(false)
	f.cluster.Network.Resume(host)
}

func (f *fault) pauseNode() {
	node := f.acquireNode()
	node.Disk.SetStalled(true)
	defer node.Disk.SetStalled(false)
	f.pauseHost(node.Name, getClock(node))
}

func (f *fault) pauseClient() {
	paused := f.acquireClient()
	defer paused.blockCalls()()
	time.Sleep(time.Nanosecond) // calls that have just been admitted start before the pause
	f.pauseHost(paused.host, paused.clock)
}

func (f *fault) jumpWallClock() {
	node := f.acquireNode()
	offset := drawElement[time.Duration](f.random, -1, 1) * drawDuration(f.random, time.Second, 10000*time.Hour)
	f.record("offset", offset)
	getClock(node).setWallOffset(offset)
}

func (f *fault) stallDisk() {
	node := f.acquireNode()
	f.record()
	node.Disk.SetStalled(true)
	time.Sleep(f.duration)
	node.Disk.SetStalled(false)
}

func (f *fault) fillDisk() {
	node := f.acquireNode()
	f.record()
	node.Disk.SetCapacity(max(node.Disk.UsedBytes(), 1))
	time.Sleep(f.duration)
	node.Disk.SetCapacity(0)
	if !node.IsRunning() { // a node that starts on a full disk may exit
		f.logger.Warn("exited on a full disk", "node", node.Name, "error", node.Wait())
		node.Start()
	}
}

// failSync fails every sync of a node, which may exit, and then reboots it.
func (f *fault) failSync() {
	node := f.acquireNode()
	f.record()
	node.Disk.SetFault(func(operation memorydisk.Operation, _ string) error {
		if operation == memorydisk.OperationSync {
			return syscall.EIO
		}
		return nil
	})
	time.Sleep(f.duration)
	node.LosePower()
	node.Start()
}

// exhaustMemory brings a server to one of the levels at which it refuses replicas or growth.
func (f *fault) exhaustMemory() {
	node, usage := f.acquireFrom(f.cluster.Servers()), drawElement[uint64](f.random, 85, 95, 95)
	f.record("usage", usage)
	f.limitFaultCount.Add(1)
	node.MemoryUsage.Store(memoryLimit / 100 * usage)
	time.Sleep(f.duration)
	node.MemoryUsage.Store(0)
}

// killManagerLeader kills the leader at the next cap, if one comes soon.
func (f *fault) killManagerLeader() {
	var leader *testcluster.Node
	_ = f.callManagers(time.Second, func(ctx context.Context) error {
		status, err := f.cluster.Admin.GetStatus(ctx)
		for _, manager := range status.GetManagers() {
			if manager.IsLeader {
				leader = f.acquireFrom([]*testcluster.Node{f.cluster.GetNode(manager.Address)})
			}
		}
		return err
	})
	if leader == nil {
		return
	}
	select {
	case <-f.routes.capped:
	case <-time.After(2 * time.Second):
	}
	f.restartAfterEnd(leader, leader.Kill)
}
