package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/tool/treesync"
)

// storeCloseTimeout bounds the end of a sync, which has nothing left to commit unless it has failed.
const storeCloseTimeout = 5 * time.Second

type syncDocument struct {
	EntryCount   uint64  `json:"entry_count"`
	CopiedCount  uint64  `json:"copied_count"`
	LinkedCount  uint64  `json:"linked_count"`
	UpdatedCount uint64  `json:"updated_count"`
	DeletedCount uint64  `json:"deleted_count"`
	CopiedBytes  uint64  `json:"copied_bytes"`
	IsDryRun     bool    `json:"is_dry_run"`
	Seconds      float64 `json:"seconds"`
}

func newSyncCommand(options *globalOptions) *cobra.Command {
	var config treesync.Config
	var destinationStorage storage.Config
	var sourceDataDirectory string
	var isVerbose bool
	command := &cobra.Command{
		Use:   "sync SRC DST",
		Short: "Copy a tree with its contents, in parallel",
		Long: `Make DST a copy of the directory or the file SRC. Each is a local path or FS:/PATH, and SRC may be
FS@SNAPSHOT:/PATH. A trailing slash has no effect. Write ./ before a local name with a colon.

sync keeps contents, holes, hard links, times, extended attributes and POSIX ACLs. It keeps owners if
root runs it. It skips a file whose size and modification time are equal, so a second run copies only
changes, and continues an interrupted one. A file gets its name only when it is complete.

An entry that fails is reported and skipped, and the exit code is 1. Run sync as the mounts' user, on
a machine that has their data directory.`,
		Example: `  rangefs sync /mnt/filer/show1 show1:/ --data-dir /mnt/storage/rangefs
  rangefs sync --delete --verify /mnt/filer/show1 show1:/
  rangefs sync show1@before-relight:/shots/010 show1:/shots/010.restored`,
		Args: cobra.ExactArgs(2),
		RunE: options.runWithSession(func(ctx context.Context, s *session, arguments []string) (err error) {
			if destination, err := parseRemotePath(arguments[1]); err == nil && strings.Contains(destination.fileSystemName, "@") {
				return newUsageError("invalid destination %q: a snapshot is read-only", arguments[1])
			}
			if slices.Contains(arguments, "") {
				return newUsageError("SRC and DST must not be empty")
			}
			var closeSource, closeDestination func()
			if config.Source, closeSource, err = s.openSyncLocation(ctx, arguments[0], storage.Config{DataDirectory: sourceDataDirectory, IsReadOnly: true}); err != nil {
				return err
			}
			defer closeSource()
			destinationStorage.IsReadOnly = config.IsDryRun
			if config.Destination, closeDestination, err = s.openSyncLocation(ctx, arguments[1], destinationStorage); err != nil {
				return err
			}
			defer closeDestination()
			// A restore from a backup follows a loss of objects, which changes neither sizes nor times.
			config.Verifies = config.Verifies || sourceDataDirectory != "" && config.Destination.IsInRangeFS()
			config.OnError, config.OnChange = s.reportError, func(action treesync.Action, path string) {
				if isVerbose || config.IsDryRun {
					s.printSyncChange(action, path)
				}
			}
			s.reduceCollections()
			return runSync(ctx, s.console, config)
		}),
	}
	flags := command.Flags()
	flags.BoolVarP(&config.IsDryRun, "dry-run", "n", false, "list the changes, and make none")
	flags.BoolVar(&config.Deletes, "delete", false, "delete what SRC lacks")
	flags.BoolVar(&config.Verifies, "verify", false, "compare the bytes of every file, also of each new copy")
	flags.BoolVarP(&config.OneFileSystem, "one-file-system", "x", false, "do not enter the mount points below SRC and DST")
	flags.BoolVarP(&isVerbose, "verbose", "v", false, "list the changes")
	flags.StringVar(&sourceDataDirectory, "source-data-dir", "", "the data directory `DIR` of SRC, or a backup of it (default: the mounts' own path)")
	addStorageFlags(command, &destinationStorage)
	return command
}

