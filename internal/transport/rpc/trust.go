package rpc

import (
	"crypto/x509"
	"errors"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
)

// errTrustEnded does not match ErrCertificate: the peer may have a renewed certificate, so callers must dial again.
var errTrustEnded = errors.New("the certificate that the peer presented in the handshake is no longer valid")

// maxTrustSweepInterval bounds how long a trustMonitor keeps a closed connection.
const maxTrustSweepInterval = 30 * time.Second

// trustMonitor holds the TLS connections of a Transport. Every tlsReloadInterval it verifies the certificates of the new ones,
// and those of all if the result may have changed. It has a timer only while there are connections.
type trustMonitor struct {
	mutex   sync.Mutex
	added   []trustedConnection
	isArmed bool

	// The remaining fields belong to the timer. Every element of verified is valid under credentials from notBefore to notAfter.
	verified            []trustedConnection
	credentials         *certificate.Credentials
	notBefore, notAfter time.Time
	// sweptCount is the length of verified after the last verification of all.
	sweptCount int
}

type trustedConnection struct {
	connection *connection
	chain      []*x509.Certificate
}

// monitorTrust makes c, whose handshake is complete, close once its peer's certificate expires or loses its authority.
func (t *Transport) monitorTrust(c *connection) {
	if c.session == nil {
		return
	}
	t.trust.mutex.Lock()
	defer t.trust.mutex.Unlock()
	t.trust.added = append(t.trust.added, trustedConnection{c, c.session.conn.ConnectionState().PeerCertificates})
	if !t.trust.isArmed {
		t.trust.isArmed = true
		time.AfterFunc(tlsReloadInterval, t.closeUntrustedConnections)
	}
}

func (t *Transport) closeUntrustedConnections() {
	m := &t.trust
	m.mutex.Lock()
	connections := m.added
	m.added = nil
	m.mutex.Unlock()

	credentials, now := t.tls.getState(t.logger).credentials, time.Now()
	isSweep := credentials != m.credentials || now.Before(m.notBefore) || now.After(m.notAfter) || len(m.verified) > 2*m.sweptCount
	if isSweep {
		connections, m.verified = append(m.verified, connections...), nil
		m.credentials, m.notBefore, m.notAfter = credentials, time.Time{}, now.Add(maxTrustSweepInterval)
	}
	validLeaves := map[string]bool{} // The clients of a farm share a certificate.
	var lastErr error
	closedCount := 0
	for _, trusted := range connections {
		if trusted.connection.isClosed.Load() {
			continue
		}
		if !validLeaves[string(trusted.chain[0].Raw)] {
			if err := m.verifyChain(trusted.chain); err != nil {
				_ = trusted.connection.close(errTrustEnded)
				lastErr, closedCount = err, closedCount+1
				continue
			}
			validLeaves[string(trusted.chain[0].Raw)] = true
		}
		m.verified = append(m.verified, trusted)
	}
	if isSweep {
		m.sweptCount = len(m.verified)
	}
	if closedCount > 0 {
		t.logger.Info("closed connections whose certificates are no longer valid", "closed_count", closedCount, "error", lastErr)
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isArmed = len(m.verified)+len(m.added) > 0; m.isArmed {
		time.AfterFunc(tlsReloadInterval, t.closeUntrustedConnections)
	}
}

// verifyChain also narrows the monitor's period to that of chain.
func (m *trustMonitor) verifyChain(chain []*x509.Certificate) error {
	if _, err := m.credentials.VerifyChain(chain); err != nil {
		return err
	}
	notBefore, notAfter := m.credentials.GetValidity(chain)
	if notBefore.After(m.notBefore) {
		m.notBefore = notBefore
	}
	if notAfter.Before(m.notAfter) {
		m.notAfter = notAfter
	}
	return nil
}
