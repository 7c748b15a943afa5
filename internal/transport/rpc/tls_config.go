package rpc

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
)

// tlsReloadInterval is the least time between two checks of the certificate files.
const tlsReloadInterval = time.Second

// TLSConfig is the certificate of a process and the authorities that it trusts. Transports may share one.
type TLSConfig struct {
	directory string // empty if the credentials are fixed
	current   atomic.Pointer[tlsState]

	// mutex makes a handshake wait for a reload in progress, since the previous certificate may have expired.
	mutex         sync.Mutex
	lastCheckTime time.Time
	lastFailure   string
}

// GetDirectory returns the argument of LoadTLSConfig. It is empty for plaintext, which is a nil TLSConfig.
func (c *TLSConfig) GetDirectory() string {
	if c == nil {
		return ""
	}
	return c.directory
}

// tlsState is one immutable version of the credentials.
type tlsState struct {
	bundle      certificate.Bundle
	credentials *certificate.Credentials
	client      *tls.Config
	server      *tls.Config
}

// LoadTLSConfig reads ca.crt, node.crt and node.key from directory. When the files change, new
// connections use the new contents; while they are invalid, the previous contents stay in use.
func LoadTLSConfig(directory string) (*TLSConfig, error) {
	bundle, err := certificate.ReadBundle(directory)
	if err != nil {
		return nil, err
	}
	config, err := NewTLSConfig(bundle)
	if err != nil {
		return nil, fmt.Errorf("certificate directory %q: %w", directory, err)
	}
	if config.directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	return config, nil
}

// NewTLSConfig returns a configuration with fixed credentials.
func NewTLSConfig(bundle certificate.Bundle) (*TLSConfig, error) {
	state, err := newTLSState(bundle)
	if err != nil {
		return nil, err
	}
	config := &TLSConfig{}
	config.current.Store(state)
	return config, nil
}

// Role returns the role in the local certificate.
func (c *TLSConfig) Role() Role { return c.current.Load().credentials.Identity.Role }

// GetExpiry returns when the current certificate expires.
func (c *TLSConfig) GetExpiry(logger *slog.Logger) time.Time {
	return c.getState(logger).credentials.KeyPair.Leaf.NotAfter
}

// GetHTTPConfig returns the current configuration for a listener that verifies a client's certificate
// if there is one, and leaves the decision to its handlers.
func (c *TLSConfig) GetHTTPConfig(logger *slog.Logger) *tls.Config {
	config := c.getState(logger).server.Clone()
	config.ClientAuth, config.VerifyConnection, config.GetConfigForClient = tls.VerifyClientCertIfGiven, nil, nil
	return config
}

// VerifyChain returns the identity in chain, leaf first, if it is valid now and comes from a current authority.
func (c *TLSConfig) VerifyChain(chain []*x509.Certificate, logger *slog.Logger) (*certificate.Identity, error) {
	return c.getState(logger).credentials.VerifyChain(chain)
}

func newTLSState(bundle certificate.Bundle) (*tlsState, error) {
	credentials, err := bundle.Parse()
	if err != nil {
		return nil, err
	}
	server := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{credentials.KeyPair},
		ClientCAs:                   credentials.Authorities,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		GetConfigForClient:          admitClientHello,
		// VerifyConnection verifies the chain, because it caches the result and crypto/tls does not.
		ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if _, err := credentials.VerifyChain(state.PeerCertificates); err != nil {
				return fmt.Errorf("%w: %w", ErrCertificate, err)
			}
			return nil
		},
	}
	protocol := clientProtocol
	if credentials.Identity.Role.IsDaemon() {
		protocol = daemonProtocol
	}
	client := &tls.Config{
		NextProtos:                  []string{protocol},
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
		// This hybrid is as resistant to quantum computers as the default, and P-256 has faster code than X25519.
		CurvePreferences: []tls.CurveID{tls.SecP256r1MLKEM768, tls.CurveP256},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			// The listener's alert would not name the cause.
			if expiry := credentials.KeyPair.Leaf.NotAfter; time.Now().After(expiry) {
				return nil, fmt.Errorf("%w: the certificate of this process expired at %s", ErrCertificate, expiry.Format(time.RFC3339))
			}
			return &credentials.KeyPair, nil
		},
		// A certificate names a role and no host, so VerifyConnection replaces the default verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := credentials.VerifyDaemon(state.PeerCertificates); err != nil {
				return fmt.Errorf("%w: %w", ErrCertificate, err)
			}
			return nil
		},
	}
	return &tlsState{bundle: bundle, credentials: credentials, client: client, server: server}, nil
}

// getState returns the current credentials, after a check of the files if one is due.
func (c *TLSConfig) getState(logger *slog.Logger) *tlsState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directory != "" && time.Since(c.lastCheckTime).Abs() >= tlsReloadInterval {
		c.lastCheckTime = time.Now()
		if err := c.reloadFiles(logger); err == nil {
			c.lastFailure = ""
		} else if err.Error() != c.lastFailure {
			c.lastFailure = err.Error()
			logger.Warn("certificate files are invalid; the previous certificate stays in use", "directory", c.directory, "error", err)
		}
	}
	return c.current.Load()
}

func (c *TLSConfig) reloadFiles(logger *slog.Logger) error {
	bundle, err := certificate.ReadBundle(c.directory)
	if err != nil || bundle == c.current.Load().bundle {
		return err
	}
	state, err := newTLSState(bundle)
	if err != nil {
		return err
	}
	if role := state.credentials.Identity.Role; role != c.Role() {
		return fmt.Errorf("the new certificate has role %s, expected %s", role, c.Role())
	}
	c.current.Store(state)
	logger.Info("reloaded certificate files", "directory", c.directory, "expires", state.credentials.KeyPair.Leaf.NotAfter)
	return nil
}
