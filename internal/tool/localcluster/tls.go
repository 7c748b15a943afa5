package localcluster

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
)

func (c *Cluster) getTLSDirectory(name string) string {
	return filepath.Join(c.config.Directory, "tls", name)
}

// AuthorityDirectory returns the directory of the certificate authority of a cluster with TLS.
func (c *Cluster) AuthorityDirectory() string { return c.getTLSDirectory("ca") }

// AdminTLSDirectory returns the directory of an admin certificate, or "" if the cluster has no TLS.
func (c *Cluster) AdminTLSDirectory() string {
	if !c.layout.TLS {
		return ""
	}
	return c.getTLSDirectory(certificate.RoleAdmin.String())
}

// issueCertificates creates the authority on the first start, and one certificate per role on each.
func (c *Cluster) issueCertificates() error {
	if !c.layout.TLS {
		return nil
	}
	authority, err := certificate.LoadAuthority(c.AuthorityDirectory())
	if errors.Is(err, os.ErrNotExist) {
		if authority, err = certificate.NewAuthority(certificate.DefaultAuthorityValidity); err == nil {
			err = authority.Write(c.AuthorityDirectory())
		}
	}
	if err != nil {
		return err
	}
	for _, role := range []certificate.Role{certificate.RoleManager, certificate.RoleServer, certificate.RoleAdmin} {
		identity := certificate.Identity{Role: role}
		if role.IsDaemon() {
			identity.Hosts = []string{"localhost", "127.0.0.1"}
		}
		bundle, err := authority.Issue(identity, certificate.DefaultValidity)
		if err != nil {
			return err
		}
		if err := bundle.Write(c.getTLSDirectory(role.String())); err != nil {
			return err
		}
	}
	return nil
}
