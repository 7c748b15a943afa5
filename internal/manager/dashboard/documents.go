package dashboard

import (
	"net/url"
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/top"
)

// The documents are private to the page in assets. Times are Unix milliseconds, and latencies seconds.

type stateDocument struct {
	ClusterID   string               `json:"cluster_id"`
	Health      health.Level         `json:"health"`
	Problems    []health.Problem     `json:"problems"`
	Status      *pb.ClusterStatus    `json:"status"`
	Servers     []serverDocument     `json:"servers"`
	FileSystems []fileSystemDocument `json:"file_systems"`
	History     []historyPoint       `json:"history"`
	// AreManagersDown means that Status, FileSystems and the counts in Servers are those of an earlier poll, or empty.
	AreManagersDown bool `json:"managers_down"`
}

type serverDocument struct {
	Name         string  `json:"name"`
	Zone         string  `json:"zone"`
	State        string  `json:"state"`
	ReplicaCount uint64  `json:"replica_count"`
	LeaderCount  uint64  `json:"leader_count"`
	RequestRate  float64 `json:"request_rate"`
	FsyncP99     float64 `json:"fsync_p99"`
}

func getServerState(server *pb.ServerInfo) string {
	isActive := server.State == pb.ServerState_SERVER_STATE_ACTIVE
	switch {
	case !isActive && server.ReplicaCount == 0:
		return "drained"
	case server.IsStalled:
		return "stalled"
	case server.IsStarting:
		return "starting"
	case !server.IsLive:
		return "down"
	case server.SlowCause != pb.SlowCause_SLOW_CAUSE_NONE:
		return "slow"
	case !isActive:
		return "draining"
	}
	return "up"
}

type fileSystemDocument struct {
	Name        string  `json:"name"`
	InodeCount  uint64  `json:"inode_count"`
	RequestRate float64 `json:"request_rate"`
	// States and FillLevels are those of pb.FileSystemOverview.
	States     string `json:"states"`
	FillLevels string `json:"fill_levels"`
}

// escapePaths percent-encodes the names in the paths of report, since JSON cannot carry bytes that are not UTF-8.
func escapePaths(report *top.FileSystemReport) {
	escapePath := func(path string) string { return strings.ReplaceAll(url.QueryEscape(path), "%2F", "/") }
	for _, rows := range [][]top.DirectoryUsage{report.Usage, report.Quotas} {
		for index := range rows {
			rows[index].Path = escapePath(rows[index].Path)
		}
	}
	for index := range report.Directories {
		report.Directories[index].Path = escapePath(report.Directories[index].Path)
	}
}

// historyPoint describes the interval since the previous point. A latency is zero if it had no sample.
type historyPoint struct {
	Time         int64   `json:"time"`
	ReadRate     float64 `json:"read_rate"`
	MutationRate float64 `json:"mutation_rate"`
	RefusedRate  float64 `json:"refused_rate"`
	ReadP50      float64 `json:"read_p50"`
	ReadP99      float64 `json:"read_p99"`
	MutationP50  float64 `json:"mutation_p50"`
	MutationP99  float64 `json:"mutation_p99"`
	FsyncP99     float64 `json:"fsync_p99"`
}

// partitionDocument has inode numbers as strings, since they can exceed the 53 bits of a JavaScript number.
type partitionDocument struct {
	ID          uint64   `json:"id"`
	Start       uint64   `json:"start,string"`
	End         uint64   `json:"end,string"`
	InodeCount  uint64   `json:"inode_count"`
	RequestRate float64  `json:"request_rate"`
	Leader      string   `json:"leader"`
	Replicas    []string `json:"replicas"`
}

func newPartitionDocument(info *pb.PartitionInfo) partitionDocument {
	document := partitionDocument{ID: info.Id, Start: info.Start, End: info.End, InodeCount: info.Report.GetInodeCount(),
		RequestRate: info.RequestsPerSecond, Leader: info.LeaderName, Replicas: []string{}}
	for _, replica := range info.Replicas {
		name := replica.ServerName
		if !replica.IsLive {
			name += " (down)"
		}
		document.Replicas = append(document.Replicas, name)
	}
	return document
}
