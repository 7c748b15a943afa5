package rpc

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	defaultFailureTimeout = 2 * time.Second
	defaultMaxConnections = 1 << 16
)

// TransportConfig configures a Transport.
type TransportConfig struct {
	// Network defaults to TCP.
	Network Network
	// TLS is nil for plaintext.
	TLS *TLSConfig
	// Local is what this process states in its handshakes.
	Local Peer
	// Logger may be nil.
	Logger *slog.Logger
	// FailureTimeout is how long a dial or a connection in use may get no response before it is
	// abandoned. A handshake gets twice as long. The default is 2 s.
	FailureTimeout time.Duration
	// MaxConnections limits each Server and each Pool. At this limit, or near the descriptor limit of
	// the process, the least recently used idle connections are closed. The default is 65,536.
	MaxConnections int
	// Batching applies to a Server on TCP.
	Batching BatchingConfig
}

// Transport is the identity and the network of one process. It owns no resources, so it has no Close.
type Transport struct {
	network        Network
	tls            *TLSConfig
	logger         *slog.Logger
	failureTimeout time.Duration
	maxConnections int
	batching       BatchingConfig
	admission      handshakeAdmission
	trust          trustMonitor
	local          atomic.Pointer[Peer]
	// loop is the event loop of the newest Server, which reads dialed streams too.
	loop atomic.Pointer[eventLoop]
}

// NewTransport returns a Transport.
func NewTransport(config TransportConfig) *Transport {
	t := &Transport{
		network:        config.Network,
		tls:            config.TLS,
		logger:         config.Logger,
		batching:       config.Batching,
		admission:      handshakeAdmission{freeSlotCount: getHandshakeSlotCount()},
		failureTimeout: cmp.Or(config.FailureTimeout, defaultFailureTimeout),
		maxConnections: cmp.Or(config.MaxConnections, defaultMaxConnections),
	}
	if t.network == nil {
		t.network = TCP{}
	}
	if t.logger == nil {
		t.logger = slog.New(slog.DiscardHandler)
	}
	local := config.Local
	t.local.Store(&local)
	return t
}

// Local returns what this process states in its handshakes.
func (t *Transport) Local() Peer { return *t.local.Load() }

// UpdateLocal changes what later handshakes state. update may run more than once.
func (t *Transport) UpdateLocal(update func(local *Peer)) {
	for {
		current := t.local.Load()
		next := *current
		update(&next)
		if t.local.CompareAndSwap(current, &next) {
			return
		}
	}
}

// SetClusterID sets the local cluster id; 0 means unknown. An existing connection to a peer that
// stated another non-zero id fails at its next input.
func (t *Transport) SetClusterID(clusterID uint64) {
	t.UpdateLocal(func(local *Peer) { local.ClusterID = clusterID })
}

func (t *Transport) checkCluster(peerClusterID uint64) error {
	if localID := t.local.Load().ClusterID; localID != peerClusterID && localID != 0 && peerClusterID != 0 {
		return newClusterMismatchError(localID, peerClusterID)
	}
	return nil
}

func newClusterMismatchError(localID, peerID uint64) error {
	return fmt.Errorf("%w: its cluster id is %016x, and the local one is %016x", ErrClusterMismatch, peerID, localID)
}
