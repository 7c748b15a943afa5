// Package top finds the busiest file systems, partitions, directories and clients of a cluster.
package top

import (
	"cmp"
	"context"
	"slices"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/telemetry"
)

const (
	// MaxLimit bounds the rows of each list.
	MaxLimit = 100
	// heavyHitterLimit is far above MaxLimit, because the load of one client is spread over many servers.
	heavyHitterLimit = 512
)

// Report holds the lists, the busiest first. The rates of directories and clients are estimates from
// sampled requests.
type Report struct {
	RequestsPerSecond float64      `json:"requests_per_second"`
	FileSystems       []FileSystem `json:"file_systems"`
	Partitions        []Partition  `json:"partitions"`
	Directories       []Directory  `json:"directories"`
	Clients           []Client     `json:"clients"`
	// MissingServers are down or did not answer, so their directories and clients are not counted.
	MissingServers []string `json:"missing_servers"`
}

// FileSystem is one row of Report.FileSystems.
type FileSystem struct {
	Name              string  `json:"name"`
	RequestsPerSecond float64 `json:"requests_per_second"`
	InodeCount        uint64  `json:"inode_count"`
	PartitionCount    uint64  `json:"partition_count"`
}

// Partition is one row of Report.Partitions.
type Partition struct {
	FileSystem        string  `json:"file_system"`
	ID                uint64  `json:"id"`
	RequestsPerSecond float64 `json:"requests_per_second"`
	Leader            string  `json:"leader"`
	InodeCount        uint64  `json:"inode_count"`
}

// Directory is one row of Report.Directories. Path is empty if it could not be resolved.
type Directory struct {
	FileSystem        string  `json:"file_system"`
	Inode             uint64  `json:"inode"`
	RequestsPerSecond float64 `json:"requests_per_second"`
	Path              string  `json:"path"`
}

// Client is the requests of one user on one host to one file system.
type Client struct {
	FileSystem        string  `json:"file_system"`
	Host              string  `json:"host"`
	UID               uint32  `json:"uid"`
	RequestsPerSecond float64 `json:"requests_per_second"`
}

// Collector produces reports. It remembers the names of directories between them, and is safe for concurrent use.
type Collector struct {
	connection *client.Client
	resolver   *pathResolver
}

// NewCollector returns a Collector. connection needs the admin role.
func NewCollector(connection *client.Client) *Collector {
	return &Collector{connection: connection, resolver: newPathResolver(connection)}
}

// openForMonitoring returns a file system whose reads see every directory, and are not listed as a client's load.
func openForMonitoring(ctx context.Context, connection *client.Client, name string) (*client.FileSystem, error) {
	fileSystem, err := connection.OpenFileSystem(ctx, name)
	if err != nil {
		return nil, err
	}
	return fileSystem.WithCredentials(client.Credentials{GID: telemetry.MonitoringGID}), nil
}

// Collect returns at most limit rows of each list. It asks the managers' leader twice and each server once.
func (c *Collector) Collect(ctx context.Context, limit int) (*Report, error) {
	managers := c.connection.Admin()
	overview, err := managers.GetOverview(ctx, &pb.OverviewRequest{BusiestPartitionLimit: uint32(limit)})
	if err != nil {
		return nil, err
	}
	list, err := managers.ListServers(ctx)
	if err != nil {
		return nil, err
	}
	report := &Report{FileSystems: []FileSystem{}, Partitions: []Partition{}, MissingServers: []string{}}
	names := map[uint64]string{}
	for _, summary := range overview.FileSystems {
		info := summary.Info
		names[info.Id] = info.Name
		report.RequestsPerSecond += info.RequestsPerSecond
		report.FileSystems = append(report.FileSystems, FileSystem{info.Name, info.RequestsPerSecond, info.InodeCount, info.PartitionCount})
	}
	report.FileSystems = selectBusiest(report.FileSystems, limit, func(row FileSystem) float64 { return row.RequestsPerSecond })
	for _, load := range overview.BusiestPartitions {
		info := load.Partition
		report.Partitions = append(report.Partitions, Partition{load.FileSystemName, info.Id, info.RequestsPerSecond, info.LeaderName, info.Report.GetInodeCount()})
	}
	c.addActivity(ctx, report, list.Servers, names, limit)
	return report, nil
}

// addActivity sets the directories and the clients of report, for the file systems in names.
func (c *Collector) addActivity(ctx context.Context, report *Report, servers []*pb.ServerInfo, names map[uint64]string, limit int) {
	activities := c.connection.Admin().CollectActivity(ctx, servers, &pb.ActivityRequest{HeavyHitterLimit: heavyHitterLimit})
	for index, activity := range activities {
		if activity == nil {
			report.MissingServers = append(report.MissingServers, servers[index].Name)
		}
	}
	report.addHeavyHitters(activities, names, limit)
	c.resolver.resolvePaths(ctx, report.Directories)
}

// addHeavyHitters sums the rates over the servers. It skips the file systems that are not in names.
func (r *Report) addHeavyHitters(activities []*pb.ServerActivity, names map[uint64]string, limit int) {
	clientRates, directoryRates := map[Client]float64{}, map[Directory]float64{}
	for _, activity := range activities {
		for _, load := range activity.GetClients() {
			if name, exists := names[load.FileSystemId]; exists {
				clientRates[Client{FileSystem: name, Host: load.Host, UID: load.Uid}] += load.RequestsPerSecond
			}
		}
		for _, load := range activity.GetDirectories() {
			if name, exists := names[load.FileSystemId]; exists {
				directoryRates[Directory{FileSystem: name, Inode: load.Inode}] += load.RequestsPerSecond
			}
		}
	}
	r.Clients, r.Directories = []Client{}, []Directory{}
	for row, rate := range clientRates {
		row.RequestsPerSecond = rate
		r.Clients = append(r.Clients, row)
	}
	for row, rate := range directoryRates {
		row.RequestsPerSecond = rate
		r.Directories = append(r.Directories, row)
	}
	r.Clients = selectBusiest(r.Clients, limit, func(row Client) float64 { return row.RequestsPerSecond })
	r.Directories = selectBusiest(r.Directories, limit, func(row Directory) float64 { return row.RequestsPerSecond })
}

func selectBusiest[Row any](rows []Row, limit int, getRate func(Row) float64) []Row {
	slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Compare(getRate(b), getRate(a)) })
	return rows[:min(limit, len(rows))]
}
