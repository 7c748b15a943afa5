package certificate

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// The files of a certificate directory, all in PEM format.
const (
	AuthorityCertificateFile = "ca.crt"
	AuthorityKeyFile         = "ca.key"
	NodeCertificateFile      = "node.crt"
	NodeKeyFile              = "node.key"
)

// Bundle is what one process needs for mutual TLS, as PEM text.
type Bundle struct {
	// Authorities may hold several certificates, so that an authority can be replaced gradually.
	Authorities string
	Certificate string
	Key         string
}

// ReadBundle reads ca.crt, node.crt and node.key from directory.
func ReadBundle(directory string) (bundle Bundle, err error) {
	if bundle.Authorities, err = readTextFile(directory, AuthorityCertificateFile); err != nil {
		return Bundle{}, err
	}
	if bundle.Certificate, err = readTextFile(directory, NodeCertificateFile); err != nil {
		return Bundle{}, err
	}
	if bundle.Key, err = readTextFile(directory, NodeKeyFile); err != nil {
		return Bundle{}, err
	}
	return bundle, nil
}

// Write creates directory if necessary and replaces the three files in it, each atomically.
func (b Bundle) Write(directory string) error {
	for _, file := range []struct {
		name, content string
		mode          os.FileMode
	}{
		{AuthorityCertificateFile, b.Authorities, 0o644},
		{NodeKeyFile, b.Key, 0o600},
		{NodeCertificateFile, b.Certificate, 0o644},
	} {
		if err := writeFile(directory, file.name, file.content, file.mode, os.Rename); err != nil {
			return err
		}
	}
	return nil
}

// Credentials is a parsed and verified Bundle.
type Credentials struct {
	Authorities *x509.CertPool
	KeyPair     tls.Certificate
	Identity    *Identity
	verified    chainCache
}

// Parse checks that the key matches the certificate, and that the certificate is valid now, comes from
// one of the authorities and names a role.
func (b Bundle) Parse() (*Credentials, error) {
	credentials := &Credentials{Authorities: x509.NewCertPool()}
	if !credentials.Authorities.AppendCertsFromPEM([]byte(b.Authorities)) {
		return nil, fmt.Errorf("%s contains no PEM certificate", AuthorityCertificateFile)
	}
	var err error
	if credentials.KeyPair, err = tls.X509KeyPair([]byte(b.Certificate), []byte(b.Key)); err != nil {
		return nil, fmt.Errorf("%s and %s: %w", NodeCertificateFile, NodeKeyFile, err)
	}
	chain := make([]*x509.Certificate, len(credentials.KeyPair.Certificate))
	for index, encoded := range credentials.KeyPair.Certificate {
		if chain[index], err = x509.ParseCertificate(encoded); err != nil {
			return nil, fmt.Errorf("%s: %w", NodeCertificateFile, err)
		}
	}
	if credentials.Identity, err = credentials.VerifyChain(chain); err != nil {
		return nil, fmt.Errorf("verify %s against %s: %w", NodeCertificateFile, AuthorityCertificateFile, err)
	}
	return credentials, nil
}

// VerifyDaemon checks that chain, leaf first, belongs to a server or a manager of a trusted authority.
func (c *Credentials) VerifyDaemon(chain []*x509.Certificate) error {
	identity, err := c.VerifyChain(chain)
	if err != nil {
		return err
	}
	if !identity.Role.IsDaemon() {
		return fmt.Errorf("certificate %q has role %s, expected server or manager", identity.Name, identity.Role)
	}
	return nil
}

// VerifyChain returns the identity in chain, leaf first, if it is valid now and comes from a trusted authority. It
// requires the client key usage, since every role dials. The role decides who may listen.
func (c *Credentials) VerifyChain(chain []*x509.Certificate) (*Identity, error) {
	if len(chain) == 0 {
		return nil, errors.New("no certificate was presented")
	}
	digest := computeDigest(chain)
	if c.verified.isValid(digest, time.Now()) {
		return ParseIdentity(chain[0])
	}
	options := x509.VerifyOptions{Roots: c.Authorities, Intermediates: x509.NewCertPool(),
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	verifiedChains, err := chain[0].Verify(options)
	if err != nil {
		return nil, err
	}
	c.verified.addChain(digest, verifiedChains[0])
	return ParseIdentity(chain[0])
}

func readTextFile(directory, name string) (string, error) {
	content, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		return "", fmt.Errorf("read certificate file: %w", err)
	}
	return strings.TrimPrefix(string(content), "\ufeff"), nil
}

// writeFile writes a temporary file and publishes it with os.Rename, or with os.Link if an existing
// file must not be replaced.
func writeFile(directory, name, content string, mode os.FileMode, publish func(oldPath, newPath string) error) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	temporary, err := os.CreateTemp(directory, "."+name+".*")
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())
	_, err = temporary.WriteString(content)
	if err := errors.Join(err, temporary.Chmod(mode), temporary.Sync(), temporary.Close()); err != nil {
		return err
	}
	return publish(temporary.Name(), filepath.Join(directory, name))
}
