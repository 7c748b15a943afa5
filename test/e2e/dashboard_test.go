package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/browser"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// startCertificateProxy returns the URL of an HTTPS proxy that presents the certificate in directory to target. Chromium reads
// client certificates only from an NSS database.
func startCertificateProxy(t *testing.T, target, directory string) string {
	bundle, err := certificate.ReadBundle(directory)
	require.NoError(t, err)
	pair, err := tls.X509KeyPair([]byte(bundle.Certificate), []byte(bundle.Key))
	require.NoError(t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{pair}}
	config.RootCAs.AppendCertsFromPEM([]byte(bundle.Authorities))
	targetURL, err := url.Parse(target)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(targetURL)
	proxy.Transport = &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
	server := httptest.NewTLSServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func TestDashboardInABrowserOverTLS(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Dashboard: true})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("mkdir", "-p", "show:/caf\xe9/child")
	c.RequireSuccess("fs", "set", "show", "--inode-quota", "3")
	managerURL := c.GetHTTPURL(getNode(c, "manager-1"))
	proxyURL := startCertificateProxy(t, managerURL, c.AdminTLSDirectory())
	tab := browser.Start(t, chromedp.IgnoreCertErrors)

	_, waitForText := browser.OpenPage(tab, t, managerURL)
	waitForText("body", "needs a client certificate")

	evaluateScript, waitForText := browser.OpenPage(tab, t, proxyURL)
	waitForText("#servers", "server-1")
	waitForText("#file-systems", "show")
	evaluateScript("document.querySelector('.file-system canvas').click()")
	waitForText(".details", "server-1")

	evaluateScript, waitForText = browser.OpenPage(tab, t, evaluateScript("document.querySelector('.file-system a').href"))
	waitForText("#quotas", "3 of 3")
	waitForText("#usage", "/caf\ufffd")
	evaluateScript("document.querySelectorAll('#usage a')[1].click()")
	waitForText("#usage", "/caf\ufffd/child")
}
