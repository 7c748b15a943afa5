package top

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// maxComparedDirectories bounds the subdirectories whose usage one report reads.
	maxComparedDirectories = 2000
	readConcurrency        = 32
	// readTimeout bounds the time for which an unavailable partition delays a report.
	readTimeout = 5 * time.Second
)

// FileSystemReport describes one file system. The lists of load have at most MaxLimit rows, the busiest first.
type FileSystemReport struct {
	Report
	// Servers has every server that leads one of its partitions.
	Servers []Server `json:"servers"`
	// Usage starts with the requested directory, which is followed by its largest subdirectories.
	Usage []DirectoryUsage `json:"usage"`
	// IsUsagePartial means that the directory has more entries than were compared.
	IsUsagePartial bool              `json:"is_usage_partial"`
	Quotas         []DirectoryUsage  `json:"quotas"`
	Snapshots      []client.Snapshot `json:"snapshots"`
	// InodeCount is a lower bound while UnavailablePartitionCount is not zero. InodeQuota is that of the file system, or zero.
	InodeCount                uint64 `json:"inode_count"`
	InodeQuota                uint64 `json:"inode_quota"`
	UnavailablePartitionCount int    `json:"unavailable_partition_count"`
	// ClientRules has the limits and blocks of all hosts.
	ClientRules []*pb.ClientRule `json:"client_rules"`
	// Errors says why a list is empty, by its JSON name. The others are still valid.
	Errors map[string]string `json:"errors"`
}

// Server is the load of one file system on the partitions that a server leads.
type Server struct {
	Name              string  `json:"name"`
	RequestsPerSecond float64 `json:"requests_per_second"`
	LeaderCount       int     `json:"leader_count"`
}

// DirectoryUsage is what is below a directory. Path is empty if it could not be resolved.
type DirectoryUsage struct {
	Path       string `json:"path"`
	Bytes      uint64 `json:"bytes"`
	InodeCount uint64 `json:"inode_count"`
	MaxBytes   uint64 `json:"max_bytes"`
	MaxInodes  uint64 `json:"max_inodes"`
}

func newDirectoryUsage(path string, usage client.DirectoryUsage) DirectoryUsage {
	return DirectoryUsage{path, usage.Bytes, usage.InodeCount, usage.Quota.MaxBytes, usage.Quota.MaxInodes}
}

// CollectFileSystem reports on the file system called name, with the usage below directoryPath. The reads of its partitions end
// after readTimeout, and their failure leaves the lists of load. Those are collected last, so that they are current.
func (c *Collector) CollectFileSystem(ctx context.Context, name, directoryPath string) (*FileSystemReport, error) {
	fileSystem, err := openForMonitoring(ctx, c.connection, name)
	if err != nil {
		return nil, err
	}
	report := c.readPartitions(ctx, fileSystem, directoryPath)
	managers := c.connection.Admin()
	info, err := managers.GetFileSystem(ctx, name)
	if err != nil {
		return nil, err
	}
	report.InodeQuota = info.Settings.GetInodeQuota()
	rules, err := managers.GetClientRules(ctx)
	if err != nil {
		return nil, err
	}
	report.ClientRules = rules.GetRules().GetRules()
	list, err := managers.ListPartitions(ctx, name)
	if err != nil {
		return nil, err
	}
	servers, err := managers.ListServers(ctx)
	if err != nil {
		return nil, err
	}

	indexes := map[string]int{}
	for _, info := range list.Partitions {
		report.RequestsPerSecond += info.RequestsPerSecond
		report.InodeCount += info.Report.GetInodeCount()
		if info.LeaderName == "" {
			report.UnavailablePartitionCount++
		}
		report.Partitions = append(report.Partitions, Partition{name, info.Id, info.RequestsPerSecond, info.LeaderName, info.Report.GetInodeCount()})
		if _, isListed := indexes[info.LeaderName]; !isListed {
			indexes[info.LeaderName], report.Servers = len(report.Servers), append(report.Servers, Server{Name: info.LeaderName})
		}
		server := &report.Servers[indexes[info.LeaderName]]
		server.RequestsPerSecond, server.LeaderCount = server.RequestsPerSecond+info.RequestsPerSecond, server.LeaderCount+1
	}
	report.Partitions = selectBusiest(report.Partitions, MaxLimit, func(row Partition) float64 { return row.RequestsPerSecond })
	report.Servers = selectBusiest(report.Servers, len(report.Servers), func(row Server) float64 { return row.RequestsPerSecond })
	c.addActivity(ctx, &report.Report, servers.Servers, map[uint64]string{list.FileSystemId: name}, MaxLimit)
	return report, nil
}

