package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

type rmOptions struct {
	isRecursive, isForced, removesEmptyDirectory bool
	removedCount                                 atomic.Uint64
}

type removalDocument struct {
	RemovedCount uint64 `json:"removed_count"`
}

func newRmCommand(options *globalOptions) *cobra.Command {
	var rm rmOptions
	command := &cobra.Command{
		Use:   "rm [-r] FS:/PATH...",
		Short: "Remove files, or trees in parallel",
		Long: `Remove files and, with -r, directory trees. Symbolic links are not followed.

rm refuses "." and "..", and the root of a file system; see 'rangefs fs delete'.`,
		Example: `  rangefs rm show1:/shots/010/frame.0001.exr
  rangefs rm -rf show1:/tmp show1:/cache`,
		Args: func(command *cobra.Command, arguments []string) error {
			if rm.isForced {
				return nil
			}
			return cobra.MinimumNArgs(1)(command, arguments)
		},
		RunE: options.runWithSession(func(ctx context.Context, s *session, arguments []string) error {
			stopProgress := s.startProgress(func(elapsed time.Duration) string {
				return "removed " + formatRate(rm.removedCount.Load(), elapsed)
			})
			err := s.applyToPaths(ctx, "rm", arguments, func(target remotePath) error { return rm.removePath(ctx, s, target) })
			stopProgress()
			if err != nil || !s.isJSON || s.failure != nil && rm.removedCount.Load() == 0 {
				return err
			}
			return s.printJSON(removalDocument{rm.removedCount.Load()})
		}),
	}
	flags := command.Flags()
	flags.BoolVarP(&rm.isRecursive, "recursive", "r", false, "remove directories and their contents")
	flags.BoolVarP(&rm.isRecursive, "Recursive", "R", false, "same as -r")
	flags.BoolVarP(&rm.isForced, "force", "f", false, "ignore paths that do not exist")
	flags.BoolVarP(&rm.removesEmptyDirectory, "dir", "d", false, "remove empty directories")
	_ = flags.MarkHidden("Recursive")
	return command
}

func (o *rmOptions) removePath(ctx context.Context, s *session, target remotePath) error {
	if name := target.getBaseName(); name == "." || name == ".." {
		return fmt.Errorf("refusing to remove %q: %w", name, syscall.EINVAL)
	}
	info, err := statPath(ctx, target, false)
	switch {
	case o.isForced && errors.Is(err, syscall.ENOTDIR):
		return nil
	case errors.Is(err, syscall.ESTALE): // A recovery has lost the inode of this name.
		err = target.fileSystem.Unlink(ctx, target.path)
		if errors.Is(err, syscall.EISDIR) && (o.isRecursive || o.removesEmptyDirectory) {
			err = target.fileSystem.Rmdir(ctx, target.path)
		}
	case err != nil:
	case !info.IsDir():
		err = target.fileSystem.Unlink(ctx, target.path)
	case !o.isRecursive && !o.removesEmptyDirectory:
		return syscall.EISDIR
	case info.Inode == client.RootInode:
		return fmt.Errorf("refusing to remove the root directory: %w", syscall.EBUSY)
	default:
		if o.isRecursive {
			if target.path, err = resolveParent(ctx, target); err != nil {
				return o.ignoreAbsence(err)
			}
			if isComplete, err := treewalk.RemoveContents(ctx, s.newTree(target, info.Inode), &o.removedCount); !isComplete {
				return o.ignoreAbsence(err)
			}
		}
		err = target.fileSystem.Rmdir(ctx, target.path)
	}
	if err == nil {
		o.removedCount.Add(1)
	}
	return o.ignoreAbsence(err)
}

// ignoreAbsence returns nil for ENOENT if -f is set, and otherwise err.
func (o *rmOptions) ignoreAbsence(err error) error {
	if o.isForced && errors.Is(err, syscall.ENOENT) {
		return nil
	}
	return err
}
