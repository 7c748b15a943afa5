package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkHandshake times both sides of a mutual TLS connection through its first call. Each dialer has the
// same certificate and its own configuration, like the processes of a farm.
func BenchmarkHandshake(b *testing.B) {
	f := newFixture(b, fixtureConfig{usesTCP: true, usesTLS: true})
	bundle := issueBundle(b, f.authority, RoleClient, "show")
	for b.Loop() {
		b.StopTimer()
		config, err := NewTLSConfig(bundle)
		require.NoError(b, err)
		b.StartTimer()
		require.NoError(b, f.callWithTLS(config))
	}
}
