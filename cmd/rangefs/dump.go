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
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
)

// standardStream is the FILE argument that stands for standard input or output.
const standardStream = "-"

func newDumpCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "dump FS FILE",
		Short: "Write a live file system to a file",
		Long: `Write the metadata of a file system, as it was at one instant, to FILE, or with - to standard output.

Mutations pause for a few milliseconds and never for more than a second. FILE appears, or is replaced, only
when it is complete and synced. The contents of files are not part of a dump.`,
		Example: `  rangefs dump show1 /backup/show1.dump
  rangefs dump show1 - | zstd > show1.dump.zst`,
		Args: cobra.ExactArgs(2),
		RunE: options.runWithCluster(func(ctx context.Context, cluster cut.Cluster, arguments []string) error {
			name, path := arguments[0], arguments[1]
			if path == standardStream && (options.isStdoutTerminal || options.isJSON) {
				return newUsageError("a dump is binary: with FILE -, standard output must not be a terminal and --json must not be set")
			}
			if path == standardStream && wasClosedAtStart(os.Stdout) {
				return fmt.Errorf("standard output is closed, or is %s opened for reading and writing: %w", os.DevNull, unix.EBADF)
			}
			transferOptions, finish := startTransfer(options, "dumped")
			var summary dump.Summary
			write := func(output io.Writer) error {
				return options.runAsRoot(ctx, name, func(connection *client.Client, fileSystem *client.FileSystem) error {
					dumpClock, err := contents.StartDumpClock(ctx, connection, fileSystem, cluster.Clock)
					if err != nil {
						return err
					}
					transferOptions.RecordCut, transferOptions.HasStorageTime = dumpClock.RecordCut, dumpClock.HasStorageTime()
					summary, err = dump.Write(ctx, cluster, name, output, transferOptions)
					return err
				})
			}
			if path == standardStream {
				err := write(options.stdout)
				if result := finish(summary); err == nil {
					options.printNotice("Dumped %s: %s.", name, result)
				}
				return err
			}
			err := replaceFile(path, write)
			if result := finish(summary); err == nil {
				return options.printResult(summary, "Dumped %s: %s.", name, result)
			}
			return err
		}),
	}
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
		return describe(summary, time.Since(start))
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
