package rpc

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
)

func requireRefusal(t *testing.T, err, expected error, expectedText string) {
	t.Helper()
	require.ErrorIs(t, err, expected)
	require.ErrorIs(t, err, ErrNotSent)
	require.ErrorContains(t, err, expectedText)
	require.True(t, IsConfigurationError(err))
}

// callWithTLS makes an echo call from a new transport with tlsConfig, which may be nil.
func (f *fixture) callWithTLS(tlsConfig *TLSConfig) error {
	pool := NewTransport(TransportConfig{Network: f.client.network, TLS: tlsConfig}).NewPool(PoolConfig{})
	defer pool.Close()
	return callEcho(pool, f.address, nil)
}

func TestClusterMismatch(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		f.client.SetClusterID(0xa)
		require.NoError(t, f.callEcho(), "the server's id is unknown")
		f.server.transport.SetClusterID(0xb)
		require.ErrorIs(t, f.callEcho(), ErrConnectionLost, "the existing connection is not served")
		requireRefusal(t, f.callEcho(), ErrClusterMismatch, "its cluster id is 000000000000000b, and the local one is 000000000000000a")
		f.client.SetClusterID(0xb)
		require.NoError(t, callEcho(f.newPool(t, PoolConfig{}), f.address, nil))
	})
}

func TestTLSAgainstPlaintext(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		if f.authority != nil {
			requireRefusal(t, f.callWithTLS(nil), ErrTLSMismatch, "this process has no certificates")
		} else {
			requireRefusal(t, f.callWithTLS(issueTLSConfig(t, newAuthority(t), RoleAdmin)), ErrTLSMismatch, "the peer has no certificates")
		}
	})
}

// startFixedReplyServer starts a listener that answers every connection with reply.
func startFixedReplyServer(t *testing.T, f *fixture, reply []byte) string {
	listener, err := f.network.Host("other").Listen("other:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Write(reply)
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestPeerIsNotRangefs(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		runInMemory(t, fixtureConfig{usesTLS: usesTLS}, func(t *testing.T, f *fixture) {
			address := startFixedReplyServer(t, f, []byte("HTTP/1.1 400 Bad Request\r\n\r\n"))
			requireRefusal(t, callEcho(f.pool, address, nil), ErrNotRangefs, address)
			err := callEcho(f.pool, startFixedReplyServer(t, f, nil), nil)
			require.ErrorIs(t, err, ErrNotSent)
			require.ErrorContains(t, err, "no handshake reply within 4s")

			for _, request := range []string{"GET / HTTP/1.1\r\n\r\n", ""} {
				conn, err := f.client.network.Dial(t.Context(), f.address)
				require.NoError(t, err)
				_, err = conn.Write([]byte(request))
				require.NoError(t, err)
				time.Sleep(acceptHandshakeTimeout + 2*refusalLingerTimeout)
				require.Zero(t, f.server.ConnectionCount())
				conn.Close()
			}
			require.NoError(t, f.callEcho())
		})
	}
}

func TestVersionMismatch(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		future := encodeHello(hello{})
		binary.LittleEndian.PutUint16(future[len(helloMagic):], 99)
		requireRefusal(t, callEcho(f.pool, startFixedReplyServer(t, f, future), nil), ErrVersionMismatch, "the peer has version 99, this process has 1")

		conn, err := f.client.network.Dial(t.Context(), f.address)
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write(future)
		require.NoError(t, err)
		reply, err := readHello(conn)
		require.NoError(t, err)
		require.Equal(t, statusVersionMismatch, reply.status)
	})
}

func TestRoleComesFromTheCertificate(t *testing.T) {
	stateManager := func(config *TransportConfig) { config.Local = Peer{Role: RoleManager, StoreID: 5} }
	runInMemory(t, fixtureConfig{usesTLS: true, editClient: stateManager}, func(t *testing.T, f *fixture) {
		HandleCall(f.server, methodTest, AllRoles(), func(_ context.Context, peer *Peer, _ *Bytes) (Bytes, error) {
			return fmt.Append(nil, peer.Role, peer.StoreID, peer.CanAccessFileSystem("show"), peer.CanAccessFileSystem("other")), nil
		})
		var response Bytes
		require.NoError(t, f.pool.Call(t.Context(), f.address, methodTest, nil, &response))
		require.Equal(t, "client 0 true false", string(response))

		f.server.Handle(methodEcho, []Role{RoleAdmin, RoleManager}, handleEcho)
		requireRefusal(t, f.callEcho(), ErrPermissionDenied, "method 1")
		require.NoError(t, f.callWithTLS(issueTLSConfig(t, f.authority, RoleAdmin)))

		f.server.HandleStream(StreamRaft, DaemonRoles(), func(*Stream) { t.Error("a client opened a Raft stream") })
		_, err := f.client.DialStream(t.Context(), f.address, StreamRaft)
		requireRefusal(t, err, ErrPermissionDenied, "stream kind 1")
	})
}

func TestCertificatesOfAnotherAuthorityAreRejected(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		if f.authority == nil {
			t.Skip("needs TLS")
		}
		foreign := issueBundle(t, newAuthority(t), RoleAdmin)
		config, err := NewTLSConfig(foreign)
		require.NoError(t, err)
		requireRefusal(t, f.callWithTLS(config), ErrCertificate, "unknown authority")

		foreign.Authorities += issueBundle(t, f.authority, RoleAdmin).Authorities
		config, err = NewTLSConfig(foreign)
		require.NoError(t, err)
		requireRefusal(t, f.callWithTLS(config), ErrCertificate, "rejected by the peer")
	})
}

