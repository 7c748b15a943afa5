package simulation

import (
	"bytes"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// A lost disk counts against its groups until they are repaired, and two in a group of three exceed what is promised.
// So the faults of this file start from full replication, and no other fault starts until it is restored.

// witnessTimeout is the time for which a rebooted node waits for silent witnesses.
const witnessTimeout = 20 * time.Second

// acquireDiskOwners returns one node, or sometimes two of five managers.
func (f *fault) acquireDiskOwners() []*testcluster.Node {
	if f.scenario.ManagerCount < 5 || f.random.IntN(3) > 0 {
		return []*testcluster.Node{f.acquireNode()}
	}
	nodes := []*testcluster.Node{f.acquireFrom(f.cluster.Managers())}
	if f.random.IntN(2) == 0 {
		nodes = append(nodes, f.acquireFrom(f.cluster.Managers()))
	}
	return nodes
}

// isolatePeers isolates other nodes of the same role until the returned function is called: one, or up to two where a
// group can have five voters.
func (f *fault) isolatePeers(node *testcluster.Node) (rejoin func()) {
	peers := f.cluster.Servers()
	if !slices.Contains(peers, node) {
		peers = f.cluster.Managers()
	}
	peerCount := 1
	if len(f.listNodes(peers)) >= 5 {
		peerCount = drawElement(f.random, 1, 2, 2)
	}
	var isolatedNames []string
	for range peerCount {
		if peer := f.acquireFrom(peers); peer != nil {
			f.cluster.Network.Isolate(peer.Name)
			isolatedNames = append(isolatedNames, peer.Name)
		}
	}
	return func() {
		for _, name := range isolatedNames {
			f.cluster.Network.Rejoin(name)
		}
	}
}

// loseWrites makes nodes lose writes that only a bare majority has, and then leaves them alone with the replicas
// that lack them. If nodes voted, these would form a majority without those writes.
func (f *fault) loseWrites(nodes []*testcluster.Node, replaceDisk func(*testcluster.Node)) {
	rejoinLagging := f.isolatePeers(nodes[0])
	time.Sleep(drawDuration(f.random, 300*time.Millisecond, 3*time.Second))
	f.waitForBurst()
	rejoinCurrent := f.isolatePeers(nodes[0])
	f.record()
	for _, node := range nodes {
		replaceDisk(node)
		node.Start()
	}
	rejoinLagging()
	time.Sleep(f.duration)
	rejoinCurrent()
	// The managers need a moment to notice a replaced store.
	time.Sleep(2 * time.Second)
	f.requireRepair()
}

func (f *fault) wipeDisk() {
	if !f.requireRepair() {
		return
	}
	f.loseWrites(f.acquireDiskOwners(), func(node *testcluster.Node) {
		node.Kill()
		node.Disk = memorydisk.New(f.random.Uint64())
		node.Disk.SetSyncLatency(f.scenario.SyncTime)
	})
}

// rollBackDisk restores a backup, with a reboot or without.
func (f *fault) rollBackDisk() {
	if !f.requireRepair() {
		return
	}
	nodes, backups := f.acquireDiskOwners(), map[*testcluster.Node]*memorydisk.Disk{}
	for _, node := range nodes {
		backups[node] = node.Disk.Clone()
	}
	f.loseWrites(nodes, func(node *testcluster.Node) {
		f.allowQuarantine(node)
		if f.random.IntN(2) == 0 {
			node.Kill()
			node.Disk = node.Disk.RollBack(backups[node])
		} else {
			node.LosePower()
			node.Disk, node.Clock = backups[node], newMachineClock(f.random)
		}
	})
}

// rollBackBesideFence lets two servers fence each other, and often lifts that fence, with the managers or without, for writes
// that a third lacks. It then restores a backup of one of the two while the other is down. The record of a fence may end
// the wait for that one only if no such write can exist.
func (f *fault) rollBackBesideFence() {
	if !f.requireRepair() {
		return
	}
	servers, network := f.cluster.Servers(), f.cluster.Network
	restored, silent, third := f.acquireFrom(servers), f.acquireFrom(servers), f.acquireFrom(servers)
	backups := []*memorydisk.Disk{restored.Disk.Clone()}
	waitAndCopy := func(minimum, maximum time.Duration) {
		time.Sleep(drawDuration(f.random, minimum, maximum))
		backups = append(backups, restored.Disk.Clone())
	}
	f.record()
	var drain sync.WaitGroup
	defer drain.Wait()
	if f.random.IntN(2) == 0 { // The backups then lack changes of members.
		drainer := &fault{world: f.world, name: "drain", random: f.forkRandom(), duration: f.duration}
		delay := time.Duration(f.random.Int64N(int64(10 * time.Second)))
		drain.Go(func() {
			time.Sleep(delay)
			drainer.drainServer()
		})
	}
	switch f.random.IntN(3) {
	case 0:
		network.Cut(restored.Name, silent.Name)
	case 1:
		network.Isolate(silent.Name)
	default:
		network.Isolate(restored.Name)
	}
	waitAndCopy(4*time.Second, 8*time.Second)
	if f.random.IntN(4) > 0 {
		network.HealAll()
		for _, node := range drawElement(f.random, nil, []*testcluster.Node{restored}, []*testcluster.Node{silent}, []*testcluster.Node{restored, silent}) {
			for _, manager := range f.cluster.Managers() {
				network.Cut(node.Name, manager.Name)
			}
		}
		waitAndCopy(500*time.Millisecond, 6*time.Second)
	}
	// No witness but the silent server learns of the writes after the last backup.
	for _, node := range f.cluster.Nodes() {
		if node != silent && node != restored {
			network.Cut(restored.Name, node.Name)
		}
	}
	network.Cut(silent.Name, third.Name)
	backups = append(backups, slices.Repeat([]*memorydisk.Disk{restored.Disk.Clone()}, 6)...)
	time.Sleep(drawDuration(f.random, time.Second, 4*time.Second))
	f.waitForBurst()
	f.allowQuarantine(restored)
	restored.LosePower()
	restored.Disk, restored.Clock = drawElement(f.random, backups...), newMachineClock(f.random)
	network.HealAll()
	network.Isolate(silent.Name)
	restored.Start()
	if f.random.IntN(3) == 0 {
		third.LosePower()
		third.Start()
	}
	unblock := f.blockAllCalls()
	time.Sleep(witnessTimeout)
	unblock()
	time.Sleep(drawDuration(f.random, 2*time.Second, 5*time.Second))
	network.Rejoin(silent.Name)
	time.Sleep(2 * time.Second)
	f.requireRepair()
}

// rollBackCleanStop restores a backup from a clean stop, or from the end of a failed start after it. More starts then fail.
func (f *fault) rollBackCleanStop() {
	if !f.requireRepair() {
		return
	}
	restored := f.acquireFrom(f.cluster.Servers())
	f.stopCleanly(restored)
	if f.random.IntN(3) == 0 {
		f.returnToFormerMachine(restored)
		return
	}
	backups := []*memorydisk.Disk{restored.Disk.Clone()}
	for range f.random.IntN(3) {
		f.runFailedStart(restored)
		backups = append(backups, restored.Disk.Clone())
	}
	cutManagers := drawElement(f.random, nil, nil, f.cluster.Managers()) // The run then catches up without a claim.
	for _, manager := range cutManagers {
		f.cluster.Network.Cut(restored.Name, manager.Name)
	}
	restored.Start()
	time.Sleep(5 * time.Second)
	f.loseWrites([]*testcluster.Node{restored}, func(*testcluster.Node) {
		f.allowQuarantine(restored)
		restored.LosePower()
		restored.Disk, restored.Clock = drawElement(f.random, backups...), newMachineClock(f.random)
		if cutManagers == nil { // The claim then protects without the witnesses.
			f.hideRollback(restored.Disk)
		}
		for _, manager := range cutManagers {
			f.cluster.Network.Heal(restored.Name, manager.Name)
		}
		for range f.random.IntN(4) {
			f.runFailedStart(restored)
		}
	})
}

// returnToFormerMachine moves a stopped server to another machine after a failed start, and later starts the copy that has
// remained, beside its counter. The padding stands for many more failed starts.
func (f *fault) returnToFormerMachine(moved *testcluster.Node) {
	f.cluster.Network.Isolate(moved.Name)
	moved.Start()
	time.Sleep(2 * time.Second)
	moved.Kill()
	f.cluster.Network.Rejoin(moved.Name)
	formerDisk, formerMachineID := moved.Disk, moved.MachineID
	moved.Disk, moved.MachineID = formerDisk.Clone(), formerMachineID+"-successor"
	moved.Start()
	time.Sleep(5 * time.Second)
	f.loseWrites([]*testcluster.Node{moved}, func(*testcluster.Node) {
		f.allowQuarantine(moved)
		moved.LosePower()
		moved.Disk, moved.MachineID = formerDisk, formerMachineID
		f.hideRollback(moved.Disk)
	})
}

// rollBackBesideOutage restores a backup of a server while one other, or two of five, are isolated or have a stalled disk.
// Their outage begins long enough before for a fence, or just before.
func (f *fault) rollBackBesideOutage() {
	if !f.requireRepair() {
		return
	}
	servers := f.cluster.Servers()
	restored, peerCount := f.acquireFrom(servers), 1
	if len(f.listNodes(servers)) >= 5 {
		peerCount = 2
	}
	f.record()
	backups := []*memorydisk.Disk{restored.Disk.Clone()}
	rejoinLagging := func() {}
	if f.random.IntN(2) == 0 { // Only the restored server and those in the outage then have the last writes.
		rejoinLagging = f.isolatePeers(restored)
		time.Sleep(drawDuration(f.random, time.Second, 3*time.Second))
	}
	var repairs []func()
	for range peerCount {
		f.waitForBurst()
		if peer := f.acquireFrom(servers); f.random.IntN(3) == 0 {
			peer.Disk.SetStalled(true)
			repairs = append(repairs, func() { peer.Disk.SetStalled(false) })
		} else {
			f.cluster.Network.Isolate(peer.Name)
			repairs = append(repairs, func() { f.cluster.Network.Rejoin(peer.Name) })
		}
		time.Sleep(drawElement(f.random, 0, time.Second, 6*time.Second, 6*time.Second))
	}
	backups = append(backups, restored.Disk.Clone())
	f.waitForBurst()
	f.allowQuarantine(restored)
	restored.LosePower()
	restored.Disk, restored.Clock = drawElement(f.random, backups[0], backups[0], backups[1]), newMachineClock(f.random)
	f.hideRollback(restored.Disk)
	rejoinLagging()
	restored.Start()
	unblock := f.blockAllCalls()
	time.Sleep(witnessTimeout)
	unblock()
	time.Sleep(drawDuration(f.random, 2*time.Second, 5*time.Second))
	for _, repair := range repairs {
		repair()
	}
	time.Sleep(2 * time.Second)
	f.requireRepair()
}

// hideRollback writes frames to a server's store until no witness can tell that it is old.
func (f *fault) hideRollback(device *memorydisk.Disk) {
	device.SetSyncLatency(0)
	defer device.SetSyncLatency(f.scenario.SyncTime)
	padded, err := store.Open(store.Config{FileSystem: device, Directory: "/data", Role: "server", AwaitsWitnesses: true})
	require.NoError(f.t, err)
	for range 3000 {
		require.NoError(f.t, padded.PutMetadata("padding", nil))
	}
	require.NoError(f.t, padded.Close())
}

func (f *fault) allowQuarantine(node *testcluster.Node) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.rolledBackNodes[node.Name] = true
}

