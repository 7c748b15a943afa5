package rpc

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc/memorynetwork"
)

const (
	methodEcho Method = iota + 1
	methodTest
	methodUnregistered
)

// fixture is a server with an echo handler and a pool of another transport.
type fixture struct {
	network   *memorynetwork.Network // nil on TCP
	authority *certificate.Authority // nil for plaintext
	server    *Server
	client    *Transport
	pool      *Pool
	address   string
}

type fixtureConfig struct {
	usesTCP, usesTLS bool
	// editServer and editClient may be nil.
	editServer, editClient func(*TransportConfig)
}

func newFixture(t testing.TB, config fixtureConfig) *fixture {
	f := &fixture{}
	serverConfig := TransportConfig{Local: Peer{Role: RoleServer, StoreID: 7, StartSequence: 8}}
	clientConfig := TransportConfig{Local: Peer{ClientID: 9}}
	address := "127.0.0.1:0"
	if !config.usesTCP {
		f.network = memorynetwork.New(1)
		f.network.SetDelay(50*time.Microsecond, 500*time.Microsecond)
		serverConfig.Network, clientConfig.Network, address = f.network.Host("server"), f.network.Host("client"), "server:7000"
	}
	if config.usesTLS {
		f.authority = newAuthority(t)
		serverConfig.TLS = issueTLSConfig(t, f.authority, RoleServer)
		clientConfig.TLS = issueTLSConfig(t, f.authority, RoleClient, "show")
	}
	if config.editServer != nil {
		config.editServer(&serverConfig)
	}
	if config.editClient != nil {
		config.editClient(&clientConfig)
	}
	f.server = startEchoServer(t, serverConfig, address)
	f.address = f.server.Address()
	f.client = NewTransport(clientConfig)
	f.pool = f.newPool(t, PoolConfig{})
	return f
}

func startEchoServer(t testing.TB, config TransportConfig, address string) *Server {
	server, err := NewTransport(config).Listen(address, false)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	server.Handle(methodEcho, AllRoles(), handleEcho)
	server.Start()
	return server
}

func handleEcho(conn *ServerConn, requestID uint64, payload []byte) {
	message, _ := conn.State.(*Bytes)
	if message == nil {
		message = new(Bytes)
		conn.State = message
	}
	*message = payload
	conn.Reply(requestID, message)
	*message = nil
}

func (f *fixture) newPool(t testing.TB, config PoolConfig) *Pool {
	pool := f.client.NewPool(config)
	t.Cleanup(pool.Close)
	return pool
}

// callEcho returns the error of one echo call, or an error if the reply differs from the request.
func callEcho(pool *Pool, address string, request Bytes) error {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	var response Bytes
	if err := pool.Call(ctx, address, methodEcho, request, &response); err != nil {
		return err
	}
	if string(response) != string(request) {
		return errors.New("the reply differs from the request")
	}
	return nil
}

func (f *fixture) callEcho() error { return callEcho(f.pool, f.address, Bytes("payload")) }

func newAuthority(t testing.TB) *certificate.Authority {
	authority, err := certificate.NewAuthority(time.Hour)
	require.NoError(t, err)
	return authority
}

func issueBundle(t testing.TB, authority *certificate.Authority, role Role, fileSystems ...string) certificate.Bundle {
	bundle, err := authority.Issue(certificate.Identity{Role: role, FileSystems: fileSystems}, time.Hour)
	require.NoError(t, err)
	return bundle
}

func issueTLSConfig(t testing.TB, authority *certificate.Authority, role Role, fileSystems ...string) *TLSConfig {
	config, err := NewTLSConfig(issueBundle(t, authority, role, fileSystems...))
	require.NoError(t, err)
	return config
}

// runOnAllTransports runs test on TCP and, in a synctest bubble, in memory; each with and without TLS.
func runOnAllTransports(t *testing.T, test func(t *testing.T, f *fixture)) {
	for name, usesTLS := range map[string]bool{"plaintext": false, "tls": true} {
		t.Run("tcp/"+name, func(t *testing.T) {
			// A stall of the test machine must not be taken for a dead connection.
			test(t, newFixture(t, fixtureConfig{usesTCP: true, usesTLS: usesTLS,
				editClient: func(config *TransportConfig) { config.FailureTimeout = time.Minute }}))
		})
		t.Run("memory/"+name, func(t *testing.T) { runInMemory(t, fixtureConfig{usesTLS: usesTLS}, test) })
	}
}

func runInMemory(t *testing.T, config fixtureConfig, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, config)) })
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the condition is still false after 20 s")
	}
}

// countingNetwork counts dials and the writes of accepted connections, and can inject accept errors.
type countingNetwork struct {
	Network
	dialCount, writeCount, acceptErrorCount atomic.Int64
	acceptErr                               error
}

func (n *countingNetwork) wrap(config *TransportConfig) {
	n.Network, config.Network = config.Network, n
}

func (n *countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	return n.Network.Dial(ctx, address)
}

func (n *countingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return countingListener{listener, n}, err
}

type countingListener struct {
	net.Listener
	network *countingNetwork
}

func (l countingListener) Accept() (net.Conn, error) {
	if l.network.acceptErrorCount.Add(-1) >= 0 {
		return nil, l.network.acceptErr
	}
	conn, err := l.Listener.Accept()
	return countingConn{conn, l.network}, err
}

type countingConn struct {
	net.Conn
	network *countingNetwork
}

func (c countingConn) TryWrite(data []byte) (int, error) {
	c.network.writeCount.Add(1)
	return c.Conn.(NonBlockingWriter).TryWrite(data)
}
