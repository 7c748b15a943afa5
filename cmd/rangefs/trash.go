package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
)

// trashStatConcurrency bounds the requests in flight of trash list.
const trashStatConcurrency = 256

func newTrashCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("trash", "List, restore and purge removed files",
		newTrashListCommand(options), newTrashRestoreCommand(options), newTrashPurgeCommand(options))
}

type trashEntryDocument struct {
	Name        string    `json:"name"`
	NameBase64  []byte    `json:"name_base64,omitempty"`
	Inode       uint64    `json:"inode"`
	Mode        string    `json:"mode"`
	UID         uint32    `json:"uid"`
	Size        uint64    `json:"size"`
	ModifyTime  time.Time `json:"modify_time"`
	RemovalTime time.Time `json:"removal_time"`
	RemoverUID  uint32    `json:"remover_uid"`
}

func newTrashListCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "list FS:/PATH",
		Short: "List what was removed from a directory, or the removed versions of a file",
		Long: `List the names that were removed from a directory, oldest first, or the removed versions of a file. The path may
lead through removed directories. You see what you have removed, and what was removed from your directories.`,
		Example: "  rangefs trash list show1:/shots",
		Args:    cobra.ExactArgs(1),
	}
	number := command.Flags().Uint64("inode", 0, "use the removed directory with this inode `NUMBER`, not the current or latest one")
	command.RunE = options.runWithSession(func(ctx context.Context, s *session, arguments []string) error {
		return s.applyToPaths(ctx, "trash list", arguments, func(target remotePath) error {
			listing, err := target.fileSystem.ListTrash(ctx, target.path, *number)
			if err != nil {
				return err
			}
			documents, err := describeTrashEntries(ctx, target.fileSystem, listing.Entries)
			if err != nil {
				return err
			}
			var rows [][]string
			for _, d := range documents {
				rows = append(rows, []string{d.RemovalTime.Format(time.DateTime), fmt.Sprint(d.RemoverUID), fmt.Sprint(d.Inode), d.Mode,
					fmt.Sprint(d.UID), humanize.IBytes(d.Size), s.formatName(d.Name)})
			}
			if listing.HiddenCount > 0 {
				s.printNotice("Other users have removed %d more. They, the directory's owner and root can list those.", listing.HiddenCount)
			}
			return s.printList(documents, []string{"REMOVED", "BY UID", "INODE", "MODE", "UID", "SIZE", "NAME"}, rows)
		})
	})
	return command
}

