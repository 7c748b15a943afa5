// Package fsck checks the file systems of a live cluster, each on one consistent cut.
package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
)

const (
	// maxListedProblems bounds the problems that a report lists for one file system.
	maxListedProblems = 1000
	// partitionParallelism bounds the partitions that are in memory at a time.
	partitionParallelism = 16
	// fileSystemParallelism bounds the cuts that are held at a time.
	fileSystemParallelism = 4
	// strayTimeout exceeds the silence after which a server counts as down, and its replicas are no longer listed.
	strayTimeout, strayPollInterval = 5 * time.Second, 250 * time.Millisecond
	// creationTimeout bounds the wait for the first partition of a file system.
	creationTimeout, creationPollInterval = 10 * time.Second, 250 * time.Millisecond
)

// Kind classifies a problem.
type Kind string

// The kinds of problem.
const (
	KindRange        Kind = "range"
	KindInode        Kind = "inode"
	KindDentry       Kind = "dentry"
	KindLinkCount    Kind = "link_count"
	KindOrphan       Kind = "orphan"
	KindUnreachable  Kind = "unreachable"
	KindAccounting   Kind = "accounting"
	KindSnapshot     Kind = "snapshot"
	KindReplica      Kind = "replica"
	KindStrayReplica Kind = "stray_replica"
)

// Problem is one violated invariant.
type Problem struct {
	FileSystem string `json:"file_system,omitempty"`
	Kind       Kind   `json:"kind"`
	Message    string `json:"message"`
}

// Report is the result of a check.
type Report struct {
	Problems []Problem `json:"problems"`
	// ProblemCount includes the problems past the limit of the list.
	ProblemCount int `json:"problem_count"`
	// Errors name what could not be checked. The counts omit it, or include it in part.
	Errors []string `json:"errors,omitempty"`
	// Warnings name the replicas that could not be compared, and the contents that could not be checked.
	Warnings        []string `json:"warnings"`
	FileSystemCount int      `json:"file_system_count"`
	PartitionCount  int      `json:"partition_count"`
	InodeCount      uint64   `json:"inode_count"`
	DentryCount     uint64   `json:"dentry_count"`
	// PauseMilliseconds is the highest cut.Cut.Pause of the file systems.
	PauseMilliseconds float64 `json:"pause_ms"`
	// UncheckedContents names the file systems with objects whose data directory could not be opened.
	UncheckedContents []string `json:"unchecked_contents,omitempty"`
	// IntactFileSystems have no problem in their metadata. They are the arguments for CheckContents.
	IntactFileSystems []string `json:"-"`
	// FileSystemsWithObjects are those in which a file, the trash or a snapshot has an extent.
	FileSystemsWithObjects []string `json:"-"`
	// Orphans are the arguments for LinkOrphan.
	Orphans []Orphan `json:"-"`
	// SurplusNames are the arguments for RepairSurplusName.
	SurplusNames []SurplusName `json:"-"`
	// UncheckedRecoveries are the arguments for admin.Client.FinishRecovery.
	UncheckedRecoveries []UncheckedRecovery `json:"-"`

	// references is by file system.
	references map[string]*references
	// mutex guards the report and its findings during a check.
	mutex sync.Mutex
}

// Options select what Check does.
type Options struct {
	// FileSystem limits the check to one file system. Empty checks all.
	FileSystem string
	// OnProgress, if set, is called with the inodes checked so far.
	OnProgress func(inodeCount uint64)
	// Timeout bounds each request to the managers. The default is 30 s.
	Timeout time.Duration
}

func (o Options) getTimeout() time.Duration { return cmp.Or(o.Timeout, 30*time.Second) }

// findings collects the results of one file system into a report.
type findings struct {
	fileSystem   string
	fileSystemID uint64
	report       *Report
	listedCount  int
}

func (f *findings) addProblem(kind Kind, format string, arguments ...any) {
	f.update(func(report *Report) {
		report.ProblemCount++
		if f.listedCount++; f.listedCount <= maxListedProblems {
			report.Problems = append(report.Problems, Problem{f.fileSystem, kind, fmt.Sprintf(format, arguments...)})
		}
	})
}

func (f *findings) update(change func(*Report)) {
	f.report.mutex.Lock()
	defer f.report.mutex.Unlock()
	change(f.report)
}

