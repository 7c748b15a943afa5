package dashboard

import (
	"context"
	"fmt"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/browser"
	"github.com/mulberry-render-works/rangefs/internal/tool/top"
)

// largeFileSystem has 400 servers, and 300 subdirectories in each directory.
type largeFileSystem struct{}

func (largeFileSystem) CollectFileSystem(_ context.Context, _, directoryPath string) (*top.FileSystemReport, error) {
	report := &top.FileSystemReport{
		Report:    top.Report{Clients: []top.Client{{Host: markupName}}},
		Usage:     []top.DirectoryUsage{{Path: directoryPath, Bytes: 3 << 40, MaxBytes: 4 << 40}, {Path: path.Join(directoryPath, markupName)}},
		Snapshots: []client.Snapshot{{Name: "before-relight"}},
		Errors:    map[string]string{"quotas": "partition 7 is unavailable"},
	}
	for index := range 299 {
		report.Usage = append(report.Usage, top.DirectoryUsage{Path: path.Join(directoryPath, fmt.Sprint("a_directory_with_a_rather_long_name_", index))})
	}
	for index := range serverCount {
		report.Servers = append(report.Servers, top.Server{Name: fmt.Sprint("meta", index)})
	}
	return report, nil
}

func TestFileSystemPageByKeyboardOnAPhone(t *testing.T) {
	tab := browser.Start(t)
	dashboard, _ := startDashboard(t)
	server := httptest.NewServer(dashboard)
	defer server.Close()
	require.NoError(t, chromedp.Do(tab, chromedp.EmulateViewport(375, 667)))
	evaluateScript, waitForText := browser.OpenPage(tab, t, server.URL)
	pressKey := func(key string) { require.NoError(t, chromedp.Do(tab, chromedp.KeyEvent(key))) }

	waitForText("#other-file-systems", "show0")
	require.Equal(t, "41", evaluateScript("document.querySelectorAll('a[href^=filesystem]').length"))
	evaluateScript("document.querySelector('.file-system canvas').focus()")
	pressKey(kb.Enter)
	waitForText(".details", "[1152921504606846977, ∞)")

	evaluateScript, waitForText = browser.OpenPage(tab, t, evaluateScript("document.querySelector('#other-file-systems a').href"))
	for selector, expected := range map[string]string{
		"#name": "show0", "#usage": "3 TiB of 4 TiB (75%)", "#quotas": "partition 7 is unavailable", "#clients": markupName, "#servers": "meta399", "#snapshots": "incomplete",
	} {
		waitForText(selector, expected)
	}
	evaluateScript("document.querySelectorAll('#usage a')[1].focus()")
	pressKey(kb.Enter)
	waitForText("#ancestors", markupName)
	waitForText("#usage", markupName+"/"+markupName)

	evaluateScript("(window.focused = document.querySelectorAll('#usage a')[300]).focus()")
	evaluateScript("window.firstRow = document.querySelector('#usage td').parentElement, firstRow.replaceChildren()")
	browser.WaitUntilTrue(t, evaluateScript, "firstRow.hasChildNodes()") // A poll has rendered the rows again.
	require.Equal(t, "true", evaluateScript("document.activeElement.href === focused.href && document.querySelector('#usage').scrollTop > 0"))
	require.Equal(t, "true,1", evaluateScript("[document.documentElement.scrollWidth <= innerWidth, document.images.length]"))
}
