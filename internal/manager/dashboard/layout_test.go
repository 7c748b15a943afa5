package dashboard

import (
	"context"
	"fmt"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/browser"
	"github.com/mulberry-render-works/rangefs/internal/tool/top"
)

var limitedHost = []*pb.ClientRule{{Host: "10.0.0.7", RequestsPerSecond: 50}}

// faultyCluster has a slow server, a limited client, and 24 unavailable file systems.
type faultyCluster struct {
	largeCluster
	sliceCount atomic.Uint64
}

func (*faultyCluster) GetStatus(context.Context) (*pb.ClusterStatus, error) {
	return &pb.ClusterStatus{UnavailablePartitionCount: 24, ClientRules: &pb.ClientRuleStatus{Rules: &pb.ClientRules{Rules: limitedHost}}}, nil
}

func (*faultyCluster) ListServers(context.Context) (*pb.ServerList, error) {
	return &pb.ServerList{Servers: []*pb.ServerInfo{{Name: "meta1", IsLive: true, SlowCause: pb.SlowCause_SLOW_CAUSE_DISK}}}, nil
}

func (*faultyCluster) GetOverview(context.Context, *pb.OverviewRequest) (*pb.ClusterOverview, error) {
	overview := new(pb.ClusterOverview)
	for index := range 24 {
		overview.FileSystems = append(overview.FileSystems, &pb.FileSystemOverview{States: []byte("ou"), FillLevels: []byte("11"),
			Info: &pb.FileSystemInfo{Name: fmt.Sprint("big-feature-film-", index), InodeCount: 123456, RequestsPerSecond: 12345}})
	}
	return overview, nil
}

func (c *faultyCluster) GetPartitionSlice(context.Context, *pb.PartitionSliceRequest) (*pb.PartitionList, error) {
	info := &pb.PartitionInfo{Id: 1077, Start: 1 << 40, End: 1 << 41, LeaderName: "metadata-server-1", RequestsPerSecond: 510,
		Report: &pb.PartitionReport{InodeCount: 1_000_000 + c.sliceCount.Add(1)}}
	for index := range 5 {
		info.Replicas = append(info.Replicas, &pb.ReplicaInfo{ServerName: fmt.Sprint("metadata-server-", index), IsLive: true})
	}
	return &pb.PartitionList{Partitions: []*pb.PartitionInfo{info}}, nil
}

func TestOverviewMarksFaultsAndKeepsItsTable(t *testing.T) {
	t.Parallel()
	tab := browser.Start(t)
	server := httptest.NewServer(runDashboard(t, new(faultyCluster)))
	defer server.Close()
	require.NoError(t, chromedp.Do(tab, chromedp.EmulateViewport(1366, 768)))
	evaluateScript, waitForText := browser.OpenPage(tab, t, server.URL)
	waitForText("#servers .slow", "slow")
	waitForText("#client-rules", "10.0.0.7 limited to 50 requests/s")
	require.Equal(t, "16", evaluateScript("document.querySelectorAll('#other-file-systems .unavailable a').length"))

	evaluateScript("document.querySelector('.file-system canvas').click()")
	waitForText(".details", "510")
	const listOverflows = "[...document.querySelectorAll('%s')].filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.textContent)"
	require.Empty(t, evaluateScript(fmt.Sprintf(listOverflows, ".details, .details td")))

	require.NoError(t, chromedp.Do(tab, chromedp.EmulateViewport(390, 800)))
	waitForPoll := func() {
		browser.WaitUntilTrue(t, evaluateScript, "document.querySelector('.details').textContent !== "+fmt.Sprintf("%q", evaluateScript("document.querySelector('.details').textContent")))
	}
	waitForPoll()
	require.Empty(t, evaluateScript(fmt.Sprintf(listOverflows, "html, #totals div, .summary, .summary strong")))
	evaluateScript(`window.table = document.querySelector('.details'), table.tabIndex = 0, table.focus(), table.scrollLeft = 30,
		getSelection().selectAllChildren(table.querySelector('td'))`)
	waitForPoll()
	waitForPoll()
	require.Equal(t, "30,true,1077", evaluateScript("[table.scrollLeft, document.activeElement === table, getSelection()]"))
}

func TestFileSystemPageMarksLimitsAndOpensAnyName(t *testing.T) {
	t.Parallel()
	const directory = "/caf\xe9 +%2F&#é"
	tab := browser.Start(t)
	server := httptest.NewServer(New(nil, collectorFunc(func(_ context.Context, _, directoryPath string) (*top.FileSystemReport, error) {
		report := &top.FileSystemReport{Report: top.Report{Clients: []top.Client{{Host: "10.0.0.7"}}}, ClientRules: limitedHost, Errors: map[string]string{},
			InodeCount: 5, InodeQuota: 5, Usage: []top.DirectoryUsage{{Path: "/empty", MaxInodes: 4}, {Path: directory, InodeCount: 5, MaxInodes: 4}}}
		if directoryPath == directory {
			report.Usage = []top.DirectoryUsage{{Path: directory + "/child"}}
		}
		return report, nil
	})))
	defer server.Close()
	evaluateScript, waitForText := browser.OpenPage(tab, t, server.URL+"/filesystem.html?name=show")
	waitForText("#quotas .unavailable", "5 of 5 (100%)")
	waitForText("#usage .key", "5 of 4 (125%)")
	waitForText("#clients .degraded", "10.0.0.7 (limited to 50 requests/s)")
	evaluateScript("document.querySelectorAll('#usage a')[1].click()")
	waitForText("#usage", "/caf\ufffd +%2F&#é/child")
	require.Equal(t, "true", evaluateScript("document.querySelector('#ancestors a:last-child').href === location.href"))
}
