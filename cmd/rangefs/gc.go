package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
	"github.com/mulberry-render-works/rangefs/internal/tool/gc"
)

// gcFlags are the flags of rangefs gc.
type gcFlags struct {
	gc.Options
	storage                       storage.Config
	releasedHold                  string
	migrates, isFileSystemDeleted bool
}

type gcDocument struct {
	gc.Summary
	MigratedFileCount uint64 `json:"migrated_file_count"`
}

func newGcCommand(options *globalOptions) *cobra.Command {
	var flags gcFlags
	var retention time.Duration
	command := &cobra.Command{
		Use:   "gc FS",
		Short: "Free the storage of deleted and overwritten contents",
		Long: `Delete the objects that no file has referenced for the file system's contents retention.

Writable mounts do that by themselves, so this command is for a file system without one, and for its flags.
It can run beside mounts, as their user. With --retention 0 it frees all space now: earlier dumps without
a hold then lack contents, and programs that still read a deleted file get an error.`,
		Example: `  rangefs gc show1 --retention 0
  rangefs gc show1 --sweep
  rangefs gc show1 --release nightly
  rangefs gc show1 --deleted-file-system --data-dir /mnt/storage/rangefs`,
		Args: cobra.ExactArgs(1),
	}
	command.RunE = options.runWithCluster(func(ctx context.Context, cluster cut.Cluster, arguments []string) error {
		name := arguments[0]
		if command.Flags().Changed("retention") {
			flags.Retention, flags.ExpiresRemovedFiles = &retention, retention == 0
		}
		switch {
		case retention < 0:
			return newUsageError("--retention is %s: expected 0 or more", retention)
		case flags.DeletesLostContents && !flags.Sweeps:
			return newUsageError("--delete-lost-contents needs --sweep")
		case flags.isFileSystemDeleted && flags.storage.DataDirectory == "":
			return newUsageError("--deleted-file-system needs --data-dir")
		case flags.isFileSystemDeleted:
			return deleteStore(ctx, options, flags.storage.DataDirectory, name)
		}
		return options.runAsRoot(ctx, name, func(connection *client.Client, fileSystem *client.FileSystem) error {
			if !command.Flags().Changed("release") {
				return collectGarbage(ctx, options, cluster, connection, fileSystem, flags)
			}
			if err := (gc.Holds{Cluster: connection, FileSystem: fileSystem}).Release(ctx, flags.releasedHold); err != nil {
				return err
			}
			return options.printResult(holdDocument{name, flags.releasedHold}, "Released hold %s of %s.", flags.releasedHold, name)
		})
	})
	addStorageFlags(command, &flags.storage)
	command.Flags().DurationVar(&retention, "retention", 0, "keep unreferenced objects for this `DURATION` (default: the file system's --contents-retention)")
	command.Flags().BoolVar(&flags.Sweeps, "sweep", false, "list all objects, to find those that a crashed writer has not committed")
	command.Flags().BoolVar(&flags.DeletesLostContents, "delete-lost-contents", false, "let --sweep delete the contents whose files a recovery or a load has lost")
	command.Flags().BoolVar(&flags.migrates, "migrate", false, "rewrite the content files of earlier releases as objects with checksums")
	command.Flags().StringVar(&flags.releasedHold, "release", "", "only release the hold `NAME` of 'rangefs dump --hold'")
	command.Flags().BoolVar(&flags.isFileSystemDeleted, "deleted-file-system", false, "delete all contents of a deleted file system; FS is its name or its store id")
	for _, flag := range []string{"retention", "sweep", "migrate"} {
		command.MarkFlagsMutuallyExclusive("release", "deleted-file-system", flag)
	}
	return command
}

func addStorageFlags(command *cobra.Command, config *storage.Config) {
	command.Flags().StringVar(&config.DataDirectory, "data-dir", "", "the mounts' data directory `DIR` on this machine, or s3://BUCKET/PREFIX (default: their own)")
	command.Flags().StringVar(&config.AdoptionToken, "adopt-data-dir", "", "use a data directory despite the refusal that named `TOKEN`")
}

func collectGarbage(ctx context.Context, options *globalOptions, cluster cut.Cluster, connection *client.Client, fileSystem *client.FileSystem, flags gcFlags) (err error) {
	name, document := fileSystem.Name(), gcDocument{Summary: gc.Summary{Holds: []string{}}}
	location, err := storage.FetchLocation(ctx, connection, fileSystem)
	switch {
	case err != nil:
		return err
	case location.StoreID == "":
		if err := checkStoreID(ctx, cluster, connection, fileSystem); err != nil {
			return err
		}
		return options.printResult(document, "File system %s has no contents.", name)
	case !location.IsUpgraded:
		return fmt.Errorf("file system %q: %w", name, storage.ErrNotUpgraded)
	case !location.IsOwner && flags.storage.DataDirectory == "":
		return fmt.Errorf("file system %q has not used a data directory yet; pass the one that it is to own with --data-dir", name)
	}
	flags.storage.DataDirectory = cmp.Or(flags.storage.DataDirectory, location.DataDirectory)
	store, err := storage.Open(ctx, connection, fileSystem, flags.storage)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, store.Close(context.WithoutCancel(ctx))) }()
	var migrationError error
	if flags.migrates {
		document.MigratedFileCount, migrationError = gc.Migrate(ctx, cluster, store)
		options.printNotice("Rewrote the contents of %d files.", document.MigratedFileCount)
	}
	if document.Summary, err = gc.Collect(ctx, store, flags.Options); err != nil || migrationError != nil {
		return errors.Join(migrationError, err)
	}
	if len(document.Holds) > 0 {
		options.printNotice("Holds stop all deletions until 'rangefs gc %s --release NAME': %s.", name, strings.Join(document.Holds, ", "))
	}
	if document.HasUncheckedRecovery {
		options.printNotice("A recovery stops all deletions until 'rangefs fsck %s --link-orphans'.", name)
	}
	return options.printResult(document, "Deleted %d objects of %s; %d unreferenced objects are still kept.", document.DeletedObjectCount, name, document.WaitingObjectCount)
}

// checkStoreID fails if files have objects although the root names no store. Only after a recovery or a load does it read all metadata.
func checkStoreID(ctx context.Context, cluster cut.Cluster, connection *client.Client, fileSystem *client.FileSystem) error {
	if location, err := storage.FetchLocation(ctx, connection, fileSystem); err != nil || location.StoreID != "" {
		return err
	}
	state, err := fileSystem.ListGarbage(ctx, client.RootInode, nil, 1)
	if errors.Is(err, syscall.ENOTSUP) { // Below cluster version 3, nothing records a recovery.
		return nil
	} else if err != nil || state.HistoryID == 0 {
		return err
	}
	return cut.VisitTables(ctx, cluster, fileSystem.ID(), func(_ context.Context, tables *namespace.Tables) error {
		if tables.HasObjects() {
			return fsck.NewLostStoreError(fileSystem.Name())
		}
		return nil
	})
}

type deletedStoreDocument struct {
	Directory string `json:"directory"`
}

func deleteStore(ctx context.Context, options *globalOptions, dataDirectory, name string) error {
	connection, err := options.dialAsRoot(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	path, err := storage.DeleteStore(ctx, connection, dataDirectory, name)
	if err != nil {
		return err
	}
	return options.printResult(deletedStoreDocument{path}, "Deleted %s.", path)
}