// The dialers do not check their own certificates here, so the refusals are the listener's.
func TestListenerRejectsAKnownCertificateWithoutItsKeyOrAfterItsExpiry(t *testing.T) {
	runInMemory(t, fixtureConfig{usesTLS: true}, func(t *testing.T, f *fixture) {
		bundle, err := f.authority.Issue(certificate.Identity{Role: RoleAdmin}, time.Minute)
		require.NoError(t, err)
		config, err := NewTLSConfig(bundle)
		require.NoError(t, err)
		state := config.current.Load()
		presented := state.credentials.KeyPair
		state.client.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &presented, nil }
		require.NoError(t, f.callWithTLS(config))

		presented.PrivateKey = issueTLSConfig(t, f.authority, RoleAdmin).current.Load().credentials.KeyPair.PrivateKey
		requireRefusal(t, f.callWithTLS(config), ErrCertificate, "rejected by the peer")
		presented = tls.Certificate{}
		requireRefusal(t, f.callWithTLS(config), ErrCertificate, "rejected by the peer")

		presented = state.credentials.KeyPair
		require.NoError(t, f.callWithTLS(config))
		time.Sleep(2 * time.Minute)
		requireRefusal(t, f.callWithTLS(config), ErrCertificate, "rejected by the peer")
	})
}

func TestOnlyDaemonCertificatesMayListen(t *testing.T) {
	runInMemory(t, fixtureConfig{usesTLS: true}, func(t *testing.T, f *fixture) {
		_, err := f.client.Listen("client:1", false)
		require.ErrorContains(t, err, "the certificate has role client, expected server")

		f.server.transport.tls.current.Store(issueTLSConfig(t, f.authority, RoleAdmin).current.Load())
		requireRefusal(t, f.callEcho(), ErrCertificate, "has role admin, expected server or manager")
	})
}

func TestCertificateFilesAreReloaded(t *testing.T) {
	directory := t.TempDir()
	runInMemory(t, fixtureConfig{usesTLS: true}, func(t *testing.T, f *fixture) {
		_, err := LoadTLSConfig(directory)
		require.ErrorContains(t, err, "ca.crt")
		shortLived, err := f.authority.Issue(certificate.Identity{Role: RoleAdmin}, time.Minute)
		require.NoError(t, err)
		require.NoError(t, shortLived.Write(directory))
		config, err := LoadTLSConfig(directory)
		require.NoError(t, err)

		require.NoError(t, os.WriteFile(filepath.Join(directory, certificate.NodeKeyFile), []byte("truncated"), 0o600))
		require.NoError(t, f.callWithTLS(config), "invalid files leave the previous certificate in use")
		time.Sleep(2 * time.Minute)
		requireRefusal(t, f.callWithTLS(config), ErrCertificate, "expired")

		require.NoError(t, issueBundle(t, f.authority, RoleAdmin).Write(directory))
		time.Sleep(tlsReloadInterval)
		require.NoError(t, f.callWithTLS(config))
	})
}

// blockingNetwork hides the optional methods of its connections.
type blockingNetwork struct{ Network }

func (n blockingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return struct{ net.Conn }{conn}, err
}

func TestNetworkWithOnlyBlockingWrites(t *testing.T) {
	wrap := func(config *TransportConfig) { config.Network = blockingNetwork{config.Network} }
	runInMemory(t, fixtureConfig{usesTLS: true, editClient: wrap}, func(t *testing.T, f *fixture) {
		require.NoError(t, callEcho(f.pool, f.address, makeRandomBytes(1, 3<<20)))
	})
}

func TestFirstTLSCallTakesThreeRoundTripsAndIsNotExecutedAfterARefusal(t *testing.T) {
	const roundTrip = 10 * time.Millisecond
	runInMemory(t, fixtureConfig{usesTLS: true}, func(t *testing.T, f *fixture) {
		f.network.SetDelay(roundTrip/2, roundTrip/2)
		start := time.Now()
		require.NoError(t, f.callEcho())
		require.Equal(t, 3*roundTrip, time.Since(start))

		f.server.Handle(methodTest, AllRoles(), func(*ServerConn, uint64, []byte) { t.Error("a request of another cluster was executed") })
		f.server.transport.SetClusterID(1)
		f.client.SetClusterID(2)
		for _, size := range []int{10, 1 << 20} {
			err := f.newPool(t, PoolConfig{}).Call(t.Context(), f.address, methodTest, make(Bytes, size), nil)
			require.ErrorIs(t, err, ErrClusterMismatch)
			require.ErrorIs(t, err, ErrNotSent)
		}
	})
}

func TestRequestBehindAnUnansweredHelloMayHaveExecuted(t *testing.T) {
	runInMemory(t, fixtureConfig{usesTLS: true}, func(t *testing.T, f *fixture) {
		f.network.SetDelay(5*time.Millisecond, 5*time.Millisecond)
		var wasExecuted atomic.Bool
		f.server.Handle(methodTest, AllRoles(), func(*ServerConn, uint64, []byte) { wasExecuted.Store(true) })
		time.AfterFunc(27*time.Millisecond, func() { f.network.Isolate("server") })
		err := f.pool.Call(t.Context(), f.address, methodTest, nil, nil)
		require.True(t, wasExecuted.Load())
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrNotSent)
	})
}
