package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
)

type lnOptions struct {
	destinationRules
	isSymbolic, isForced bool
	created              createdPaths
}

func newLnCommand(options *globalOptions) *cobra.Command {
	ln := lnOptions{created: createdPaths{}}
	command := &cobra.Command{
		Use:   "ln [-s] TARGET... FS:/LINK",
		Short: "Create hard or symbolic links",
		Long: `Create LINK to TARGET, or a link to each TARGET in the directory LINK.

The TARGET of a hard link is FS:/PATH in the same file system. That of a symbolic link is stored as
typed, except that the link's own "FS:" prefix is removed from an absolute path.`,
		Example: `  rangefs ln show1:/assets/tree.usd show1:/shots/010
  rangefs ln -sfn v002 show1:/shots/010/latest`,
		Args: cobra.MinimumNArgs(2),
		RunE: options.runWithSession(func(ctx context.Context, s *session, arguments []string) error {
			destination, err := s.openDestination(ctx, arguments, ln.destinationRules)
			if err != nil {
				return err
			}
			return s.finishRecords(ln.createLinks(ctx, s, arguments[:len(arguments)-1], destination))
		}),
	}
	flags := command.Flags()
	flags.BoolVarP(&ln.isSymbolic, "symbolic", "s", false, "create symbolic links")
	flags.BoolVarP(&ln.isForced, "force", "f", false, "replace an existing LINK atomically")
	flags.BoolVarP(&ln.noDereference, "no-dereference", "n", false, "treat LINK as a file if it is a symbolic link to a directory")
	flags.BoolVarP(&ln.noTargetDirectory, "no-target-directory", "T", false, "treat LINK as the link's name even if it is a directory")
	return command
}

// createFunc creates a link at linkPath.
type createFunc func(linkPath string) (client.FileInfo, error)

func (o *lnOptions) createLinks(ctx context.Context, s *session, targets []string, destination destination) error {
	fileSystem := destination.fileSystem
	if !o.isSymbolic {
		return s.applyToPaths(ctx, "ln", targets, func(target remotePath) error {
			return o.createLink(ctx, s, target.String(), []string{target.path}, destination.resolveSource(target.path), func(linkPath string) (client.FileInfo, error) {
				if target.fileSystem != fileSystem {
					return client.FileInfo{}, syscall.EXDEV
				}
				return fileSystem.Link(ctx, target.path, linkPath)
			})
		})
	}
	for _, target := range targets {
		if rest, found := strings.CutPrefix(target, destination.fileSystemName+":/"); found {
			target = "/" + rest
		}
		link := destination.resolveSource(target)
		targetPaths := []string{resolveLinkTarget(link.path, target)}
		if !path.IsAbs(target) { // Every other command resolves such an argument from the root.
			targetPaths = append(targetPaths, "/"+strings.TrimPrefix(target, destination.fileSystemName+":"))
		}
		s.reportError(o.createLink(ctx, s, target, targetPaths, link, func(linkPath string) (client.FileInfo, error) {
			return fileSystem.Symlink(ctx, target, linkPath)
		}))
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

// createLink creates link to target. It never replaces one of targetPaths, the absolute paths that target may mean.
func (o *lnOptions) createLink(ctx context.Context, s *session, target string, targetPaths []string, link remotePath, create createFunc) error {
	info, err := create(link.path)
	if o.isForced && errors.Is(err, syscall.EEXIST) {
		if err = o.checkOverwrite(ctx, targetPaths, link); err == nil {
			info, err = replaceLink(ctx, link, create)
		}
	}
	o.created.recordResult(link, err)
	if err != nil {
		return wrapTransferError("ln", target, link, err)
	}
	return s.writeJSONEntry(link, info)
}

func (o *lnOptions) checkOverwrite(ctx context.Context, targetPaths []string, link remotePath) error {
	if o.created[link.path] {
		return errJustCreated
	}
	for _, targetPath := range targetPaths {
		if err := checkReplacement(ctx, targetPath, link, false); err != nil {
			return err
		}
	}
	return nil
}

// replaceLink creates the link under a temporary name and renames it, so that the name always exists.
func replaceLink(ctx context.Context, link remotePath, create createFunc) (client.FileInfo, error) {
	parent, _ := path.Split(link.path)
	temporaryPath := parent + ".rangefs-ln-" + rand.Text()
	info, err := create(temporaryPath)
	if err != nil {
		return info, err
	}
	renameError := link.fileSystem.Rename(ctx, temporaryPath, link.path)
	// The temporary name remains after a failure, and if both names are links to one inode.
	unlinkError := link.fileSystem.Unlink(ctx, temporaryPath)
	if err := combineReplacementErrors(temporaryPath, renameError, unlinkError); err != nil {
		return client.FileInfo{}, err
	}
	if current, err := statPath(ctx, link, false); err == nil { // The link was replaced even if this read fails.
		info = current
	}
	return info, nil
}

// combineReplacementErrors returns the result of replaceLink. It is never ErrUnavailable after a lasting effect.
func combineReplacementErrors(temporaryPath string, renameError, unlinkError error) error {
	if unlinkError == nil || errors.Is(unlinkError, syscall.ENOENT) {
		return renameError
	}
	cause := errors.Join(renameError, unlinkError)
	if getExitCode(cause) != exitUnavailable {
		return cause
	}
	return fmt.Errorf("%w: the temporary link %q may remain: %s", client.ErrUnknownOutcome, temporaryPath, cause.Error())
}
