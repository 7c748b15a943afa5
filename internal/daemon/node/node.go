// Package node is what the manager and the server have in common: a store, a listener, the old-disk
// check, and the restart as a new store after a quarantine.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/daemon/monitor"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/transport/batching"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// maxQuarantines ends a process whose device keeps damaging new stores.
const maxQuarantines = 3

// fullDiskRetryDelay is the interval at which a start on a full disk is repeated. Each attempt reads the WAL.
const fullDiskRetryDelay = 2 * time.Second

// Environment is the machine on which a node runs.
type Environment struct {
	Network    rpc.Network
	FileSystem disk.FileSystem
	Clock      clock.Clock
	Logger     *slog.Logger
	// MachineID identifies the machine across reboots, or is empty.
	MachineID string
	// BatchingPolicy applies if Network is not TCP, where no event loop measures the load.
	BatchingPolicy batching.Policy
	// ObserveApply is multiraft.Config.ObserveApply. It is nil outside tests.
	ObserveApply func(groupID uint64, batch *multiraft.Batch, stateMachine multiraft.StateMachine)
	// GetCPUTime returns the CPU time that the process has used. It is nil if other nodes share the process.
	GetCPUTime func() time.Duration
}

// SystemEnvironment returns the Environment of the operating system.
func SystemEnvironment(logger *slog.Logger) Environment {
	machineID, _ := os.ReadFile("/etc/machine-id") // A container may have none.
	return Environment{Network: rpc.TCP{}, FileSystem: disk.System{}, Clock: clock.System{}, Logger: logger,
		MachineID: strings.TrimSpace(string(machineID)), GetCPUTime: GetProcessCPUTime}
}

// GetProcessCPUTime returns the user and system time of this process.
func GetProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Config configures a node.
type Config struct {
	Name          string
	ListenAddress string
	// AdvertiseAddress is the address at which others reach the node. The default is the bound address.
	AdvertiseAddress string
	StateDirectory   string
	// Managers holds the addresses of the managers.
	Managers []string
	// TLS is nil for plaintext, which requires Insecure on an address other than loopback.
	TLS      *rpc.TLSConfig
	Insecure bool
	// Monitor is the HTTP listener of the process, or nil.
	Monitor *monitor.Monitor

	// SkipManagerWitnesses lets a node start after a reboot without an answer from a majority of the
	// managers. It is off because it weakens the old-disk check. Turn it on only to recover from the
	// permanent loss of that majority (journal/old-disk-check.md).
	SkipManagerWitnesses bool

	// MaxPollInterval is that of rpc.BatchingConfig.
	MaxPollInterval time.Duration

	// StoreTuning and SnapshotBytesPerSecond are passed to store and multiraft.
	StoreTuning            store.Tuning
	SnapshotBytesPerSecond int
}

// Node is a listening process with a verified store. Its ListenAddress and AdvertiseAddress are resolved.
type Node struct {
	Config
	Environment
	Store     *store.Store
	Transport *rpc.Transport
	// Server is started; a method is refused with a retryable error until it has a handler.
	Server *rpc.Server
	Pool   *rpc.Pool

	role     rpc.Role
	handOver atomic.Pointer[func(context.Context)]
	// clusterVersion is the highest version that the managers have stated to this store.
	clusterVersion atomic.Uint32
	// queriedPeers has the store ids that queryRefusingPeer is asking, or that have answered it.
	queriedPeers sync.Map
	confirmation diskConfirmation
	// observeWitnessQuery is nil on a server.
	observeWitnessQuery atomic.Pointer[func(storeID uint64)]
}

// Run opens the store, listens, answers witness queries and runs the old-disk check. Then it calls serve,
// which blocks until its context ends and stops all use of the Node before it returns.
//
// If the disk is old or damaged, the context ends, the store is quarantined, and serve runs again with a
// new Node and an empty store. After an I/O error Run returns that error. When ctx ends it runs the
// handover, if serve has set one, and returns nil.
func Run(ctx context.Context, environment Environment, config Config, role rpc.Role, serve func(ctx context.Context, n *Node) error) error {
	environment.Logger = cmp.Or(environment.Logger, slog.New(slog.DiscardHandler))
	for quarantineCount := 0; ctx.Err() == nil; quarantineCount++ {
		n := &Node{Config: config, Environment: environment, role: role}
		n.confirmation.runID, n.confirmation.confirmed = rand.Uint64(), make(chan struct{})
		err := n.run(ctx, serve)
		if !store.NeedsQuarantine(err) || quarantineCount == maxQuarantines {
			return err
		}
		report, quarantineErr := store.Quarantine(n.getStoreConfig(), err)
		if quarantineErr != nil {
			return errors.Join(err, quarantineErr)
		}
		environment.Logger.Error("quarantined the store; continuing as a new, empty store",
			"reason", err, "store_id", report.StoreID, "group_count", len(report.GroupIDs))
		config = n.Config // It has the port that was bound.
	}
	return nil
}