// openSyncLocation takes an argument for a local path unless it has the form FS:/PATH.
func (s *session) openSyncLocation(ctx context.Context, argument string, config storage.Config) (_ *treesync.Location, release func(), _ error) {
	if _, err := parseRemotePath(argument); err != nil {
		location, err := treesync.OpenLocal(argument)
		return location, func() { location.Close() }, err
	}
	target, err := s.openPath(ctx, argument)
	if err != nil {
		return nil, nil, err
	}
	store, err := s.openSyncStore(ctx, target.fileSystem.WithoutSnapshot().WithCredentials(client.Credentials{}), config)
	if err != nil {
		return nil, nil, err
	}
	contentsConfig := contents.Config{Store: treesync.LimitOutage(store, s.timeout), IsReadOnly: config.IsReadOnly}
	if store == nil {
		contentsConfig.Store = object.NewMemory()
	}
	files := contents.New(target.fileSystem, contentsConfig)
	release = func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storeCloseTimeout)
		defer cancel()
		if _ = files.Close(ctx); store != nil { // Each file has reported its own failure.
			if err := store.Close(ctx); err != nil {
				s.reportError(fmt.Errorf("release the data directory of %q: %w", target.fileSystemName, err))
			}
		}
	}
	var storeDirectory string
	if store != nil && !store.IsBucket() {
		storeDirectory = store.Directory()
	}
	location, err := treesync.OpenRemote(ctx, target.fileSystem, files, storeDirectory, target.fileSystemName, target.path)
	if err != nil {
		release()
	}
	return location, release, err
}

// openSyncStore returns nil for a file system that has no store, and is only read.
func (s *session) openSyncStore(ctx context.Context, root *client.FileSystem, config storage.Config) (*storage.Store, error) {
	location, err := storage.FetchLocation(ctx, s.connection, root)
	switch {
	case err != nil:
		return nil, err
	case location.StoreID == "" && config.IsReadOnly:
		return nil, storage.CheckNoFormerImports(ctx, root)
	case location.StoreID != "" && !location.IsUpgraded && !config.IsReadOnly:
		return nil, fmt.Errorf("file system %q: %w", root.Name(), storage.ErrNotUpgraded)
	case config.DataDirectory == "" && (location.DataDirectory == "" || !location.IsOwner && !config.IsReadOnly):
		return nil, fmt.Errorf("file system %q has not used a data directory yet; pass it with --data-dir, or for SRC with --source-data-dir", root.Name())
	}
	config.DataDirectory = cmp.Or(config.DataDirectory, location.DataDirectory)
	return storage.Open(ctx, s.connection, root, config)
}

// printSyncChange uses standard error with --json, which allows one document on standard output.
func (c *console) printSyncChange(action treesync.Action, path string) {
	if c.isJSON {
		c.printNotice("%s %s", action, path)
		return
	}
	var buffer recordBuffer
	fmt.Fprintln(&buffer, action, c.formatName(path))
	_ = c.writeRecords(&buffer) // The summary fails too.
}

func runSync(ctx context.Context, console *console, config treesync.Config) error {
	var statistics treesync.Statistics
	start, counts := time.Now(), &statistics.ActionCounts
	stopProgress := console.startProgress(func(elapsed time.Duration) string {
		return fmt.Sprintf("checked %s, copied %d with %d MB", formatRate(statistics.EntryCount.Load(), elapsed), counts[treesync.ActionCopy].Load(), statistics.CopiedBytes.Load()/1e6)
	})
	err := treesync.Run(ctx, config, &statistics)
	if stopProgress(); err != nil {
		return err
	}
	elapsed := time.Since(start)
	result := syncDocument{
		EntryCount: statistics.EntryCount.Load(), CopiedCount: counts[treesync.ActionCopy].Load(), LinkedCount: counts[treesync.ActionLink].Load(),
		UpdatedCount: counts[treesync.ActionUpdate].Load(), DeletedCount: counts[treesync.ActionDelete].Load(),
		CopiedBytes: statistics.CopiedBytes.Load(), IsDryRun: config.IsDryRun, Seconds: elapsed.Seconds(),
	}
	format := "Checked %s: %d copied (%d bytes), %d linked, %d updated, %d deleted."
	if config.IsDryRun {
		format += " This dry run has changed nothing."
	}
	return console.printResult(result, format, formatRate(result.EntryCount, elapsed), result.CopiedCount, result.CopiedBytes, result.LinkedCount, result.UpdatedCount, result.DeletedCount)
}
