package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func newFsDeleteCommand(options *globalOptions) *cobra.Command {
	var isConfirmed bool
	var stoppedServers []string
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a file system and everything in it",
		Long: `Delete a file system and everything in it. This cannot be undone. Without a terminal, --yes is required.

The command succeeds once a majority of the servers of every partition has deleted it. After a timeout it
exits with 75, the deletion continues, and the name stays reserved. Repeat the command to wait again, with
--stopped-servers for the servers that will not return.`,
		Example: `  rangefs fs delete show1
  rangefs fs delete scratch --yes`,
		Args: cobra.ExactArgs(1),
		RunE: options.runWithClient(func(ctx context.Context, connection *client.Client, arguments []string) error {
			name := arguments[0]
			lookupContext, cancel := context.WithTimeout(ctx, options.timeout)
			defer cancel()
			id, warning, err := findDeletionTarget(lookupContext, connection.Admin(), name)
			if err != nil {
				return err
			}
			if err := options.confirmAction(ctx, isConfirmed || warning == "", warning, name); err != nil {
				return err
			}
			notice := describeRemainingContents(ctx, connection, name)
			deletionContext, cancel := context.WithTimeout(ctx, options.timeout)
			defer cancel()
			if err := connection.Admin().DeleteFileSystemWithID(deletionContext, name, id, stoppedServers...); err != nil {
				return err
			}
			if notice != "" {
				defer options.printNotice("%s", notice)
			}
			return options.printResult(nameDocument{name}, "Deleted file system %s.", name)
		}),
	}
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask for confirmation")
	addStoppedServersFlag(command, &stoppedServers)
	return command
}

// findDeletionTarget returns id 0 for an unverified file system, and no warning for one whose deletion has begun.
func findDeletionTarget(ctx context.Context, managers *admin.Client, name string) (id uint64, warning string, err error) {
	info, lookupError := managers.GetFileSystem(ctx, name)
	if !errors.Is(lookupError, syscall.ENOENT) {
		return info.GetId(), fmt.Sprintf("This deletes file system %s and its %d inodes permanently.", name, info.GetInodeCount()), lookupError
	}
	status, err := managers.GetStatus(ctx)
	if err != nil {
		return 0, "", err
	}
	if index := slices.IndexFunc(status.UnfinishedDeletions, func(deletion *pb.UnfinishedDeletion) bool { return deletion.Name == name }); index >= 0 {
		return status.UnfinishedDeletions[index].FileSystemId, "", nil
	}
	if slices.Contains(status.UnverifiedFileSystems, name) {
		return 0, fmt.Sprintf("This deletes the unverified file system %s permanently.", name), nil
	}
	return 0, "", lookupError
}
