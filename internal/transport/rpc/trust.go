package rpc

import (
	"crypto/x509"
	"errors"
	"slices"
	"sync"
	"time"
)

// errTrustEnded does not match ErrCertificate: the peer may have a renewed certificate, so callers must dial again.
var errTrustEnded = errors.New("the certificate that the peer presented in the handshake is no longer valid")

// trustMonitor holds the TLS connections of a Transport, whose certificates are verified again every
// tlsReloadInterval. It has a timer only while there are connections.
type trustMonitor struct {
	mutex       sync.Mutex
	connections []trustedConnection
	isArmed     bool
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
	t.trust.connections = append(t.trust.connections, trustedConnection{c, c.session.conn.ConnectionState().PeerCertificates})
	if !t.trust.isArmed {
		t.trust.isArmed = true
		time.AfterFunc(tlsReloadInterval, t.closeUntrustedConnections)
	}
}

func (t *Transport) closeUntrustedConnections() {
	t.trust.mutex.Lock()
	connections := slices.Clone(t.trust.connections)
	t.trust.mutex.Unlock()

	credentials := t.tls.getState(t.logger).credentials
	validLeaves := map[string]bool{} // The clients of a farm share a certificate.
	var lastErr error
	closedCount := 0
	for _, trusted := range connections {
		if trusted.connection.isClosed.Load() || validLeaves[string(trusted.chain[0].Raw)] {
			continue
		}
		if _, err := credentials.VerifyChain(trusted.chain); err != nil {
			_ = trusted.connection.close(errTrustEnded)
			lastErr, closedCount = err, closedCount+1
		} else {
			validLeaves[string(trusted.chain[0].Raw)] = true
		}
	}
	if closedCount > 0 {
		t.logger.Info("closed connections whose certificates are no longer valid", "closed_count", closedCount, "error", lastErr)
	}

	t.trust.mutex.Lock()
	defer t.trust.mutex.Unlock()
	t.trust.connections = slices.DeleteFunc(t.trust.connections, func(trusted trustedConnection) bool { return trusted.connection.isClosed.Load() })
	if t.trust.isArmed = len(t.trust.connections) > 0; t.trust.isArmed {
		time.AfterFunc(tlsReloadInterval, t.closeUntrustedConnections)
	}
}
