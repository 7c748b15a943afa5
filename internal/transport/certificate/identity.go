// Package certificate creates the certificate authority of a cluster, issues certificates that name
// a role, and reads that role back.
package certificate

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
)

// Role is the authority that a certificate grants.
type Role uint8

// The roles. Their values are part of the wire format.
const (
	RoleClient Role = iota
	RoleAdmin
	RoleServer
	RoleManager
)

// String returns the name that ParseRole accepts.
func (r Role) String() string {
	switch r {
	case RoleClient:
		return "client"
	case RoleAdmin:
		return "admin"
	case RoleServer:
		return "server"
	case RoleManager:
		return "manager"
	}
	return fmt.Sprintf("role(%d)", uint8(r))
}

// IsDaemon reports whether the role may accept connections.
func (r Role) IsDaemon() bool { return r == RoleServer || r == RoleManager }

// ParseRole returns the role called name, in any letter case.
func ParseRole(name string) (Role, error) {
	for role := RoleClient; role <= RoleManager; role++ {
		if strings.EqualFold(name, role.String()) {
			return role, nil
		}
	}
	return 0, fmt.Errorf("unknown role %q: expected manager, server, admin or client", name)
}

// AllFileSystems, as an element of Identity.FileSystems, grants access to every file system.
const AllFileSystems = "*"

// Identity is what a certificate states about its holder. Name is the subject's common name; the
// rest is one URI subject alternative name, such as rangefs://v1/client?fs=show1&fs=show2.
type Identity struct {
	Name string
	Role Role
	// FileSystems lists the file systems of a client. The other roles have access to all.
	FileSystems []string
	// Hosts lists the DNS names and IP addresses of a daemon. Only HTTPS clients check them, and ParseIdentity omits them.
	Hosts []string
}

const (
	uriScheme        = "rangefs"
	uriVersion       = "v1"
	uriFileSystemKey = "fs"
)

// CanAccessFileSystem reports whether the holder may use the file system called name.
func (i *Identity) CanAccessFileSystem(name string) bool {
	return i.Role != RoleClient || slices.Contains(i.FileSystems, name) || slices.Contains(i.FileSystems, AllFileSystems)
}

func (i *Identity) validate() error {
	switch {
	case i.Role > RoleManager:
		return fmt.Errorf("unknown %s", i.Role)
	case i.Role == RoleClient && len(i.FileSystems) == 0:
		return fmt.Errorf("a client certificate needs at least one file system, or %q for all", AllFileSystems)
	case i.Role != RoleClient && len(i.FileSystems) != 0:
		return fmt.Errorf("role %s has access to every file system and cannot be limited to a list", i.Role)
	case !i.Role.IsDaemon() && len(i.Hosts) != 0:
		return fmt.Errorf("role %s accepts no connections and cannot have hosts", i.Role)
	case slices.ContainsFunc(i.Hosts, func(host string) bool {
		return net.ParseIP(host) == nil && (host == "" || strings.ContainsAny(host, ":/ "))
	}):
		return fmt.Errorf("invalid hosts %q: expected DNS names or IP addresses, without ports", i.Hosts)
	case slices.Contains(i.FileSystems, ""):
		return errors.New("a file system name is empty")
	}
	return nil
}

func (i *Identity) encodeURI() *url.URL {
	return &url.URL{Scheme: uriScheme, Host: uriVersion, Path: "/" + i.Role.String(),
		RawQuery: url.Values{uriFileSystemKey: i.FileSystems}.Encode()}
}

// ParseIdentity returns the identity in leaf. It does not verify the signature.
func ParseIdentity(leaf *x509.Certificate) (*Identity, error) {
	name := leaf.Subject.CommonName
	uris := slices.DeleteFunc(slices.Clone(leaf.URIs), func(uri *url.URL) bool { return uri.Scheme != uriScheme })
	if len(uris) != 1 {
		return nil, fmt.Errorf("certificate %q has %d %s:// URIs: expected one that names its role", name, len(uris), uriScheme)
	}
	identity, err := decodeURI(uris[0])
	if err != nil {
		return nil, fmt.Errorf("certificate %q: %w", name, err)
	}
	identity.Name = name
	return identity, nil
}

func decodeURI(uri *url.URL) (*Identity, error) {
	if uri.Host != uriVersion {
		return nil, fmt.Errorf("unsupported identity version %q: expected %s", uri.Host, uriVersion)
	}
	role, err := ParseRole(strings.TrimPrefix(uri.Path, "/"))
	if err != nil {
		return nil, err
	}
	query, err := url.ParseQuery(uri.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("invalid file system list: %w", err)
	}
	identity := &Identity{Role: role, FileSystems: query[uriFileSystemKey]}
	if err := identity.validate(); err != nil {
		return nil, err
	}
	return identity, nil
}
