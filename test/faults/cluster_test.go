package faults

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// nodeControl injects the faults that both kinds of cluster have.
type nodeControl interface {
	Kill(name string) error
	Restart(name string) error
	Wipe(name string) error
	Pause(name string) error
	Resume(name string) error
}

// virtualControl implements nodeControl in virtual time.
type virtualControl struct{ *testcluster.Cluster }

func (c virtualControl) Kill(name string) error {
	c.GetNode(name).Kill()
	return nil
}

func (c virtualControl) Restart(name string) error {
	c.GetNode(name).Kill()
	c.GetNode(name).Start()
	return nil
}

func (c virtualControl) Wipe(name string) error {
	c.GetNode(name).Kill()
	c.GetNode(name).Disk = memorydisk.New(1)
	return nil
}

func (c virtualControl) Pause(name string) error {
	c.Network.Pause(name)
	c.GetNode(name).Disk.SetStalled(true)
	return nil
}

func (c virtualControl) Resume(name string) error {
	c.GetNode(name).Disk.SetStalled(false)
	c.Network.Resume(name)
	return nil
}

func (w *world) startVirtualCluster() {
	w.virtual = testcluster.Start(w.t, w.cluster)
	w.control, w.access = virtualControl{w.virtual}, w.virtual.ConnectAdministrator()
	w.clientConfig = client.Config{Managers: w.virtual.ManagerAddresses, Network: w.virtual.Network.Host("load"), Clock: clock.Virtual{}}
}

func (w *world) startProcesses() {
	config := localcluster.Config{ServerCount: w.cluster.ServerCount, ManagerCount: 3}
	if w.allowsExits {
		config.OnExit = func(_ localcluster.Node, err error) { w.t.Log(err) }
	}
	if delay := w.cluster.Manager.RepairDelay; delay != 0 {
		config.ManagerFlags = append(config.ManagerFlags, fmt.Sprint("--repair-delay=", delay))
	}
	if w.cluster.Manager.DisableBalancing {
		config.ManagerFlags = append(config.ManagerFlags, "--disable-balancing")
	}
	if size := w.cluster.Server.StoreTuning.CheckpointLogBytes; size != 0 {
		config.ServerFlags = append(config.ServerFlags, fmt.Sprint("--checkpoint-log-size=", size, "B"))
	}
	if !w.cluster.KeepDirectoriesWithParent {
		config.ServerFlags = append(config.ServerFlags, "--spread-directories")
	}
	w.processes = harness.StartCluster(w.t, config)
	w.control, w.clientConfig = w.processes.Cluster, client.Config{Managers: w.processes.Managers()}
	w.access = cut.Connect(rpc.TransportConfig{}, w.processes.Managers(), clock.System{})
	w.t.Cleanup(w.access.Pool.Close)
}

// addManager starts a manager with an empty disk.
func (w *world) addManager() {
	if w.virtual != nil {
		w.virtual.AddManager()
		return
	}
	_, err := w.processes.AddManager()
	require.NoError(w.t, err)
}

func (w *world) applyToNodes(action func(name string) error, names ...string) {
	w.t.Helper()
	for _, name := range names {
		require.NoError(w.t, action(name), name)
	}
}

// skipWithProcesses skips a test whose faults need the in-memory network or disk.
func skipWithProcesses(t *testing.T) {
	if *usesProcesses {
		t.Skip("needs the in-memory network or disk")
	}
}
