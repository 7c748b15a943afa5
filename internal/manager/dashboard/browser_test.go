package dashboard

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const browserTimeout = time.Minute

// startBrowser returns a tab of headless Chromium that can reach only loopback addresses.
func startBrowser(t *testing.T) context.Context {
	executable, err := exec.LookPath("chromium")
	if err != nil {
		require.Empty(t, os.Getenv("CI"), "CI must run the browser tests: %v", err)
		t.Skip("the browser test needs chromium on PATH")
	}
	ctx, cancel := context.WithTimeout(context.Background(), browserTimeout)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(executable),
		chromedp.DisableGPU, chromedp.WindowSize(1400, 1000), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return ctx
}

func openPage(tab context.Context, t *testing.T, url string) (evaluateScript func(string) string, waitForText func(selector, expected string)) {
	evaluateScript = func(expression string) string {
		t.Helper()
		result, err := chromedp.Run(tab, chromedp.Evaluate[string]("String("+expression+")"))
		assert.NoError(t, err, expression)
		return result
	}
	waitForText = func(selector, expected string) {
		t.Helper()
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			require.Contains(collector, evaluateScript("document.querySelector('"+selector+"')?.textContent"), expected)
		}, browserTimeout/4, 50*time.Millisecond)
	}
	require.NoError(t, chromedp.Do(tab, chromedp.Navigate(url)))
	return evaluateScript, waitForText
}

func waitUntilTrue(t *testing.T, evaluateScript func(string) string, expression string) {
	t.Helper()
	require.Eventually(t, func() bool { return evaluateScript(expression) == "true" }, browserTimeout/2, 50*time.Millisecond, expression)
}

func TestPageInBrowser(t *testing.T) {
	tab := startBrowser(t)
	dashboard, cluster := startDashboard(t)
	server := httptest.NewServer(dashboard)
	defer server.Close()
	evaluateScript, waitForText := openPage(tab, t, server.URL)

	waitForText("#health", "unavailable")
	waitForText("#totals", "60,000")
	waitForText("#totals", "may omit the unavailable partitions")
	waitForText("#file-systems", "inodes or more")
	waitForText("#rate-legend", "K")
	for _, selector := range []string{"#problems", "#identity", "#servers", "#file-systems"} {
		waitForText(selector, markupName)
	}
	require.Equal(t, "true", evaluateScript("document.querySelectorAll('*').length < 500 && document.body.scrollHeight < 2000"),
		"element count, height and width: %s", evaluateScript("[document.querySelectorAll('*').length, document.body.scrollHeight, innerWidth]"))
	require.Equal(t, "true", evaluateScript(`(() => {
		const canvas = document.querySelector('.file-system canvas');
		const pixels = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height).data;
		return pixels.some((red, index) => index % 4 === 0 && red > 200 && pixels[index + 1] < 100);
	})()`), "one unavailable partition among 50,000 is drawn in red")

	evaluateScript("document.querySelector('.file-system canvas').click()")
	waitForText(".details", "[1152921504606846977, ∞)")
	waitForText(".details", markupName)
	require.Equal(t, "1", evaluateScript("document.images.length"), "only the logo is an image")
	require.Equal(t, "true", evaluateScript("performance.getEntriesByType('resource').every((entry) => entry.name.startsWith(location.origin))"))

	require.NoError(t, chromedp.Do(tab, chromedp.SendKeys("#server-filter", "meta399"), chromedp.SendKeys("#file-system-filter", "show0")))
	waitForText("#servers", "meta399")
	waitForText("#file-systems", "show0")
	require.Equal(t, "2,1", evaluateScript("['#servers tr', '.file-system'].map((selector) => document.querySelectorAll(selector).length)"))

	cluster.areManagersDown.Store(true)
	waitForText(".is-outdated", "as of the managers' last answer")

	server.Close()
	waitForText("#health", "disconnected")
}

func TestHiddenPageNoticesHangingManager(t *testing.T) {
	tab := startBrowser(t)
	var isHanging atomic.Bool
	routes := http.NewServeMux()
	routes.Handle("/", New(nil, nil))
	routes.HandleFunc("/api/state", func(response http.ResponseWriter, _ *http.Request) {
		if isHanging.Load() {
			<-t.Context().Done()
			return
		}
		_, _ = io.WriteString(response, `{"health": "healthy", "problems": [], "status": {}, "servers": [], "file_systems": [], "history": []}`)
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	evaluateScript, waitForText := openPage(tab, t, server.URL)
	waitForText("title", "healthy")
	evaluateScript("Object.defineProperty(document, 'hidden', {value: true})")
	isHanging.Store(true)
	waitForText("title", "stale")
}

func TestPageWithoutManagersClaimsNoEmptyCluster(t *testing.T) {
	tab := startBrowser(t)
	cluster := new(largeCluster)
	cluster.areManagersDown.Store(true)
	server := httptest.NewServer(runDashboard(t, cluster))
	defer server.Close()
	_, waitForText := openPage(tab, t, server.URL)
	waitForText("#file-system-note", "unknown until the managers answer")
	waitForText("#totals", "Inodes–")
}
