package dashboard

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/browser"
)

func TestPageInBrowser(t *testing.T) {
	tab := browser.Start(t)
	dashboard, cluster := startDashboard(t)
	server := httptest.NewServer(dashboard)
	defer server.Close()
	evaluateScript, waitForText := browser.OpenPage(tab, t, server.URL)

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
	tab := browser.Start(t)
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
	evaluateScript, waitForText := browser.OpenPage(tab, t, server.URL)
	waitForText("title", "healthy")
	evaluateScript("Object.defineProperty(document, 'hidden', {value: true})")
	isHanging.Store(true)
	waitForText("title", "stale")
}

func TestPageWithoutManagersClaimsNoEmptyCluster(t *testing.T) {
	tab := browser.Start(t)
	cluster := new(largeCluster)
	cluster.areManagersDown.Store(true)
	server := httptest.NewServer(runDashboard(t, cluster))
	defer server.Close()
	_, waitForText := browser.OpenPage(tab, t, server.URL)
	waitForText("#file-system-note", "unknown until the managers answer")
	waitForText("#totals", "Inodes–")
}