// damageDisk changes, truncates or removes one file of a stopped node, with a reboot or without.
func (f *fault) damageDisk() {
	if !f.requireRepair() {
		return
	}
	f.loseWrites(f.acquireDiskOwners(), func(node *testcluster.Node) {
		f.allowQuarantine(node)
		if f.random.IntN(2) == 0 {
			node.Kill()
		} else {
			node.LosePower()
			node.Clock = newMachineClock(f.random)
		}
		f.damageFile(node.Disk)
	})
}

func (f *fault) damageFile(device *memorydisk.Disk) {
	filePath := "/data/store/identity"
	if directory := drawElement(f.random, "", "checkpoints", "checkpoints", "wal", "wal", "wal", "wal"); directory != "" {
		names, err := device.List(path.Join("/data/store", directory))
		if err == nil && len(names) > 0 {
			filePath = path.Join("/data/store", directory, drawElement(f.random, names...))
		}
	}
	content, err := disk.ReadFile(device, filePath, nil)
	usedSize := len(bytes.TrimRight(content, "\x00"))
	if err != nil || usedSize == 0 {
		return
	}
	// Damage near the end of the WAL resembles a torn write, which only the witnesses can tell apart.
	offset := usedSize - int(drawDuration(f.random, 1, time.Duration(usedSize)))
	damage := drawElement(f.random, "invert", "invert", "zero", "truncate", "remove")
	f.logger.Warn("damaging a file", "path", filePath, "damage", damage, "offset", offset, "used_size", usedSize)
	switch damage {
	case "invert":
		content[offset] ^= 0xff
	case "zero":
		clear(content[offset:])
	case "truncate":
		content = content[:offset]
	case "remove":
		require.NoError(f.t, device.RemoveAll(filePath))
		require.NoError(f.t, device.SyncDirectory(path.Dir(filePath)))
		return
	}
	require.NoError(f.t, disk.ReplaceFile(device, filePath, content))
}
