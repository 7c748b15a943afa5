package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
)

func newFsckCommand(options *globalOptions) *cobra.Command {
	var linksOrphans bool
	var dataDirectory string
	var command *cobra.Command
	command = &cobra.Command{
		Use:   "fsck [FS]",
		Short: "Check one file system, or all, on a live cluster",
		Long: `Check ranges, dentries, link counts, reachability, the trash, usage, snapshots, replica equality
and stray replicas.

Each file system is checked on one consistent cut, for which its mutations pause for two commits, and for
at most 900 ms unless the commits of their own partition are slow. The exit code is 1 if the cut has a problem.
A file system that is unavailable is reported, with exit code 75 and in "errors" of --json, and the others are checked.
All contents are read and verified next, those of the trash and of snapshots too, if the metadata is intact.
The exit code is also 1 if this machine lacks their data directory; pass --data-dir '' to check only the metadata.

Nothing is changed without --link-orphans. With it, each inode that lacks a name, as after
'partition recover', gets one in /lost+found. A file with more names than links gets another
link, a directory with two names loses one, and a wrong ".." is corrected. Usage is then
counted again, and with --data-dir a lost id of the store is restored. Run fsck again to see what remains.`,
		Example: `  rangefs fsck
  rangefs fsck show1 --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: options.runWithCluster(func(ctx context.Context, cluster cut.Cluster, arguments []string) error {
			fileSystemName := ""
			if len(arguments) > 0 {
				fileSystemName = arguments[0]
			}
			if liveName, _, isSnapshot := strings.Cut(fileSystemName, "@"); isSnapshot {
				return newUsageError("FS is the snapshot %q: 'rangefs fsck %s' checks it with its file system", fileSystemName, liveName)
			}
			report, err := checkWithProgress(ctx, options, cluster, fileSystemName)
			if report != nil && (dataDirectory != "" || !command.Flags().Changed("data-dir")) {
				err = errors.Join(err, checkContents(ctx, options, dataDirectory, report))
			}
			if report != nil {
				options.reportError(printFsckReport(options.console, report))
				if linksOrphans {
					options.reportError(linkOrphans(ctx, options, cluster, report))
					options.reportError(restoreStoreIDs(ctx, options, dataDirectory, report))
				} else if len(report.UncheckedRecoveries) > 0 {
					options.reportError(fmt.Errorf("the usage and the snapshots of file system %q were not checked, since it has an unchecked recovery; "+
						"run 'rangefs fsck %[1]s --link-orphans'", report.UncheckedRecoveries[0].FileSystem))
				}
			}
			return err
		}),
	}
	command.Flags().BoolVar(&linksOrphans, "link-orphans", false, "give each inode that lacks a name one in "+fsck.OrphanDirectory+", and repair those with a surplus name")
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "the mounts' data directory `DIR` on this machine, or s3://BUCKET/PREFIX (default: their own); empty skips the contents")
	return command
}

func checkContents(ctx context.Context, options *globalOptions, dataDirectory string, report *fsck.Report) (failure error) {
	for _, name := range report.IntactFileSystems {
		err := options.runAsRoot(ctx, name, func(connection *client.Client, fileSystem *client.FileSystem) error {
			return fsck.CheckContents(ctx, connection, fileSystem, dataDirectory, report)
		})
		if err != nil {
			err = fmt.Errorf("check the contents of file system %q: %w", name, err)
			failure, report.Errors = errors.Join(failure, err), append(report.Errors, err.Error())
		}
	}
	return failure
}

func checkWithProgress(ctx context.Context, options *globalOptions, cluster cut.Cluster, fileSystemName string) (*fsck.Report, error) {
	var inodeCount atomic.Uint64
	stopProgress := options.startProgress(func(elapsed time.Duration) string {
		return "checked " + formatRate(inodeCount.Load(), elapsed)
	})
	defer stopProgress()
	return fsck.Check(ctx, cluster, fsck.Options{FileSystem: fileSystemName, OnProgress: inodeCount.Store, Timeout: options.timeout})
}

func linkOrphans(ctx context.Context, options *globalOptions, cluster cut.Cluster, report *fsck.Report) error {
	connection, err := client.Dial(ctx, options.getClientConfig())
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := repairSurplusNames(ctx, options, connection, report.SurplusNames); err != nil {
		return err
	}
	for index, recovery := range report.UncheckedRecoveries {
		if index == 0 || recovery.FileSystem != report.UncheckedRecoveries[index-1].FileSystem {
			options.reportError(finishRecoveries(ctx, options, cluster, connection, recovery.FileSystem))
		}
	}
	orphans := map[string][]fsck.Orphan{}
	for _, orphan := range report.Orphans {
		orphans[orphan.FileSystem] = append(orphans[orphan.FileSystem], orphan)
	}
	for _, name := range slices.Sorted(maps.Keys(orphans)) {
		linker := fsck.OrphanLinker{Connection: connection,
			Check: func() (*fsck.Report, error) { return checkWithProgress(ctx, options, cluster, name) },
			OnResult: func(orphan fsck.Orphan, path string, err error) {
				if err != nil {
					options.printNotice("Skipped inode %d of %s: %v.", orphan.Inode, name, err)
				} else {
					options.printNotice("Linked inode %d as %s:%s.", orphan.Inode, name, path)
				}
			}}
		if err := linker.LinkAll(ctx, orphans[name]); err != nil {
			return fmt.Errorf("file system %q: %w", name, err)
		}
	}
	// The repair of a name cannot tell which totals include its inode, and neither can an operator's removal of one.
	var names []string
	for _, problem := range report.Problems {
		if problem.FileSystem != "" && problem.Kind != fsck.KindContents && !slices.Contains(names, problem.FileSystem) {
			names = append(names, problem.FileSystem)
			options.reportError(repairDerivedState(ctx, connection, problem.FileSystem))
		}
	}
	return nil
}

// restoreStoreIDs finds the stores whose ids the recovery of a root's partition has lost.
func restoreStoreIDs(ctx context.Context, options *globalOptions, dataDirectory string, report *fsck.Report) (failure error) {
	for _, name := range report.FileSystemsWithObjects {
		failure = errors.Join(failure, options.runAsRoot(ctx, name, func(connection *client.Client, fileSystem *client.FileSystem) error {
			if location, err := storage.FetchLocation(ctx, connection, fileSystem); err != nil || location.StoreID != "" {
				return err
			} else if dataDirectory == "" {
				return fsck.NewLostStoreError(name)
			}
			// A reader publishes the id, and does not make a copy of the data directory the current one.
			store, err := storage.Open(ctx, connection, fileSystem, storage.Config{DataDirectory: dataDirectory, IsReadOnly: true})
			if err != nil {
				return err
			}
			options.printNotice("Restored the id of the store %s of %s.", store.Directory(), name)
			return store.Close(ctx)
		}))
	}
	return failure
}

func repairSurplusNames(ctx context.Context, options *globalOptions, connection *client.Client, names []fsck.SurplusName) error {
	for _, surplus := range names {
		switch name, err := fsck.RepairSurplusName(ctx, connection, surplus); {
		case errors.Is(err, syscall.EAGAIN), errors.Is(err, syscall.ENOENT):
			options.printNotice("Skipped inode %d of %s, which has changed since the check or has another problem.", surplus.Inode, surplus.FileSystem)
		case err != nil:
			return fmt.Errorf("repair inode %d of file system %q: %w", surplus.Inode, surplus.FileSystem, err)
		case surplus.HasWrongParent:
			options.printNotice("Set the parent of directory %d of %s to directory %d, which has its name %q.", surplus.Inode, surplus.FileSystem, surplus.Parent, name)
		case surplus.KeptParent != 0:
			options.printNotice("Removed the second name %q of directory %d of %s from directory %d.", name, surplus.Inode, surplus.FileSystem, surplus.Parent)
		default:
			options.printNotice("Raised the link count of inode %d of %s, which keeps all of its names.", surplus.Inode, surplus.FileSystem)
		}
	}
	return nil
}

func printFsckReport(console *console, report *fsck.Report) error {
	if !console.isJSON {
		for _, warning := range report.Warnings {
			console.printNotice("warning: %s", warning)
		}
		for _, problem := range report.Problems {
			fmt.Fprintln(console.stdout, escapeMessage(fmt.Sprintf("%s: %s: %s", problem.FileSystem, problem.Kind, problem.Message)))
		}
	}
	scope := "problems in"
	if len(report.UncheckedContents) > 0 {
		scope = "metadata problems, with unchecked contents, in"
	}
	err := console.printResult(report, "%d %s %d file systems, %d partitions, %d inodes and %d dentries; mutations paused for at most %.0f ms",
		report.ProblemCount, scope, report.FileSystemCount, report.PartitionCount, report.InodeCount, report.DentryCount, math.Ceil(report.PauseMilliseconds))
	if err == nil && report.ProblemCount > 0 {
		err = fmt.Errorf("found %d problems", report.ProblemCount)
	} else if err == nil && len(report.UncheckedContents) > 0 {
		err = fmt.Errorf("the contents of %q were not checked; pass their data directory with --data-dir, or --data-dir '' to check only the metadata", report.UncheckedContents)
	}
	return err
}

// runWithCluster returns a RunE function that calls run with an administrator's access to the servers.
func (o *globalOptions) runWithCluster(run func(ctx context.Context, cluster cut.Cluster, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := cut.Dial(o.getClientConfig())
		if err != nil {
			return err
		}
		defer cluster.Pool.Close()
		return run(command.Context(), cluster, arguments)
	}
}
