package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"software.sslmate.com/src/go-pkcs12"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// fetchURL returns the status code and the body. headers holds pairs of a name and a value.
func fetchURL(t *testing.T, config *tls.Config, url string, headers ...string) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

func TestMonitorFollowsTheCluster(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{ManagerCount: 3, ServerCount: 3, HTTP: true})
	fileSystem, err := c.Dial(client.Config{}).CreateFileSystem(t.Context(), "secret-show", client.FileSystemOptions{})
	require.NoError(t, err)
	_, err = fileSystem.Mkdir(t.Context(), "/a\x1b[2J", 0o755)
	require.NoError(t, err)
	for range 2000 {
		_, err := fileSystem.Stat(t.Context(), "/a\x1b[2J/absent")
		require.ErrorIs(t, err, os.ErrNotExist)
	}
	fetchAll := func(path string) (bodies string) {
		for _, node := range c.Nodes() {
			_, body := fetchURL(t, nil, c.GetHTTPURL(node)+path)
			bodies += body
		}
		return bodies
	}
	waitForBody := func(path, expected string) {
		harness.WaitUntil(t, path+" has "+expected, func() bool { return strings.Contains(fetchAll(path), expected) })
	}
	require.Contains(t, c.RequireSuccess("top"), `secret-show:/a\x1b[2J`)
	require.Contains(t, c.RequireSuccess("top", "--json"), `"host": "127.0.0.1"`)
	c.RequireFailure(2, "--limit", "top", "--limit", "0")
	waitForBody("/readyz", strings.Repeat("ready\n", 6))
	c.RequireSuccess("quota", "set", "secret-show:/", "--inodes", "1000")
	metrics := fetchAll("/metrics")
	require.Contains(t, metrics, `rangefs_requests_total{operation="lookup",status="errno"} `)
	require.Contains(t, metrics, `rangefs_requests_total{operation="mkdir",status="ok"} 1`)
	require.Equal(t, 1, strings.Count(metrics, "\nrangefs_cluster_servers 3\n"), "only the leader describes the cluster")
	require.NotContains(t, metrics, "secret-show")

	manual, err := os.ReadFile("../../docs/operations.md")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`# TYPE (rangefs_\w+)`).FindAllStringSubmatch(metrics, -1) {
		require.True(t, strings.Contains(string(manual), "`"+match[1]), "docs/operations.md does not list %s", match[1])
	}
	rules, err := os.ReadFile("../../packaging/alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`(rangefs|process)_\w+`).FindAllString(string(rules), -1) {
		require.True(t, strings.Contains(metrics, "\n"+name) || strings.Contains(name, "certificate"), "an alert uses %s, which no node exports", name)
	}

	url := c.GetHTTPURL(getNode(c, "manager-2"))
	for _, path := range []string{"/api/state", "/api/partitions?fs=secret-show&first=0", "/metrics", "/debug/pprof/"} {
		for _, header := range [][]string{{"Host", "other.example:80"}, {"Sec-Fetch-Site", "cross-site"}} {
			code, _ := fetchURL(t, nil, url+path, header...)
			require.Equal(t, http.StatusForbidden, code, "%s with %q", path, header)
		}
		code, body := fetchURL(t, nil, url+path, "Host", "LocalHost:1")
		require.Equal(t, http.StatusOK, code, body)
	}

	require.NoError(t, c.Kill("server-1"))
	waitForBody("/metrics", "\nrangefs_cluster_down_servers 1\n")
	waitForBody("/api/state", `"health":"degraded"`)
	waitForBody("/api/state", `"states":"d`)
	require.NoError(t, c.Kill("manager-1"))
	require.NoError(t, c.Kill("manager-3"))
	harness.WaitUntil(t, "the last manager is not ready", func() bool {
		code, _ := fetchURL(t, nil, url+"/readyz")
		return code == http.StatusServiceUnavailable
	})
	require.NotContains(t, fetchAll("/metrics"), "\nrangefs_manager_leader 1")
}

func TestMonitorRequiresCertificates(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{ManagerCount: 3, ServerCount: 3, TLS: true, Dashboard: true})
	bundle, err := certificate.ReadBundle(c.AdminTLSDirectory())
	require.NoError(t, err)
	anonymous := &tls.Config{RootCAs: x509.NewCertPool()}
	anonymous.RootCAs.AppendCertsFromPEM([]byte(bundle.Authorities))
	importCertificate := func(directory string) *tls.Config {
		path := filepath.Join(t.TempDir(), "browser.p12")
		password := harness.RunJSON[map[string]string](c.CLI, "cert", "export", directory, path)["password"]
		c.RequireFailure(1, "exists", "cert", "export", directory, path)
		encoded, err := os.ReadFile(path)
		require.NoError(t, err)
		key, leaf, err := pkcs12.Decode(encoded, password)
		require.NoError(t, err)
		config := anonymous.Clone()
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key}, nil
		}
		return config
	}
	clientDirectory, otherAuthority, otherDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	c.RequireSuccess("cert", "issue", "--ca", c.AuthorityDirectory(), "--role", "client", "--fs", "none", clientDirectory)
	c.RequireSuccess("cert", "init", otherAuthority)
	c.RequireSuccess("cert", "issue", "--ca", otherAuthority, "--role", "admin", otherDirectory)
	c.RequireFailure(1, "without ports", "cert", "issue", "--ca", otherAuthority, "--role", "server", "--hosts", "meta01:7401", t.TempDir())
	administrator, reader, foreigner := importCertificate(c.AdminTLSDirectory()), importCertificate(clientDirectory), importCertificate(otherDirectory)

	url := c.GetHTTPURL(getNode(c, "manager-3"))
	harness.WaitUntil(t, "the dashboard has the state", func() bool {
		_, body := fetchURL(t, administrator, url+"/api/state")
		return strings.Contains(body, "server-1")
	})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("mkdir", "-m", "700", "show:/private")
	c.RequireSuccess("quota", "set", "show:/private", "--inodes", "77")
	c.RequireSuccess("snapshot", "create", "show", "first")
	harness.WaitUntil(t, "the page of the file system has every list", func() bool {
		_, body := fetchURL(t, administrator, url+"/api/filesystem?fs=show&path=/")
		return strings.Count(body, `{"path":"/private","bytes":0,"inode_count":0,"max_bytes":0,"max_inodes":77}`) == 2 &&
			strings.Contains(body, `"Name":"first"`) && strings.Contains(body, `"name":"server-1"`)
	})
	for path, expected := range map[string][]int{
		"/healthz": {200, 200, 200, 0}, "/metrics": {200, 200, 403, 0}, "/": {200, 403, 403, 0},
		"/api/state": {200, 403, 403, 0}, "/api/filesystem?fs=show&path=/": {200, 403, 403, 0}, "/debug/pprof/heap": {200, 403, 403, 0},
	} {
		for index, config := range []*tls.Config{administrator, reader, anonymous, foreigner} {
			code, body := fetchURL(t, config, url+path)
			require.Equal(t, expected[index], code, "%s with certificate %d: %.200s", path, index, body)
		}
	}
	_, metrics := fetchURL(t, reader, url+"/metrics")
	require.Contains(t, metrics, "\nrangefs_certificate_expiry_timestamp_seconds ")
}
