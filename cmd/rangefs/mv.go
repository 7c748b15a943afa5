package main

import (
	"context"
	"errors"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
)

type moveDocument struct {
	Source            string `json:"source"`
	SourceBase64      []byte `json:"source_base64,omitempty"`
	Destination       string `json:"destination"`
	DestinationBase64 []byte `json:"destination_base64,omitempty"`
}

func newMvCommand(options *globalOptions) *cobra.Command {
	var rules destinationRules
	var rename client.RenameOptions
	command := &cobra.Command{
		Use:   "mv [-T] FS:/SOURCE... FS:/DESTINATION",
		Short: "Rename files and directories atomically",
		Long: `Rename SOURCE to DESTINATION, or move each SOURCE into the directory DESTINATION.

Each move is one atomic rename, so all paths must be in one file system.`,
		Example: `  rangefs mv show1:/shots/010/frame.tmp show1:/shots/010/frame.0001.exr
  rangefs mv show1:/shots/010 show1:/shots/020 show1:/archive
  rangefs mv -T --exchange show1:/staging show1:/published`,
		Args: cobra.MinimumNArgs(2),
		RunE: options.runWithSession(func(ctx context.Context, s *session, arguments []string) error {
			destination, err := s.openDestination(ctx, arguments, rules)
			if err != nil {
				return err
			}
			created := createdPaths{}
			return s.finishRecords(s.applyToPaths(ctx, "mv", arguments[:len(arguments)-1], func(source remotePath) error {
				target := destination.resolveSource(source.path)
				err := movePath(ctx, source, target, rename, created)
				if rename.NoReplace && errors.Is(err, syscall.EEXIST) {
					return nil
				} else if err != nil {
					return wrapTransferError("mv", source.String(), target, err)
				}
				return s.writeJSONRecord(moveDocument{source.String(), getInvalidBytes(source.String()), target.String(), getInvalidBytes(target.String())})
			}))
		}),
	}
	flags := command.Flags()
	flags.BoolVarP(&rules.noTargetDirectory, "no-target-directory", "T", false, "treat DESTINATION as the new name even if it is a directory")
	flags.BoolVarP(&rename.NoReplace, "no-clobber", "n", false, "skip a source whose new name exists")
	flags.BoolVar(&rename.Exchange, "exchange", false, "swap the source and the destination")
	flags.BoolFuncP("force", "f", "cancel an earlier -n; mv never prompts", func(text string) error {
		isForced, err := strconv.ParseBool(text)
		rename.NoReplace = rename.NoReplace && !isForced
		return err
	})
	command.MarkFlagsMutuallyExclusive("no-clobber", "exchange")
	return command
}

func movePath(ctx context.Context, source, target remotePath, options client.RenameOptions, created createdPaths) error {
	if source.fileSystem != target.fileSystem {
		return syscall.EXDEV
	}
	if !options.NoReplace && !options.Exchange {
		if created[target.path] {
			return errJustCreated
		}
		if err := checkReplacement(ctx, source.path, target, true); err != nil {
			return err
		}
	}
	err := source.fileSystem.RenameAt(ctx, client.RootInode, source.path, client.RootInode, target.path, options)
	created.recordResult(target, err)
	return err
}
