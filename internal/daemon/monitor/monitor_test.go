package monitor

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// issueCertificates writes a server's certificate of a new authority to directory, and returns an administrator's.
func issueCertificates(t *testing.T, directory string) *tls.Certificate {
	authority, err := certificate.NewAuthority(time.Hour)
	require.NoError(t, err)
	bundle, err := authority.Issue(certificate.Identity{Role: rpc.RoleServer}, time.Hour)
	require.NoError(t, err)
	require.NoError(t, bundle.Write(directory))
	bundle, err = authority.Issue(certificate.Identity{Role: rpc.RoleAdmin}, time.Hour)
	require.NoError(t, err)
	credentials, err := bundle.Parse()
	require.NoError(t, err)
	return &credentials.KeyPair
}

func startMonitor(t *testing.T, config *rpc.TLSConfig) *Monitor {
	monitor, err := Start(Config{Address: "127.0.0.1:0", TLS: config, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(monitor.Close)
	return monitor
}

// getStatus returns 0 if the request fails.
func getStatus(client *http.Client, url string) int {
	response, err := client.Get(url)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func TestRemovedAuthorityLosesAccessOverHTTP(t *testing.T) {
	directory := t.TempDir()
	var presented atomic.Pointer[tls.Certificate]
	original := issueCertificates(t, directory)
	presented.Store(original)
	config, err := rpc.LoadTLSConfig(directory)
	require.NoError(t, err)
	url := startMonitor(t, config).URL() + "/debug/pprof/"
	newClient := func(getCertificate func() *tls.Certificate) *http.Client {
		return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return getCertificate(), nil }}}}
	}
	withdrawn, renewed := newClient(func() *tls.Certificate { return original }), newClient(presented.Load)
	require.Equal(t, http.StatusOK, getStatus(withdrawn, url))
	require.Equal(t, http.StatusOK, getStatus(renewed, url))

	presented.Store(issueCertificates(t, directory))
	require.Eventually(t, func() bool { return getStatus(withdrawn, url) != http.StatusOK }, 30*time.Second, 20*time.Millisecond)
	require.Equal(t, http.StatusOK, getStatus(renewed, url))
}

// sendIncompleteRequest announces a body and never sends it.
func sendIncompleteRequest(t *testing.T, monitor *Monitor) net.Conn {
	conn, err := net.Dial("tcp", monitor.address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n")
	require.NoError(t, err)
	return conn
}

func requireClosedByPeer(t *testing.T, conn net.Conn) {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(idleTimeout/3)))
	_, err := io.ReadAll(conn)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestIncompleteRequestBodyTimesOut(t *testing.T) {
	requireClosedByPeer(t, sendIncompleteRequest(t, startMonitor(t, nil)))
}

func TestConnectionLimitClosesTheOldest(t *testing.T) {
	monitor := startMonitor(t, nil)
	var conns []net.Conn
	for range 2 * maxConnectionCount {
		conn := sendIncompleteRequest(t, monitor)
		_, err := conn.Write([]byte("x"))
		require.NoError(t, err)
		_, err = conn.Read(make([]byte, 1))
		require.NoError(t, err, "a new connection is served at the limit")
		conns = append(conns, conn)
	}
	requireClosedByPeer(t, conns[0])
}
