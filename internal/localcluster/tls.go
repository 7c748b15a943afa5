package localcluster

import (
	"errors"
	"path/filepath"
)

func (c *Cluster) getTLSDirectory(name string) string {
	return filepath.Join(c.config.Directory, "tls", name)
}

// AdminTLSDirectory returns the directory of an admin certificate, or "" if the cluster has no TLS.
func (c *Cluster) AdminTLSDirectory() string {
	if !c.layout.TLS {
		return ""
	}
	return c.getTLSDirectory("admin")
}

func (c *Cluster) issueCertificates() error {
	if !c.layout.TLS {
		return nil
	}
	return errors.New("TLS is not implemented")
}