// Check checks ranges, dentries, link counts, reachability, the trash, usage, snapshots, replica equality and stray replicas.
// An error means that the check is incomplete. The report is then that of the other file systems, or nil if none was checked.
func Check(ctx context.Context, cluster cut.Cluster, options Options) (*Report, error) {
	fileSystems, err := listFileSystems(ctx, cluster, options)
	if err != nil {
		return nil, err
	}
	report := &Report{Problems: []Problem{}, Warnings: []string{}, references: map[string]*references{}}
	var failures []error
	recordFailure := func(err error) {
		failures, report.Errors = append(failures, err), append(report.Errors, err.Error())
	}
	var checks errgroup.Group
	checks.SetLimit(fileSystemParallelism)
	partitionSlots := make(chan struct{}, partitionParallelism)
	allFindings, checkErrors := make([]*findings, len(fileSystems)), make([]error, len(fileSystems))
	for index, fileSystem := range fileSystems {
		allFindings[index] = &findings{fileSystem: fileSystem.Name, fileSystemID: fileSystem.Id, report: report}
		checks.Go(func() error {
			allFindings[index].update(func(report *Report) { report.references[fileSystem.Name] = &references{} })
			checkErrors[index] = checkFileSystem(ctx, cluster, allFindings[index], partitionSlots, options)
			return nil
		})
	}
	_ = checks.Wait() // checkErrors has the errors.
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	slices.SortStableFunc(report.Problems, func(a, b Problem) int { return cmp.Compare(a.FileSystem, b.FileSystem) })
	for index, fileSystem := range fileSystems {
		if err := checkErrors[index]; err != nil {
			recordFailure(fmt.Errorf("check file system %q: %w", fileSystem.Name, err))
		} else if report.FileSystemCount++; allFindings[index].listedCount == 0 {
			report.IntactFileSystems = append(report.IntactFileSystems, fileSystem.Name)
		}
	}
	if err := checkStrayReplicas(ctx, cluster, report, options); err != nil {
		recordFailure(fmt.Errorf("list stray replicas: %w", err))
	}
	if len(failures) != 0 && report.FileSystemCount+report.ProblemCount == 0 {
		report = nil
	}
	return report, errors.Join(failures...)
}

func checkStrayReplicas(ctx context.Context, cluster cut.Cluster, report *Report, options Options) error {
	strays, err := listPersistentStrays(ctx, func() ([]*pb.StrayReplica, error) {
		ctx, cancel := context.WithTimeout(ctx, options.getTimeout())
		defer cancel()
		return cluster.Admin.ListStrayReplicas(ctx)
	})
	if err != nil {
		return err
	}
	clusterFindings := &findings{report: report}
	for _, stray := range strays {
		clusterFindings.addProblem(KindStrayReplica, "server %q has replica %d of partition %d, which the managers do not list",
			stray.ServerName, stray.ReplicaId, stray.PartitionId)
	}
	return nil
}

// listPersistentStrays returns the replicas that each call of list returns for strayTimeout. The managers know a server's replicas
// from its last heartbeat, which can name one that it has deleted since, and they delete the replicas that a group has excluded.
func listPersistentStrays(ctx context.Context, list func() ([]*pb.StrayReplica, error)) ([]*pb.StrayReplica, error) {
	strays, err := list()
	for deadline := time.Now().Add(strayTimeout); err == nil && len(strays) > 0 && time.Now().Before(deadline); {
		var later []*pb.StrayReplica
		if err = clock.Sleep(ctx, strayPollInterval); err == nil {
			later, err = list()
		}
		isListed := map[[2]uint64]bool{}
		for _, stray := range later {
			isListed[[2]uint64{stray.PartitionId, stray.ReplicaId}] = true
		}
		strays = slices.DeleteFunc(strays, func(stray *pb.StrayReplica) bool { return !isListed[[2]uint64{stray.PartitionId, stray.ReplicaId}] })
	}
	return strays, err
}

func listFileSystems(ctx context.Context, cluster cut.Cluster, options Options) ([]*pb.FileSystemInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, options.getTimeout())
	defer cancel()
	if options.FileSystem == "" {
		return cluster.Admin.ListFileSystems(ctx)
	}
	fileSystem, err := cluster.Admin.GetFileSystem(ctx, options.FileSystem)
	return []*pb.FileSystemInfo{fileSystem}, err
}

