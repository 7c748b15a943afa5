package main

import (
	"context"
	"errors"
	"io/fs"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
)

// maxSymlinkCount bounds the dangling symbolic links that touch follows, as Linux does.
const maxSymlinkCount = 40

func newTouchCommand(options *globalOptions) *cobra.Command {
	var skipsCreate bool
	command := &cobra.Command{
		Use:     "touch FS:/PATH...",
		Short:   "Create empty files, or set their times to now",
		Example: "  rangefs touch show1:/shots/010/frame.{0001..0100}.exr",
		Args:    cobra.MinimumNArgs(1),
		RunE: options.runWithSession(func(ctx context.Context, s *session, arguments []string) error {
			umask := getUmask()
			return s.finishRecords(s.applyToPaths(ctx, "touch", arguments, func(target remotePath) (err error) {
				var info client.FileInfo
				if !skipsCreate {
					info, err = touchFile(ctx, target.fileSystem.WithUmask(umask), target.path, 0o666)
				} else if info, err = updateTimes(ctx, target.fileSystem, target.path); errors.Is(err, syscall.ENOENT) {
					return nil
				}
				if err != nil {
					return err
				}
				return s.writeJSONEntry(target, info)
			}))
		}),
	}
	command.Flags().BoolVarP(&skipsCreate, "no-create", "c", false, "do not create missing files")
	return command
}

func updateTimes(ctx context.Context, fileSystem *client.FileSystem, filePath string) (client.FileInfo, error) {
	return fileSystem.SetAttr(ctx, filePath, client.AttributeChange{Fields: client.FieldAccessTimeNow | client.FieldModifyTimeNow})
}

func touchFile(ctx context.Context, fileSystem *client.FileSystem, filePath string, permissions fs.FileMode) (client.FileInfo, error) {
	for range maxSymlinkCount {
		info, err := fileSystem.Create(ctx, filePath, permissions)
		exists := errors.Is(err, syscall.EEXIST)
		if !exists && !errors.Is(err, syscall.EISDIR) { // A path with a trailing slash gives EISDIR.
			return info, err
		}
		if info, err = updateTimes(ctx, fileSystem, filePath); !exists || !errors.Is(err, syscall.ENOENT) {
			return info, err
		}
		// The name is a dangling symbolic link, whose target is created, or it was just removed.
		switch target, err := fileSystem.Readlink(ctx, filePath); {
		case err == nil:
			filePath = resolveLinkTarget(filePath, target)
		case !isErrno(err):
			return info, err
		}
	}
	return client.FileInfo{}, syscall.ELOOP
}
