package dashboard

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/browser"
	"github.com/mulberry-render-works/rangefs/internal/tool/top"
)

// pausedCluster behaves as if the process were paused for 12 s during one call, whose timeout then expires.
type pausedCluster struct {
	largeCluster
	pausesInStatus, pausesInActivity atomic.Bool
}

func (c *pausedCluster) GetStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	if c.pausesInStatus.Swap(false) {
		time.Sleep(12 * time.Second)
		return nil, ctx.Err()
	}
	return c.largeCluster.GetStatus(ctx)
}

func (c *pausedCluster) CollectActivity(ctx context.Context, servers []*pb.ServerInfo, request *pb.ActivityRequest) []*pb.ServerActivity {
	if c.pausesInActivity.Swap(false) {
		time.Sleep(12 * time.Second)
		return make([]*pb.ServerActivity, len(servers))
	}
	return c.largeCluster.CollectActivity(ctx, servers, request)
}

func TestPollThatSpansAPauseIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := new(pausedCluster)
		dashboard := runDashboard(t, cluster)
		for _, pauses := range []*atomic.Bool{&cluster.pausesInStatus, &cluster.pausesInActivity} {
			time.Sleep(2 * time.Second)
			pauses.Store(true)
			state := getState(t, dashboard)
			require.False(t, state.AreManagersDown)
			require.InEpsilon(t, (serverCount-1)*readsPerSecond, state.History[len(state.History)-1].ReadRate, 0.001)
		}
	})
}

// collectorFunc implements FileSystemCollector.
type collectorFunc func(ctx context.Context, name, directoryPath string) (*top.FileSystemReport, error)

func (f collectorFunc) CollectFileSystem(ctx context.Context, name, directoryPath string) (*top.FileSystemReport, error) {
	return f(ctx, name, directoryPath)
}

func TestUnavailableFileSystemsDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dashboard := New(nil, collectorFunc(func(ctx context.Context, name, _ string) (*top.FileSystemReport, error) {
			if name == "unavailable" {
				<-ctx.Done()
			}
			return new(top.FileSystemReport), nil
		}))
		startTime := time.Now()
		for range maxConcurrentReports {
			require.Equal(t, http.StatusOK, getResponse(dashboard, "/api/filesystem?fs=healthy").Code)
			go getResponse(dashboard, "/api/filesystem?fs=unavailable")
			synctest.Wait()
		}
		require.Equal(t, http.StatusServiceUnavailable, getResponse(dashboard, "/api/filesystem?fs=healthy").Code)
		require.Zero(t, time.Since(startTime))
		time.Sleep(fileSystemTimeout)
	})
}

// serveAnswers serves the assets, and answers each request for path with the next value of the returned channel.
func serveAnswers(t *testing.T, path string) (url string, answers chan<- string) {
	queue, routes := make(chan string, 1), http.NewServeMux()
	routes.Handle("/", New(nil, nil))
	routes.HandleFunc(path, func(response http.ResponseWriter, request *http.Request) {
		select {
		case answer := <-queue:
			_, _ = io.WriteString(response, answer)
		case <-request.Context().Done():
		case <-t.Context().Done():
		}
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return server.URL, queue
}

// recordProblems makes window.problemTexts collect each text of the list of problems, so that a test misses none.
const recordProblems = `window.problemTexts = [], new MutationObserver(() => problemTexts.push(document.querySelector('#problems').textContent))
	.observe(document.querySelector('#problems'), {childList: true, subtree: true})`

func TestOverviewWithdrawsOldAdvice(t *testing.T) {
	t.Parallel()
	tab := browser.Start(t)
	url, answers := serveAnswers(t, "/api/state")
	evaluateScript, waitForText := browser.OpenPage(tab, t, url)
	evaluateScript(recordProblems)
	answers <- `{"health": "unavailable", "problems": [{"level": "unavailable", "summary": "", "action": "--accept-data-loss"}],
		"status": {}, "servers": [], "file_systems": [], "history": []}`
	waitForText("#totals", "Inodes")
	waitForText("#problems", "out of date")
	require.Contains(t, evaluateScript("problemTexts.slice(problemTexts.findIndex((text) => text.includes('--accept-data-loss')))[1]"), "has not answered yet")
}

func TestFileSystemPageMarksLoadingAndStaleState(t *testing.T) {
	t.Parallel()
	tab := browser.Start(t)
	url, answers := serveAnswers(t, "/api/filesystem")
	evaluateScript, waitForText := browser.OpenPage(tab, t, url+"/filesystem.html?name=show")
	waitForText("#problems", "Loading")
	answers <- `{"errors": {}, "servers": [{"name": "meta1"}]}`
	waitForText("#servers", "meta1")
	waitForText("body.is-stale #problems", "out of date: the manager has not answered yet")

	evaluateScript(recordProblems)
	answers <- `{"errors": {}, "servers": [{"name": "meta2"}]}`
	waitForText("#servers", "meta2")
	require.Equal(t, "true", evaluateScript("problemTexts.includes('')"), "an answer removes the mark")
	evaluateScript("location.hash = 'path=/other'")
	waitForText("body.is-stale #problems", "Loading")
	evaluateScript("Object.defineProperty(document, 'hidden', {value: true}), document.dispatchEvent(new Event('visibilitychange'))")
	waitForText("body.is-stale #problems", "hidden")
}
