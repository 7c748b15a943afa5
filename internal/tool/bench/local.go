package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
)

const (
	clusterDirectoryPrefix = "rangefs-bench-"
	clusterStartTimeout    = 5 * time.Minute
)

// LocalCluster describes the cluster of a run with RunLocal.
type LocalCluster struct {
	Directory      string `json:"data_dir"`
	FileSystemType string `json:"data_dir_file_system"`
	CPUCount       int    `json:"cpu_count"`
	// ServerCPUCount and ClientCPUCount are zero if the processes were not pinned.
	ServerCPUCount int      `json:"server_cpu_count,omitempty"`
	ClientCPUCount int      `json:"client_cpu_count,omitempty"`
	ServerFlags    []string `json:"server_flags,omitempty"`
	TLS            bool     `json:"tls"`
}

// RunLocal starts a cluster of child processes, runs the benchmark on it and removes it. The cluster's
// directory is a new one in clusterConfig.Directory, which defaults to a temporary directory on a disk.
// The default server count follows from the CPUs. The exit of a node counts as an error.
func RunLocal(ctx context.Context, config Config, clusterConfig localcluster.Config) (report *Report, err error) {
	if err := config.normalize(); err != nil {
		return nil, err
	}
	if config.ShardCount > 1 {
		return nil, newConfigError("a local cluster cannot serve %d shards", config.ShardCount)
	}
	parent, fileSystemType, err := findDiskDirectory(clusterConfig.Directory)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(parent, clusterDirectoryPrefix)
	if err != nil {
		return nil, err
	}
	if len(config.WorkerCommand) > 0 {
		// This worker removes the directory if this process is killed.
		cleaner, err := startWorker(config.WorkerCommand, nil, 1, workerAssignment{CleanupDirectory: directory})
		if err != nil {
			return nil, errors.Join(err, os.Remove(directory))
		}
		defer cleaner.Close()
	}
	defer func() { err = errors.Join(err, removeClusterDirectory(directory)) }()

	clusterConfig.Directory = directory
	if clusterConfig.ServerCount == 0 {
		clusterConfig.ServerCount = max(3, cmp.Or(2*len(clusterConfig.CPUs), runtime.GOMAXPROCS(0))/6)
	}
	if report, err = runOnLocalCluster(ctx, config, clusterConfig); err != nil {
		return nil, err
	}
	report.Local = &LocalCluster{
		Directory: directory, FileSystemType: fileSystemType, CPUCount: runtime.NumCPU(), ServerCPUCount: len(clusterConfig.CPUs),
		ClientCPUCount: len(config.ClientCPUs), ServerFlags: clusterConfig.ServerFlags, TLS: clusterConfig.TLS,
	}
	return report, nil
}

func runOnLocalCluster(ctx context.Context, config Config, clusterConfig localcluster.Config) (*Report, error) {
	var mutex sync.Mutex
	var exits []error
	clusterConfig.OnExit = func(_ localcluster.Node, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		exits = append(exits, err)
	}
	startContext, cancel := context.WithTimeout(ctx, clusterStartTimeout)
	defer cancel()
	started, err := localcluster.Start(startContext, clusterConfig)
	if err != nil {
		return nil, err
	}
	config.Client.Managers, config.Client.TLSDirectory = started.Managers(), started.AdminTLSDirectory()
	report, err := Run(ctx, config)
	// A clean stop lets the nodes write the profiles that their flags ask for.
	stopErr := started.Stop()

	mutex.Lock()
	defer mutex.Unlock()
	if stopErr != nil {
		exits = append(exits, stopErr)
	}
	if err != nil {
		return nil, errors.Join(append(exits, err)...)
	}
	for _, exit := range exits {
		report.ErrorExamples = append(report.ErrorExamples, exit.Error())
	}
	if len(exits) > 0 {
		report.ErrorCount += uint64(len(exits))
		report.addLimit("failed cluster processes", float64(len(exits)), 0, "")
	}
	return report, nil
}

// removeClusterDirectory retries, because nodes that are being killed may still create files.
func removeClusterDirectory(directory string) (err error) {
	if !strings.HasPrefix(filepath.Base(directory), clusterDirectoryPrefix) {
		return fmt.Errorf("directory %q was not created by bench: its name does not start with %q", directory, clusterDirectoryPrefix)
	}
	for range 20 {
		if err = localcluster.Remove(directory); err == nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

// findDiskDirectory returns requested, or else the first usual temporary directory that is on a disk.
// In memory an fsync costs nothing, which would falsify every result.
func findDiskDirectory(requested string) (directory, fileSystemType string, err error) {
	candidates := []string{requested}
	if requested == "" {
		candidates = []string{os.TempDir(), "/var/tmp", "."}
	}
	var reasons []string
	for _, candidate := range candidates {
		var status unix.Statfs_t
		err := cmp.Or(unix.Statfs(candidate, &status), unix.Access(candidate, unix.W_OK))
		if magic := uint32(status.Type); err == nil && (magic == unix.TMPFS_MAGIC || magic == unix.RAMFS_MAGIC) {
			err = errors.New("it is in memory, where fsync does nothing")
		}
		if err == nil {
			directory, err = filepath.Abs(candidate)
			return directory, getFileSystemTypeName(uint32(status.Type)), err
		}
		reasons = append(reasons, fmt.Sprintf("%q: %v", candidate, err))
	}
	return "", "", newConfigError("the cluster needs a writable directory on a disk; %s", strings.Join(reasons, "; "))
}

func getFileSystemTypeName(magic uint32) string {
	names := map[uint32]string{
		unix.EXT4_SUPER_MAGIC: "ext4", unix.XFS_SUPER_MAGIC: "xfs", unix.BTRFS_SUPER_MAGIC: "btrfs",
		unix.OVERLAYFS_SUPER_MAGIC: "overlayfs", unix.NFS_SUPER_MAGIC: "nfs",
	}
	return cmp.Or(names[magic], fmt.Sprintf("type %#x", magic))
}

// ParseCPUList parses a list in the syntax of taskset -c, such as "0-7,16". Every CPU must be available
// to this process.
func ParseCPUList(list string) ([]int, error) {
	if list == "" {
		return nil, nil
	}
	var available, seen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &available); err != nil {
		return nil, fmt.Errorf("get the CPU affinity: %w", err)
	}
	var cpus []int
	for interval := range strings.SplitSeq(list, ",") {
		firstText, lastText, hasLast := strings.Cut(strings.TrimSpace(interval), "-")
		if !hasLast {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, 16)
		last, lastErr := strconv.ParseUint(lastText, 10, 16)
		if firstErr != nil || lastErr != nil || first > last {
			return nil, fmt.Errorf("%q is not a CPU number or a range such as 0-7", interval)
		}
		for cpu := int(first); cpu <= int(last); cpu++ {
			if !available.IsSet(cpu) {
				return nil, fmt.Errorf("CPU %d is not among the %d that this process may use", cpu, available.Count())
			}
			if !seen.IsSet(cpu) {
				seen.Set(cpu)
				cpus = append(cpus, cpu)
			}
		}
	}
	return cpus, nil
}
