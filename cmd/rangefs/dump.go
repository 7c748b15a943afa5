package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
	"github.com/mulberry-render-works/rangefs/internal/tool/gc"
)

// standardStream is the FILE argument that stands for standard input or output.
const standardStream = "-"

func newDumpCommand(options *globalOptions) *cobra.Command {
	var hold string
	command := &cobra.Command{
		Use:   "dump FS[@SNAPSHOT] FILE",
		Short: "Write a file system, or one of its snapshots, to a file",
		Long: `Write the metadata of a file system, as it was at one instant, to FILE, or with - to standard output.
The dump includes its trash, its quotas and its snapshots. With FS@SNAPSHOT it has only that snapshot,
which 'rangefs load' makes a file system of its own.

Mutations pause for two commits, and for at most 900 ms unless the commits of their own partition are slow.
FILE appears, or is replaced, only when it is complete and synced.

The contents of files are not part of a dump: copy the data directory afterwards.
With --hold, no object is deleted until 'rangefs gc FS --release NAME', however long that takes.`,
		Example: `  rangefs dump show1 /backup/show1.dump --hold nightly
  rangefs dump show1@delivery /archive/delivery.dump
  rangefs dump show1 - | zstd > show1.dump.zst`,
		Args: cobra.ExactArgs(2),
	}
	command.RunE = options.runWithCluster(func(ctx context.Context, cluster cut.Cluster, arguments []string) error {
		name, path := arguments[0], arguments[1]
		switch {
		case path == standardStream && (options.isStdoutTerminal || options.isJSON):
			return newUsageError("a dump is binary: with FILE -, standard output must not be a terminal and --json must not be set")
		case path == standardStream && wasClosedAtStart(os.Stdout):
			return fmt.Errorf("standard output is closed, or is %s opened for reading and writing; to discard the dump, pass %[1]s as FILE: %w", os.DevNull, unix.EBADF)
		case command.Flags().Changed("hold") && (hold == "" || len(hold) > inode.MaxNameLength):
			return newUsageError("--hold has %d bytes: expected a name of 1 to %d", len(hold), inode.MaxNameLength)
		}
		transferOptions, finish := startTransfer(options, "dumped")
		var summary dump.Summary
		err := options.runAsRoot(ctx, name, func(connection *client.Client, fileSystem *client.FileSystem) error {
			transferOptions.SnapshotID, fileSystem = fileSystem.SnapshotID(), fileSystem.WithoutSnapshot()
			if err := checkStoreID(ctx, cluster, connection, fileSystem); err != nil {
				return err
			}
			write := func(output io.Writer) (err error) {
				summary, err = dump.Write(ctx, cluster, fileSystem.Name(), output, transferOptions)
				return err
			}
			if hold == "" {
				return writeOutput(options, path, write)
			}
			return runWithHold(ctx, connection, fileSystem, hold, &transferOptions, func(confirmHold func() error) error {
				return writeOutput(options, path, func(output io.Writer) error {
					if err := write(output); err != nil {
						return err
					}
					return confirmHold()
				})
			})
		})
		result := finish(summary)
		switch {
		case err != nil:
			return err
		case path == standardStream:
			options.printNotice("Dumped %s: %s.", name, result)
			return nil
		}
		return options.printResult(summary, "Dumped %s: %s.", name, result)
	})
	command.Flags().StringVar(&hold, "hold", "", "keep all contents of the dump until the hold `NAME` is released")
	return command
}

func writeOutput(options *globalOptions, path string, write func(io.Writer) error) error {
	if path == standardStream {
		return write(options.stdout)
	}
	if path == os.DevNull { // Another path of that device, such as /dev/stdout, may stand for a closed descriptor.
		return write(io.Discard)
	}
	return replaceFile(path, write)
}

// runWithHold makes write add a hold of its own, which confirmHold replaces by the one called name. A failure releases only the former.
func runWithHold(ctx context.Context, connection *client.Client, fileSystem *client.FileSystem, name string, transferOptions *dump.Options, write func(confirmHold func() error) error) error {
	location, err := storage.FetchLocation(ctx, connection, fileSystem)
	if err != nil {
		return err
	}
	if location.StoreID != "" && !location.IsUpgraded {
		return fmt.Errorf("a hold cannot protect file system %q: %w", fileSystem.Name(), storage.ErrNotUpgraded)
	}
	holds, partialName := gc.Holds{Cluster: connection, FileSystem: fileSystem}, gc.NewPartialName(name)
	if _, err := holds.List(ctx); errors.Is(err, unix.ENOTSUP) {
		return fmt.Errorf("a hold needs cluster version 3; finish the upgrade of all managers and servers: %w", err)
	} else if err != nil {
		return err
	}
	isAdded := false
	transferOptions.AddHold = func(ctx context.Context) ([]client.Partition, error) {
		isAdded = true
		return holds.Add(ctx, partialName)
	}
	if err = write(func() error { return holds.Confirm(ctx, partialName, name) }); err != nil && isAdded {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), detailTimeout)
		defer cancel()
		if releaseError := holds.ReleasePartial(ctx, partialName); releaseError != nil && !errors.Is(releaseError, gc.ErrNoHold) {
			return fmt.Errorf("%w; hold %q may remain", err, partialName)
		}
	}
	return err
}

// startTransfer shows the progress of a dump or a load. finish ends that and describes the result.
func startTransfer(options *globalOptions, verb string) (_ dump.Options, finish func(dump.Summary) string) {
	describe := func(summary dump.Summary, elapsed time.Duration) string {
		return fmt.Sprintf("%s, %s", humanize.IBytes(summary.ByteCount), formatRate(summary.InodeCount, elapsed))
	}
	var progress atomic.Pointer[dump.Summary]
	progress.Store(&dump.Summary{})
	start := time.Now()
	stopProgress := options.startProgress(func(elapsed time.Duration) string { return verb + " " + describe(*progress.Load(), elapsed) })
	finish = func(summary dump.Summary) string {
		stopProgress()
		return fmt.Sprintf("%s, %d names and inodes in the trash, %d snapshots", describe(summary, time.Since(start)), summary.TrashRowCount, summary.SnapshotCount)
	}
	return dump.Options{Timeout: options.timeout, OnProgress: func(summary dump.Summary) { progress.Store(&summary) }}, finish
}

// wasClosedAtStart reports whether stream is what the Go runtime opens in place of a closed standard descriptor:
// the null device in mode O_RDWR. A redirection of the shell has O_WRONLY.
func wasClosedAtStart(stream *os.File) bool {
	flags, flagsError := unix.FcntlInt(stream.Fd(), unix.F_GETFL, 0)
	info, statError := stream.Stat()
	nullInfo, nullError := os.Stat(os.DevNull)
	return cmp.Or(flagsError, statError, nullError) == nil && flags&unix.O_ACCMODE == unix.O_RDWR && os.SameFile(info, nullInfo)
}

// resolveOutputPath returns the path without symbolic links of a regular file, or of an unused name.
func resolveOutputPath(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		return filepath.Join(directory, name), err
	}
	if info, err := os.Stat(path); err != nil {
		return "", err
	} else if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file; pass - to write to standard output", path)
	}
	return filepath.EvalSymlinks(path)
}

// replaceFile durably replaces path with the output of write, or leaves it unchanged. Only its owner may read
// the new file, since it bypasses the permissions of the file system.
func replaceFile(path string, write func(io.Writer) error) error {
	path, err := resolveOutputPath(path)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = cmp.Or(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The first error is the cause.
		return err
	}
	return disk.System{}.SyncDirectory(filepath.Dir(path))
}
