package rpc

import (
	"io"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
)

// certificateFiles is a certificate directory and the configuration that reloads it.
type certificateFiles struct {
	directory string
	role      Role
	config    *TLSConfig
}

// issue writes a certificate of issuer, and trusts issuer and others.
func (c *certificateFiles) issue(t *testing.T, validity time.Duration, issuer *certificate.Authority, others ...*certificate.Authority) {
	bundle, err := issuer.Issue(certificate.Identity{Role: c.role}, validity)
	require.NoError(t, err)
	for _, other := range others {
		bundle.Authorities += issueBundle(t, other, RoleAdmin).Authorities
	}
	require.NoError(t, bundle.Write(c.directory))
}

func runWithCertificateFiles(t *testing.T, serverValidity, clientValidity time.Duration, test func(t *testing.T, f *fixture, server, client *certificateFiles)) {
	server, client := &certificateFiles{directory: t.TempDir(), role: RoleServer}, &certificateFiles{directory: t.TempDir(), role: RoleAdmin}
	synctest.Test(t, func(t *testing.T) {
		authority := newAuthority(t)
		useFiles := func(files *certificateFiles, validity time.Duration) func(*TransportConfig) {
			files.issue(t, validity, authority)
			var err error
			files.config, err = LoadTLSConfig(files.directory)
			require.NoError(t, err)
			return func(config *TransportConfig) { config.TLS = files.config }
		}
		f := newFixture(t, fixtureConfig{editServer: useFiles(server, serverValidity), editClient: useFiles(client, clientValidity)})
		f.authority = authority
		test(t, f, server, client)
	})
}

func TestExpiredCertificateLosesAccess(t *testing.T) {
	for name, validities := range map[string][2]time.Duration{"listener": {time.Minute, time.Hour}, "dialer": {time.Hour, time.Minute}} {
		t.Run(name, func(t *testing.T) {
			runWithCertificateFiles(t, validities[0], validities[1], func(t *testing.T, f *fixture, _, _ *certificateFiles) {
				f.server.HandleStream(StreamExport, AllRoles(), func(stream *Stream) { _, _ = stream.ReadFrame() })
				stream, err := f.client.DialStream(t.Context(), f.address, StreamExport)
				require.NoError(t, err)
				defer stream.Close()
				require.NoError(t, f.callEcho())

				time.Sleep(time.Minute + 2*tlsReloadInterval)
				requireRefusal(t, f.callEcho(), ErrCertificate, "expired")
				_ = stream.SetReadDeadline(time.Now().Add(time.Second))
				_, err = stream.ReadFrame()
				require.Contains(t, []error{io.EOF, errTrustEnded}, err)
			})
		})
	}
}

func TestRemovedAuthorityLosesAccess(t *testing.T) {
	runWithCertificateFiles(t, time.Hour, time.Hour, func(t *testing.T, f *fixture, server, client *certificateFiles) {
		require.NoError(t, f.callEcho())
		replacement := newAuthority(t)
		client.issue(t, time.Hour, f.authority, replacement)
		server.issue(t, time.Hour, replacement)
		time.Sleep(2 * tlsReloadInterval)
		requireRefusal(t, f.callEcho(), ErrCertificate, "rejected by the peer")
	})
}

// A call in progress when the old certificate ends gets a retryable error, and the retry succeeds.
func TestRenewalAndRotationCauseNoConfigurationError(t *testing.T) {
	runWithCertificateFiles(t, time.Minute, time.Minute, func(t *testing.T, f *fixture, server, client *certificateFiles) {
		f.server.Handle(methodTest, AllRoles(), func(*ServerConn, uint64, []byte) {})
		old, replacement := f.authority, newAuthority(t)
		for step, authorities := range [][]*certificate.Authority{{old}, {old, replacement}, {replacement, old}, {replacement}} {
			require.NoError(t, f.callEcho())
			pending := f.pool.Start(f.address, methodTest, nil, nil)
			for _, files := range []*certificateFiles{client, server} {
				files.issue(t, time.Hour, authorities[0], authorities[1:]...)
				time.Sleep(2 * tlsReloadInterval)
				require.NoError(t, f.callEcho(), "step %d, role %s", step, files.role)
			}
			err := pending.Wait(t.Context(), 2*time.Minute)
			if len(authorities) == 1 {
				require.ErrorIs(t, err, ErrConnectionLost, "step %d", step)
				require.False(t, IsConfigurationError(err), "step %d: %v", step, err)
			} else {
				require.ErrorIs(t, err, ErrTimeout, "step %d leaves every certificate valid", step)
				pending.Cancel()
			}
		}
		require.NoError(t, f.callEcho())
	})
}

func TestConcurrentDialsAllUseTheRenewedCertificate(t *testing.T) {
	runWithCertificateFiles(t, time.Hour, time.Minute, func(t *testing.T, f *fixture, _, client *certificateFiles) {
		client.issue(t, time.Hour, f.authority)
		time.Sleep(2 * time.Minute)
		var dials sync.WaitGroup
		for range 16 {
			dials.Go(func() { assert.True(t, client.config.GetExpiry(f.client.logger).After(time.Now())) })
		}
		dials.Wait()
	})
}

// rangefs mount --background changes its working directory.
func TestRelativeCertificateDirectoryIsReloadedAfterChdir(t *testing.T) {
	t.Chdir(t.TempDir())
	files, authority := certificateFiles{directory: "tls", role: RoleAdmin}, newAuthority(t)
	files.issue(t, time.Minute, authority)
	config, err := LoadTLSConfig(files.directory)
	require.NoError(t, err)
	files.issue(t, time.Hour, authority)
	t.Chdir("/")
	require.Greater(t, time.Until(config.GetExpiry(slog.New(slog.DiscardHandler))), time.Minute)
}

func TestCertificateIsVerifiedAgainOnlyWhenTheResultCanChange(t *testing.T) {
	const validity = maxTrustSweepInterval / 2
	runWithCertificateFiles(t, time.Hour, time.Hour, func(t *testing.T, f *fixture, _, _ *certificateFiles) {
		require.NoError(t, f.callEcho())
		time.Sleep(2 * tlsReloadInterval)
		bundle, err := f.authority.Issue(certificate.Identity{Role: RoleAdmin}, validity)
		require.NoError(t, err)
		config, err := NewTLSConfig(bundle)
		require.NoError(t, err)
		pool := NewTransport(TransportConfig{Network: f.client.network, TLS: config}).NewPool(PoolConfig{})
		defer pool.Close()
		require.NoError(t, callEcho(pool, f.address, nil))
		time.Sleep(2 * tlsReloadInterval)

		getFirstVerified := func() *trustedConnection {
			synctest.Wait()
			monitor := &f.server.transport.trust
			monitor.mutex.Lock()
			defer monitor.mutex.Unlock()
			return &monitor.verified[0]
		}
		first := getFirstVerified()
		time.Sleep(validity - 3*tlsReloadInterval)
		require.Same(t, first, getFirstVerified(), "a verification of all replaces the slice")
		require.Equal(t, 2, f.server.ConnectionCount())
		time.Sleep(3 * tlsReloadInterval)
		require.Equal(t, 1, f.server.ConnectionCount())
	})
}
