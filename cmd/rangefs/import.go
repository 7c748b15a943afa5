package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/internal/tool/importer"
)

type importDocument struct {
	EntryCount       uint64  `json:"entry_count"`
	DirectoryCount   uint64  `json:"directory_count"`
	FileCount        uint64  `json:"file_count"`
	SymlinkCount     uint64  `json:"symlink_count"`
	HardLinkCount    uint64  `json:"hard_link_count"`
	SpecialFileCount uint64  `json:"special_file_count"`
	Seconds          float64 `json:"seconds"`
}

func newImportCommand(options *globalOptions) *cobra.Command {
	var config importer.Config
	command := &cobra.Command{
		Use:   "import DIR FS:/PATH",
		Short: "Copy the metadata of a local tree, in parallel",
		Long: `Copy the metadata of the local tree DIR to the new directory PATH, or to an empty root.

import keeps names, types, modes, POSIX ACLs, sizes, access and modification times, device numbers, and
symbolic and hard links. It keeps owners if root runs it, and otherwise the groups of which the caller is a
member. It does not copy contents or extended attributes. Through a mount, reading a non-empty file
fails with EIO until it is replaced, as by 'rangefs sync', which copies a tree with its contents.

An unreadable source entry is reported and skipped, and the exit code is 1. So it is for an entry with
an NFSv4 ACL, whose copy gets a mode that gives no user more access than the ACL did. After an interruption,
remove PATH with 'rangefs rm -r' and run import again.`,
		Example: `  rangefs import /mnt/projects/show1 show1:/project
  rangefs import -x / scratch:/system`,
		Args: cobra.ExactArgs(2),
		RunE: options.runWithSession(func(ctx context.Context, s *session, arguments []string) error {
			destination, err := s.openPath(ctx, arguments[1])
			if err != nil {
				return err
			}
			config.Source, config.FileSystem, config.Destination = arguments[0], destination.fileSystem, destination.path
			config.OnError = s.reportError
			s.reduceCollections()
			return runImport(ctx, s.console, config)
		}),
	}
	command.Flags().BoolVarP(&config.OneFileSystem, "one-file-system", "x", false, "import mount points as empty directories")
	return command
}

func runImport(ctx context.Context, console *console, config importer.Config) error {
	var statistics importer.Statistics
	start := time.Now()
	stopProgress := console.startProgress(func(elapsed time.Duration) string {
		return "imported " + formatRate(statistics.CountEntries(), elapsed)
	})
	err := importer.Import(ctx, config, &statistics)
	stopProgress()
	if err != nil {
		return err
	}
	elapsed := time.Since(start)
	result := importDocument{
		EntryCount: statistics.CountEntries(), DirectoryCount: statistics.DirectoryCount.Load(),
		FileCount: statistics.FileCount.Load(), SymlinkCount: statistics.SymlinkCount.Load(),
		HardLinkCount: statistics.HardLinkCount.Load(), SpecialFileCount: statistics.SpecialFileCount.Load(),
		Seconds: elapsed.Seconds(),
	}
	if count := statistics.NonEmptyFileCount.Load(); count > 0 {
		console.printNotice("Contents are not imported, so reading any of the %d non-empty files fails with EIO. "+
			"Copy them with 'rangefs sync', or into a mount with 'rsync -a --ignore-times'; a plain 'rsync -a' skips them.", count)
	}
	return console.printResult(result, "Imported %s: %d directories, %d files, %d symbolic links, %d hard links, %d special files.",
		formatRate(result.EntryCount, elapsed), result.DirectoryCount, result.FileCount, result.SymlinkCount, result.HardLinkCount, result.SpecialFileCount)
}