func takeCut(ctx context.Context, cluster cut.Cluster, findings *findings) (*cut.Cut, error) {
	taken, err := cut.Take(ctx, cluster, findings.fileSystemID)
	// The managers list a new file system before its route has the root's partition.
	for deadline := time.Now().Add(creationTimeout); err == nil && len(taken.Parts) == 0 && time.Now().Before(deadline); {
		taken.Close()
		if err = clock.Sleep(ctx, creationPollInterval); err == nil {
			taken, err = cut.Take(ctx, cluster, findings.fileSystemID)
		}
	}
	if err == nil {
		findings.update(func(report *Report) {
			report.PauseMilliseconds = max(report.PauseMilliseconds, float64(taken.Pause)/float64(time.Millisecond))
		})
	}
	return taken, err
}

func checkFileSystem(ctx context.Context, cluster cut.Cluster, findings *findings, partitionSlots chan struct{}, options Options) error {
	taken, err := takeCut(ctx, cluster, findings)
	if err != nil {
		return err
	}
	replicas := &replicaComparison{findings: findings, failures: map[uint64][]error{}}
	defer replicas.finish(ctx, cluster)
	defer taken.Close()
	checkRanges(taken.Parts, findings)
	checker, accounting := newNamespaceChecker(findings), newAccountingChecker(findings)
	parentContext := ctx
	group, ctx := errgroup.WithContext(ctx)
	for _, part := range taken.Parts {
		partitionSlots <- struct{}{}
		group.Go(func() error {
			defer func() { <-partitionSlots }()
			var comparison sync.WaitGroup
			defer comparison.Wait()
			comparison.Go(func() { replicas.comparePart(ctx, taken, part) })
			content, err := taken.Read(ctx, part)
			if err != nil {
				return err
			}
			defer content.Tables.Free()
			checker.checkPartition(part.Entry, content)
			listed := listReferences(content.Tables)
			accounting.checkPartition(part.Entry, content, &listed)
			findings.update(func(report *Report) {
				report.references[findings.fileSystem].merge(listed)
				if listed.hasObjects() && !slices.Contains(report.FileSystemsWithObjects, findings.fileSystem) {
					report.FileSystemsWithObjects = append(report.FileSystemsWithObjects, findings.fileSystem)
				}
				report.PartitionCount++
				if version := content.Assignment.GetUncheckedRecoveryVersion(); version != 0 {
					report.UncheckedRecoveries = append(report.UncheckedRecoveries, UncheckedRecovery{findings.fileSystem, part.Entry.PartitionId, version})
				}
				report.InodeCount += content.Tables.InodeCount()
				report.DentryCount += content.Tables.DentryCount()
				if options.OnProgress != nil {
					options.OnProgress(report.InodeCount)
				}
			})
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := rereadUnmatchedTargets(parentContext, taken, checker); err != nil {
		return err
	}
	checker.finish()
	accounting.finish()
	return nil
}

// rereadUnmatchedTargets distinguishes a dentry without an inode from a surplus one, whose removal would delete a file.
// It reads nothing of a consistent file system.
func rereadUnmatchedTargets(ctx context.Context, taken *cut.Cut, checker *namespaceChecker) error {
	numbers := checker.listUnmatchedTargets()
	for _, part := range taken.Parts {
		isOwned := func(number uint64) bool {
			return number >= part.Entry.Start && (part.Entry.End == 0 || number < part.Entry.End)
		}
		if !slices.ContainsFunc(numbers, isOwned) {
			continue
		}
		content, err := taken.Read(ctx, part)
		if err != nil {
			return err
		}
		checker.reopenInodes(content, numbers)
		content.Tables.Free()
	}
	return nil
}

// checkRanges checks that the ranges are contiguous and cover every number from the root on.
func checkRanges(parts []*cut.Part, findings *findings) {
	expectedStart := uint64(inode.Root)
	for _, part := range parts {
		if entry := part.Entry; entry.Start != expectedStart || entry.End != 0 && entry.End <= entry.Start {
			findings.addProblem(KindRange, "partition %d has range [%d, %d) where one that starts at %d is expected",
				entry.PartitionId, entry.Start, entry.End, expectedStart)
		}
		expectedStart = part.Entry.End
	}
	if expectedStart != 0 {
		findings.addProblem(KindRange, "no partition owns the numbers from %d on", expectedStart)
	}
}
