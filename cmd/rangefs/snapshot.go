package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/snapshots"
)

func newSnapshotCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("snapshot", "Create, list and delete snapshots",
		newSnapshotCreateCommand(options), newSnapshotListCommand(options), newSnapshotDeleteCommand(options))
}

type snapshotDocument struct {
	Name       string    `json:"name"`
	Time       time.Time `json:"time"`
	IsComplete bool      `json:"is_complete"`
}

type snapshotCreationDocument struct {
	Name              string  `json:"name"`
	PartitionCount    int     `json:"partition_count"`
	PauseMilliseconds float64 `json:"pause_ms"`
}

func newSnapshotCreateCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "create FS NAME",
		Short: "Keep one instant of a file system",
		Long: `Keep one instant of a whole file system with its contents. Read it as FS@NAME:/path, or mount FS@NAME.

Mutations pause for two rounds of commits. It needs every partition, uid 0, and an administrator's certificate.`,
		Example: "  rangefs snapshot create show1 before-relight\n  rangefs ls -l show1@before-relight:/shots",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			summary, err := snapshots.Create(command.Context(), options.getClientConfig(), arguments[0], arguments[1])
			if err != nil {
				return err
			}
			document := snapshotCreationDocument{arguments[1], summary.PartitionCount, float64(summary.Pause) / float64(time.Millisecond)}
			return options.printResult(document, "Created %s@%s. Mutations paused for at most %.0f ms.", arguments[0], arguments[1], document.PauseMilliseconds)
		},
	}
}

func newSnapshotListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "list FS",
		Short:   "List the snapshots of a file system, oldest first",
		Example: "  rangefs snapshot list show1",
		Args:    cobra.ExactArgs(1),
		RunE: options.runWithFileSystem(func(ctx context.Context, fileSystem *client.FileSystem) error {
			list, err := fileSystem.ListSnapshots(ctx)
			if err != nil {
				return err
			}
			documents, rows := []snapshotDocument{}, [][]string{}
			for _, listed := range list {
				state := "complete"
				if !listed.IsComplete {
					state = "incomplete"
				}
				documents = append(documents, snapshotDocument{listed.Name, listed.Time, listed.IsComplete})
				rows = append(rows, []string{listed.Name, listed.Time.Format(time.DateTime), state})
			}
			return options.printList(documents, []string{"NAME", "TIME", "STATE"}, rows)
		}),
	}
}

func newSnapshotDeleteCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete FS NAME",
		Short:   "Delete a snapshot",
		Long:    "Delete a snapshot. Its mounts get EIO for what they have not cached. After an interruption, repeat the command. It needs uid 0.",
		Example: "  rangefs snapshot delete show1 before-relight",
		Args:    cobra.ExactArgs(2),
	}
	command.RunE = options.runWithFileSystem(func(ctx context.Context, fileSystem *client.FileSystem) error {
		name := command.Flags().Arg(1)
		if err := fileSystem.DeleteSnapshot(ctx, name); err != nil {
			return err
		}
		return options.printResult(nameDocument{name}, "Deleted %s@%s.", fileSystem.Name(), name)
	})
	return command
}