// describeTrashEntries omits the entries whose inodes have left the trash.
func describeTrashEntries(ctx context.Context, fileSystem *client.FileSystem, entries []client.TrashEntry) ([]trashEntryDocument, error) {
	infos := make([]client.FileInfo, len(entries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(trashStatConcurrency)
	for index, entry := range entries {
		group.Go(func() (err error) {
			if infos[index].Attributes, err = fileSystem.StatTrashEntry(ctx, entry); errors.Is(err, syscall.ESTALE) {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	documents := []trashEntryDocument{}
	for index, entry := range entries {
		if info := infos[index]; info.Attributes.Mode != 0 {
			documents = append(documents, trashEntryDocument{
				Name: entry.Name, NameBase64: getInvalidBytes(entry.Name), Inode: entry.Inode, Mode: formatMode(info.Attributes.Mode), UID: info.Attributes.UID,
				Size: info.Attributes.Size, ModifyTime: info.ModTime(), RemovalTime: entry.RemovalTime, RemoverUID: entry.RemoverUID,
			})
		}
	}
	return documents, nil
}

type trashRestoreOptions struct {
	client.RestoreOptions
	maxAge                                    time.Duration
	isVerbose                                 bool
	restoredCount, skippedCount, omittedCount atomic.Uint64
}

type restoreDocument struct {
	RestoredCount uint64 `json:"restored_count"`
	// SkippedCount counts the files whose names newer files have.
	SkippedCount uint64 `json:"skipped_count"`
	// OmittedCount counts the names that only --all restores.
	OmittedCount uint64 `json:"omitted_count"`
}

func newTrashRestoreCommand(options *globalOptions) *cobra.Command {
	var restore trashRestoreOptions
	command := &cobra.Command{
		Use:   "restore FS:/PATH...",
		Short: "Restore a removed file or tree",
		Long: `Restore the latest removed version of each path. A directory returns as it was when its removal began. For a
directory that exists, restore what was removed anywhere below it, except temporary files, such as journals and
lock files. Owners, modes, times, links and contents are as before.

Nothing is replaced. If the path's name or a directory's name is in use, the restored one gets the suffix
".restored-INODE". Other files whose names are in use stay in the trash. After an interruption, repeat the command.`,
		Example: `  rangefs trash restore show1:/shots/010
  rangefs trash restore --since 10m --dry-run show1:/shots
  rangefs trash restore --inode 4711 show1:/shots/010/scene.usd`,
		Args: cobra.MinimumNArgs(1),
	}
	command.RunE = options.runWithSession(func(ctx context.Context, s *session, arguments []string) error {
		if command.Flags().Changed("since") {
			if restore.maxAge <= 0 {
				return newUsageError("--since is %s: expected a positive duration", restore.maxAge)
			}
			restore.Since = time.Now().Add(-restore.maxAge)
		}
		stopProgress := s.startProgress(func(elapsed time.Duration) string {
			return "restored " + formatRate(restore.restoredCount.Load(), elapsed)
		})
		err := s.applyToPaths(ctx, "trash restore", arguments, func(target remotePath) error { return restore.restorePath(ctx, s, target) })
		stopProgress()
		document := restoreDocument{restore.restoredCount.Load(), restore.skippedCount.Load(), restore.omittedCount.Load()}
		if err != nil || s.failure != nil && document.RestoredCount == 0 {
			return err
		}
		if document.OmittedCount > 0 {
			s.printNotice("%d files and whole directories stay in the trash, since they were temporary, or were removed before the removal of their "+
				"directory began. Restore one by its path, select by time with --since, or add --all.", document.OmittedCount)
		}
		verb := "Restored"
		if restore.DryRun {
			verb = "Would restore"
		}
		if document.SkippedCount == 0 {
			return s.printResult(document, "%s %d names.", verb, document.RestoredCount)
		}
		return s.printResult(document, "%s %d names. %d files stay in the trash, since newer ones have their names.", verb, document.RestoredCount, document.SkippedCount)
	})
	flags := command.Flags()
	flags.Uint64Var(&restore.Inode, "inode", 0, "restore the version with this inode `NUMBER`; see 'rangefs trash list'")
	flags.DurationVar(&restore.maxAge, "since", 0, "restore what was removed within this `DURATION`, and nothing older")
	flags.BoolVar(&restore.All, "all", false, "also restore temporary files, and names that were removed before their directory")
	flags.BoolVarP(&restore.DryRun, "dry-run", "n", false, "print the paths, and change nothing")
	flags.BoolVarP(&restore.isVerbose, "verbose", "v", false, "print each path")
	return command
}

func (o *trashRestoreOptions) restorePath(ctx context.Context, s *session, target remotePath) error {
	options := o.RestoreOptions
	options.ReportOmitted = func(count int) { o.omittedCount.Add(uint64(count)) }
	options.Report = func(outcome client.RestoreOutcome) {
		restored := remotePath{fileSystemName: target.fileSystemName, path: outcome.Path}
		switch {
		case errors.Is(outcome.Err, syscall.EEXIST):
			o.skippedCount.Add(1)
		case outcome.Err != nil:
			s.printNotice("%s: %v", restored, outcome.Err)
		default:
			if o.restoredCount.Add(1); !s.isJSON && (o.isVerbose || o.DryRun) {
				var buffer recordBuffer
				fmt.Fprintln(&buffer, s.formatName(restored.String()))
				_ = s.writeRecords(&buffer) // The summary's write reports the error.
			} else if outcome.HasSuffix {
				s.printNotice("The name is in use; restored as %s.", restored)
			}
		}
	}
	return target.fileSystem.RestoreTrash(ctx, target.path, options)
}

func newTrashPurgeCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "purge FS",
		Short: "Delete the whole trash of a file system for good",
		Long: `Delete everything in the trash of a file system for good. It needs uid 0. The storage of the contents is free
after the contents retention, or after 'rangefs gc FS --retention 0'.`,
		Example: "  rangefs trash purge show1 --yes",
		Args:    cobra.ExactArgs(1),
	}
	isConfirmed := command.Flags().BoolP("yes", "y", false, "do not ask for confirmation")
	command.RunE = options.runWithFileSystem(func(ctx context.Context, fileSystem *client.FileSystem) error {
		name := fileSystem.Name()
		if err := options.confirmAction(ctx, *isConfirmed, fmt.Sprintf("Nothing in the trash of %s can be restored afterwards.", name), name); err != nil {
			return err
		}
		if err := fileSystem.PurgeTrash(ctx); err != nil {
			return err
		}
		return options.printResult(nameDocument{name}, "Purged the trash of %s.", name)
	})
	return command
}