// readPartitions returns a report with the usage, the quotas and the snapshots.
func (c *Collector) readPartitions(ctx context.Context, fileSystem *client.FileSystem, directoryPath string) *FileSystemReport {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	report := &FileSystemReport{Errors: map[string]string{}}
	var usageError, quotaError, snapshotError error
	var reads sync.WaitGroup
	reads.Go(func() { report.Usage, report.IsUsagePartial, usageError = readUsage(ctx, fileSystem, directoryPath) })
	reads.Go(func() { report.Snapshots, snapshotError = fileSystem.ListSnapshots(ctx) })
	reads.Go(func() { report.Quotas, quotaError = c.readQuotas(ctx, fileSystem) })
	reads.Wait()
	for list, err := range map[string]error{"usage": usageError, "quotas": quotaError, "snapshots": snapshotError} {
		if err != nil {
			report.Errors[list] = err.Error()
		}
	}
	return report
}

func readUsage(ctx context.Context, fileSystem *client.FileSystem, directoryPath string) (rows []DirectoryUsage, isPartial bool, err error) {
	total, err := fileSystem.GetUsage(ctx, directoryPath)
	if err != nil {
		return nil, false, err
	}
	var children []client.DirEntry
	scannedCount := 0
	for entry, err := range fileSystem.ListAt(ctx, total.Inode, "", client.ListOptions{NamesOnly: true}) {
		if err != nil {
			return nil, false, err
		}
		if isPartial = scannedCount == maxScannedEntries || len(children) == maxComparedDirectories; isPartial {
			break
		}
		if scannedCount++; entry.IsDir() {
			children = append(children, entry)
		}
	}
	rows = make([]DirectoryUsage, len(children))
	var reads errgroup.Group
	reads.SetLimit(readConcurrency)
	for index, child := range children {
		reads.Go(func() error {
			usage, err := fileSystem.GetUsageAt(ctx, child.Inode)
			if rows[index] = newDirectoryUsage(path.Join(directoryPath, child.Name()), usage); errors.Is(err, syscall.ESTALE) {
				return nil // It was removed meanwhile.
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, false, err
	}
	rows = selectBusiest(rows, len(rows), func(row DirectoryUsage) float64 { return float64(row.InodeCount) })
	rows = selectBusiest(rows, len(rows), func(row DirectoryUsage) float64 { return float64(row.Bytes) })
	return slices.Insert(rows, 0, newDirectoryUsage(directoryPath, total)), isPartial, nil
}

// readQuotas returns the fullest first.
func (c *Collector) readQuotas(ctx context.Context, fileSystem *client.FileSystem) (rows []DirectoryUsage, err error) {
	quotas, err := fileSystem.ListQuotas(ctx)
	if err != nil {
		return nil, err
	}
	directories := make([]Directory, len(quotas))
	for index, usage := range quotas {
		directories[index] = Directory{FileSystem: fileSystem.Name(), Inode: usage.Inode}
	}
	c.resolver.resolvePaths(ctx, directories)
	for index, usage := range quotas {
		rows = append(rows, newDirectoryUsage(directories[index].Path, usage))
	}
	getFraction := func(used, limit uint64) float64 {
		return float64(min(limit, 1)) * float64(used) / float64(max(limit, 1))
	}
	return selectBusiest(rows, len(rows), func(row DirectoryUsage) float64 {
		return max(getFraction(row.Bytes, row.MaxBytes), getFraction(row.InodeCount, row.MaxInodes))
	}), nil
}
