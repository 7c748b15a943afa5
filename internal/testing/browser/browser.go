// Package browser drives headless Chromium for the tests of the dashboard.
package browser

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// browserTimeout bounds a whole test. It allows for a loaded machine.
const browserTimeout = 4 * time.Minute

// Start returns a tab of headless Chromium that can reach only loopback addresses.
func Start(t *testing.T, options ...chromedp.ExecAllocatorOption) context.Context {
	executable, err := exec.LookPath("chromium")
	if err != nil {
		require.Empty(t, os.Getenv("CI"), "CI must run the browser tests: %v", err)
		t.Skip("the browser test needs chromium on PATH")
	}
	ctx, cancel := context.WithTimeout(context.Background(), browserTimeout)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(append(options, chromedp.DefaultExecAllocatorOptions[:]...), chromedp.ExecPath(executable),
		chromedp.WSURLReadTimeout(browserTimeout/2), chromedp.DisableGPU, chromedp.WindowSize(1400, 1000), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return ctx
}

// OpenPage navigates to url. evaluateScript returns the value of an expression as a string.
func OpenPage(tab context.Context, t *testing.T, url string) (evaluateScript func(string) string, waitForText func(selector, expected string)) {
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

// WaitUntilTrue waits until expression is true in the page.
func WaitUntilTrue(t *testing.T, evaluateScript func(string) string, expression string) {
	t.Helper()
	require.Eventually(t, func() bool { return evaluateScript(expression) == "true" }, browserTimeout/2, 50*time.Millisecond, expression)
}
