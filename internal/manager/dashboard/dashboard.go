// Package dashboard is the read-only web page of a cluster. Any manager serves it, as a client of the
// managers' leader and of the servers. Package monitor authenticates its requests.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"strconv"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/top"
)

const (
	// maxStateAge is how long all open pages share one poll of the cluster.
	maxStateAge = 1500 * time.Millisecond
	// idlePollInterval keeps a coarse history while no page is open.
	idlePollInterval = 15 * time.Second
	managerTimeout   = 3 * time.Second
	// fileSystemTimeout leaves time for the managers and the servers after the reads of an unavailable partition.
	fileSystemTimeout = 12 * time.Second
	// maxConcurrentReports bounds the requests of /api/filesystem in progress. A further one is refused.
	maxConcurrentReports = 64
	// sliceLength is the count of partitions in one answer of /api/partitions.
	sliceLength = 8

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed assets
var assets embed.FS

// Cluster is the part of admin.Client that the dashboard reads.
type Cluster interface {
	GetStatus(context.Context) (*pb.ClusterStatus, error)
	ListServers(context.Context) (*pb.ServerList, error)
	GetOverview(context.Context, *pb.OverviewRequest) (*pb.ClusterOverview, error)
	GetPartitionSlice(context.Context, *pb.PartitionSliceRequest) (*pb.PartitionList, error)
	CollectActivity(context.Context, []*pb.ServerInfo, *pb.ActivityRequest) []*pb.ServerActivity
}

// FileSystemCollector is the part of top.Collector that the dashboard reads.
type FileSystemCollector interface {
	CollectFileSystem(ctx context.Context, name, directoryPath string) (*top.FileSystemReport, error)
}

// Dashboard is an http.Handler, which answers while Run runs.
type Dashboard struct {
	cluster   Cluster
	collector FileSystemCollector
	// reports is a semaphore for the calls of collector.
	reports chan struct{}
	routes  *http.ServeMux
	// stateRequests carries a channel, with capacity for one value, for the encoded state.
	stateRequests chan chan []byte
	stopped       chan struct{}
}

// New returns a Dashboard.
func New(cluster Cluster, collector FileSystemCollector) *Dashboard {
	d := &Dashboard{cluster: cluster, routes: http.NewServeMux(), stateRequests: make(chan chan []byte), stopped: make(chan struct{})}
	d.collector, d.reports = collector, make(chan struct{}, maxConcurrentReports)
	files, _ := fs.Sub(assets, "assets") // The name is valid.
	d.routes.Handle("GET /", http.FileServerFS(files))
	d.routes.HandleFunc("GET /api/state", d.serveState)
	d.routes.HandleFunc("GET /api/partitions", d.servePartitions)
	d.routes.HandleFunc("GET /api/filesystem", d.serveFileSystem)
	return d
}

// Run polls the cluster until ctx ends: when a page asks, and otherwise every idlePollInterval.
func (d *Dashboard) Run(ctx context.Context) {
	defer close(d.stopped)
	poller := newPoller(d.cluster)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var encoded []byte
	var pollTime time.Time
	pollIfStale := func() {
		if time.Since(pollTime) >= maxStateAge {
			encoded, _ = json.Marshal(poller.poll(ctx)) // The document has only strings and finite numbers.
			pollTime = time.Now()
		}
		timer.Reset(idlePollInterval)
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			pollIfStale()
		case reply := <-d.stateRequests:
			pollIfStale()
			reply <- encoded
		}
	}
}

func (d *Dashboard) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	header := response.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	d.routes.ServeHTTP(response, request)
}

func (d *Dashboard) serveState(response http.ResponseWriter, request *http.Request) {
	reply := make(chan []byte, 1)
	select {
	case d.stateRequests <- reply:
		response.Header().Set("Content-Type", "application/json")
		_, _ = response.Write(<-reply) // The page asks again.
	case <-d.stopped:
		http.Error(response, "the manager is stopping", http.StatusServiceUnavailable)
	case <-request.Context().Done():
	}
}

func (d *Dashboard) servePartitions(response http.ResponseWriter, request *http.Request) {
	firstIndex, err := strconv.ParseUint(request.FormValue("first"), 10, 32)
	if err != nil {
		http.Error(response, "parameter first: "+err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), managerTimeout)
	defer cancel()
	list, err := d.cluster.GetPartitionSlice(ctx, &pb.PartitionSliceRequest{FileSystemName: request.FormValue("fs"), FirstIndex: uint32(firstIndex), Count: sliceLength})
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadGateway)
		return
	}
	documents := []partitionDocument{}
	for _, info := range list.Partitions {
		documents = append(documents, newPartitionDocument(info))
	}
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(documents) // The page asks again.
}

func (d *Dashboard) serveFileSystem(response http.ResponseWriter, request *http.Request) {
	select {
	case d.reports <- struct{}{}:
		defer func() { <-d.reports }()
	default:
		http.Error(response, fmt.Sprintf("this manager is already collecting %d reports of file systems", maxConcurrentReports), http.StatusServiceUnavailable)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), fileSystemTimeout)
	defer cancel()
	report, err := d.collector.CollectFileSystem(ctx, request.FormValue("fs"), request.FormValue("path"))
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadGateway)
		return
	}
	escapePaths(report)
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(report) // The page asks again.
}
