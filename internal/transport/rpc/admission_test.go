package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/transport/rpc/memorynetwork"
)

func TestListenerShedsHandshakesThatWaitTooLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, authority := memorynetwork.New(1), newAuthority(t)
		server := startEchoServer(t, TransportConfig{Network: network.Host("server"), TLS: issueTLSConfig(t, authority, RoleServer), Local: Peer{Role: RoleServer}}, "server:1")
		pool := NewTransport(TransportConfig{Network: network.Host("client"), TLS: issueTLSConfig(t, authority, RoleClient, "*")}).NewPool(PoolConfig{})
		defer pool.Close()
		slots := server.transport.admission.firstStep
		for range cap(slots) {
			slots <- struct{}{}
		}
		start := time.Now()
		err := callEcho(pool, "server:1", Bytes("payload"))
		require.ErrorIs(t, err, ErrNotSent)
		require.False(t, IsConfigurationError(err), "the refusal must be retried: %v", err)
		require.Less(t, time.Since(start), maxAdmissionDelay+dialRetryDelay)

		<-slots
		time.Sleep(2 * dialRetryDelay)
		require.NoError(t, callEcho(pool, "server:1", Bytes("payload")))
		require.Len(t, slots, cap(slots)-1)
		require.Empty(t, server.transport.admission.laterSteps)
	})
}
