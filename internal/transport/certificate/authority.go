package certificate

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"time"
)

const (
	// DefaultAuthorityValidity and DefaultValidity are the suggested lifetimes of an authority and of
	// the certificates that it issues.
	DefaultAuthorityValidity = 10 * 365 * 24 * time.Hour
	DefaultValidity          = 2 * 365 * 24 * time.Hour

	// clockSkewAllowance backdates certificates for machines whose clocks are behind.
	clockSkewAllowance = 24 * time.Hour
)

// Authority issues the certificates of one cluster. Keys are ECDSA P-256.
type Authority struct {
	certificate    *x509.Certificate
	key            crypto.PrivateKey
	certificatePEM string
	keyPEM         string
}

// NewAuthority creates a self-signed authority that expires after validity.
func NewAuthority(validity time.Duration) (*Authority, error) {
	certificatePEM, keyPEM, err := createCertificate(&x509.Certificate{
		// A unique subject makes the error for another cluster's certificate "unknown authority".
		Subject:               pkix.Name{CommonName: "rangefs CA " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, validity, nil)
	if err != nil {
		return nil, err
	}
	return parseAuthority(certificatePEM, keyPEM)
}

// LoadAuthority reads ca.crt and ca.key from directory. The key belongs to the first certificate in
// ca.crt; any others are passed on to issued bundles.
func LoadAuthority(directory string) (*Authority, error) {
	certificatePEM, err := readTextFile(directory, AuthorityCertificateFile)
	if err != nil {
		return nil, err
	}
	keyPEM, err := readTextFile(directory, AuthorityKeyFile)
	if err != nil {
		return nil, err
	}
	authority, err := parseAuthority(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("certificate authority in %q: %w", directory, err)
	}
	return authority, nil
}

func parseAuthority(certificatePEM, keyPEM string) (*Authority, error) {
	keyPair, err := tls.X509KeyPair([]byte(certificatePEM), []byte(keyPEM))
	if err != nil {
		return nil, err
	}
	if !keyPair.Leaf.IsCA {
		return nil, fmt.Errorf("certificate %q is not an authority", keyPair.Leaf.Subject.CommonName)
	}
	return &Authority{certificate: keyPair.Leaf, key: keyPair.PrivateKey, certificatePEM: certificatePEM, keyPEM: keyPEM}, nil
}

// Write creates directory if necessary and stores ca.crt and ca.key in it. If either exists, the error
// matches fs.ErrExist and nothing is changed.
func (a *Authority) Write(directory string) error {
	for _, name := range []string{AuthorityKeyFile, AuthorityCertificateFile} {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("directory %q already has a certificate authority: %s: %w", directory, name, fs.ErrExist)
		}
	}
	if err := writeFile(directory, AuthorityKeyFile, a.keyPEM, 0o600, os.Link); err != nil {
		return err
	}
	return writeFile(directory, AuthorityCertificateFile, a.certificatePEM, 0o644, os.Link)
}

// Issue creates a key and a certificate for identity. The certificate expires after validity, or with
// the authority if that is sooner. An empty identity.Name defaults to the role.
func (a *Authority) Issue(identity Identity, validity time.Duration) (Bundle, error) {
	if err := identity.validate(); err != nil {
		return Bundle{}, err
	}
	if identity.Name == "" {
		identity.Name = identity.Role.String()
	}
	if time.Now().After(a.certificate.NotAfter) {
		return Bundle{}, errors.New("the certificate authority expired at " + a.certificate.NotAfter.Format(time.RFC3339))
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: identity.Name},
		URIs:                  []*url.URL{identity.encodeURI()},
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	for _, host := range identity.Hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if identity.Role.IsDaemon() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	certificatePEM, keyPEM, err := createCertificate(template, validity, a)
	if err != nil {
		return Bundle{}, err
	}
	return Bundle{Authorities: a.certificatePEM, Certificate: certificatePEM, Key: keyPEM}, nil
}

// createCertificate generates a key and signs template with issuer, or with that key if issuer is nil.
func createCertificate(template *x509.Certificate, validity time.Duration, issuer *Authority) (certificatePEM, keyPEM string, err error) {
	if validity <= 0 {
		return "", "", fmt.Errorf("validity %s is not positive", validity)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", "", err
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockSkewAllowance), now.Add(validity)
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	if template.NotAfter.After(issuer.certificate.NotAfter) {
		template.NotAfter = issuer.certificate.NotAfter
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return "", "", fmt.Errorf("create certificate %q: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return "", "", err
	}
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})),
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})), nil
}