func (n *Node) getStoreConfig() store.Config {
	return store.Config{
		FileSystem:      n.FileSystem,
		Directory:       n.StateDirectory,
		Role:            n.role.String(),
		Logger:          n.Logger,
		MachineID:       n.MachineID,
		AwaitsWitnesses: true,
		Tuning:          n.StoreTuning,

		SurvivesLastReplica: n.role == rpc.RoleServer,
	}
}

// openStore waits while the disk is full. It returns neither a store nor an error if ctx ends meanwhile.
func (n *Node) openStore(ctx context.Context) (*store.Store, error) {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		opened, err := store.Open(n.getStoreConfig())
		if !disk.IsFull(err) {
			return opened, err
		}
		if isFirstAttempt {
			n.Logger.Error("the start waits for free disk space", "error", err)
		}
		select {
		case <-time.After(fullDiskRetryDelay):
		case <-ctx.Done():
			return nil, nil
		}
	}
}

// run is the life of one store.
func (n *Node) run(parent context.Context, serve func(ctx context.Context, n *Node) error) (err error) {
	if n.Store, err = n.openStore(parent); n.Store == nil {
		return err
	}
	defer n.Store.Close()
	if err := n.listen(); err != nil {
		return err
	}
	defer n.Server.Close()
	n.Pool = n.Transport.NewPool(rpc.PoolConfig{})
	defer n.Pool.Close()

	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	defer cancel()
	served := make(chan struct{})
	defer close(served)
	background.Go(func() {
		n.waitForStop(ctx, parent)
		cancel()
		n.interruptStalledWrites(served)
	})

	if n.checkDisk(ctx, &background) {
		err = serve(ctx, n)
	}
	if storeErr := n.Store.Err(); parent.Err() != nil && errors.Is(storeErr, store.ErrClosed) {
		return nil
	} else if storeErr != nil {
		return fmt.Errorf("the store in %q has failed: %w", n.StateDirectory, storeErr)
	}
	if parent.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (n *Node) listen() (err error) {
	n.Transport = rpc.NewTransport(rpc.TransportConfig{
		Network: n.Network,
		TLS:     n.TLS,
		Logger:  n.Logger,
		Local: rpc.Peer{
			Role:          n.role,
			ClusterID:     n.Store.ClusterID(),
			StoreID:       n.Store.StoreID(),
			StartSequence: n.Store.StartSequence(),
		},
		Batching: rpc.BatchingConfig{MaxPollInterval: n.MaxPollInterval, PolicyWithoutLoop: n.BatchingPolicy},
	})
	if n.Server, err = n.Transport.Listen(n.ListenAddress, n.Insecure); err != nil {
		return err
	}
	n.ListenAddress = n.Server.Address()
	n.AdvertiseAddress = cmp.Or(n.AdvertiseAddress, n.ListenAddress)
	if err := checkAdvertiseAddress(n.AdvertiseAddress); err != nil {
		return errors.Join(err, n.Server.Close())
	}
	n.Transport.UpdateLocal(func(local *rpc.Peer) { local.Address = n.AdvertiseAddress })
	n.Server.Handle(rpc.Method(pb.Method_METHOD_QUERY_WITNESS), rpc.DaemonRoles(), n.handleWitnessQuery)
	rpc.HandleCall(n.Server, rpc.Method(pb.Method_METHOD_GET_DISK_STATE), []rpc.Role{rpc.RoleAdmin, rpc.RoleManager}, n.getDiskState)
	rpc.HandleCall(n.Server, rpc.Method(pb.Method_METHOD_CONFIRM_DISK), []rpc.Role{rpc.RoleAdmin}, n.confirmDisk)
	n.Server.Start()
	return nil
}

func checkAdvertiseAddress(address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("invalid advertise address %q: %w", address, err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("other nodes cannot connect to %q: set an advertise address that names this host", address)
	}
	return nil
}

// NewHost returns a Raft host, not yet started, on the node's store and transport.
func (n *Node) NewHost(factory func(*multiraft.Group, *pb.GroupDescriptor) multiraft.StateMachine) *multiraft.Host {
	host := multiraft.NewHost(multiraft.Config{
		Store:                    n.Store,
		Transport:                n.Transport,
		Server:                   n.Server,
		Clock:                    n.Clock,
		Logger:                   n.Logger,
		NewStateMachine:          factory,
		GetClusterVersion:        n.GetClusterVersion,
		SnapshotBytesPerSecond:   n.SnapshotBytesPerSecond,
		CheckpointBytesPerSecond: int(cmp.Or(n.StoreTuning.CheckpointBytesPerSecond, store.DefaultCheckpointBytesPerSecond)),

		AwaitsMembershipConfirmation: n.role == rpc.RoleServer,
		AppliesPromptly:              n.role == rpc.RoleManager,
		QueryWitness:                 n.queryRefusingPeer,
		ObserveApply:                 n.ObserveApply,
	})
	for storeID, address := range n.readMovedAddresses() {
		host.SetAddress(storeID, address)
	}
	n.confirmation.setHost(host)
	return host
}

// SetClusterID durably binds the store, and then the transport, to a cluster.
func (n *Node) SetClusterID(clusterID uint64) error {
	if err := n.Store.SetClusterID(clusterID); err != nil {
		return err
	}
	n.Transport.SetClusterID(clusterID)
	return nil
}
