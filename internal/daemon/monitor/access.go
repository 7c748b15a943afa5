package monitor

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// requireRole returns a handler that calls next only if checkAccess passes.
func (m *Monitor) requireRole(allowed []rpc.Role, next http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if err := m.checkAccess(request, allowed); err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		next(response, request)
	}
}

func (m *Monitor) checkAccess(request *http.Request, allowed []rpc.Role) error {
	// A browser presents its certificate for any page that asks. Another site may only link to the dashboard.
	if site := request.Header.Get("Sec-Fetch-Site"); (site == "cross-site" || site == "same-site") && request.URL.Path != "/" {
		return errors.New("requests from pages of another origin are refused")
	}
	if request.TLS == nil {
		return m.checkHost(request.Host)
	}
	if len(request.TLS.VerifiedChains) == 0 {
		return errors.New("this path needs a client certificate of the cluster; 'rangefs cert export' converts one for a browser")
	}
	identity, err := certificate.ParseIdentity(request.TLS.VerifiedChains[0][0])
	if err != nil {
		return err
	}
	if _, err := m.config.TLS.VerifyChain(request.TLS.PeerCertificates, m.config.Logger); err != nil {
		// The certificate was valid at the handshake. If the connection closes without a response, an HTTP client
		// repeats the request on a new one, with its renewed certificate.
		panic(http.ErrAbortHandler)
	}
	if !slices.Contains(allowed, identity.Role) {
		return fmt.Errorf("certificate %q has role %s, expected one of %v", identity.Name, identity.Role, allowed)
	}
	return nil
}

// checkHost prevents DNS rebinding: a page whose own name resolves to this listener sends that name.
func (m *Monitor) checkHost(hostHeader string) error {
	host := strings.TrimSuffix((&url.URL{Host: hostHeader}).Hostname(), ".")
	isHost := func(name string) bool { return strings.EqualFold(name, host) }
	if _, err := netip.ParseAddr(host); err == nil || isHost("localhost") || slices.ContainsFunc(m.config.HostNames, isHost) {
		return nil
	}
	return fmt.Errorf("host %.255q is not a name of this node: use its IP address, or the host in --http-listen, --listen or --advertise", host)
}
