package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/gc"
	"github.com/mulberry-render-works/rangefs/internal/tool/upgrade"
)

const (
	// detailTimeout bounds the reads that only add detail to the output of a command.
	detailTimeout     = 2 * time.Second
	detailParallelism = 64
)

// dialAsRoot returns a client with the credentials that the records of the contents require.
func (o *globalOptions) dialAsRoot(ctx context.Context) (*client.Client, error) {
	config := o.getClientConfig()
	config.Credentials = &client.Credentials{}
	return client.Dial(ctx, config)
}

// runAsRoot calls run with the file system called name, through dialAsRoot.
func (o *globalOptions) runAsRoot(ctx context.Context, name string, run func(*client.Client, *client.FileSystem) error) error {
	connection, err := o.dialAsRoot(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	fileSystem, err := connection.OpenFileSystem(ctx, name)
	if err != nil {
		return err
	}
	return run(connection, fileSystem)
}

func newFsUpgradeContentsCommand(options *globalOptions) *cobra.Command {
	var upgradeOptions upgrade.Options
	command := &cobra.Command{
		Use:   "upgrade-contents NAME",
		Short: "Let this release write the contents that earlier mounts have written",
		Long: `Make the contents of a file system immutable objects. Until then, mounts of this release are read-only.

End every mount of the file system first, and run this command as their user. It copies no data. Afterwards,
mounts of earlier releases are refused, and there is no way back. After a failure, repeat it.

A file that has a size, but that no mount has written, is either sparse or was imported by release d5f92b9,
and then has no contents. Its reads fail with EIO, unless you pass --assume-sparse-files, now or later.`,
		Example: "  rangefs fs upgrade-contents show1 --data-dir /mnt/storage/rangefs",
		Args:    cobra.ExactArgs(1),
		RunE: options.runWithCluster(func(ctx context.Context, cluster cut.Cluster, arguments []string) error {
			name := arguments[0]
			return options.runAsRoot(ctx, name, func(connection *client.Client, fileSystem *client.FileSystem) error {
				summary, err := upgrade.Run(ctx, cluster, connection, fileSystem, upgradeOptions)
				if err != nil {
					return err
				}
				if summary.UndecidedFileCount > 0 {
					options.printNotice("%d files have a size but were never written, and give EIO; 'rangefs fsck %s' lists them. If they are sparse, "+
						"and not from an import by release d5f92b9, repeat this command with --assume-sparse-files.", summary.UndecidedFileCount, name)
				}
				if summary.WasUpgraded {
					return options.printResult(summary, "The contents of %s need no upgrade.", name)
				}
				return options.printResult(summary, "Upgraded the contents of %s.", name)
			})
		}),
	}
	addStorageFlags(command, &upgradeOptions.Config)
	command.Flags().BoolVar(&upgradeOptions.AcceptsUnverified, "accept-unverified-contents", false,
		"use the content files as they are, although a restore or a rollback may have left them earlier or later than the metadata")
	command.Flags().BoolVar(&upgradeOptions.AssumesSparseFiles, "assume-sparse-files", false, "let files that were never written read as zeros")
	return command
}

// describeRemainingContents returns the notice for the deletion of a file system, or nothing if that has no contents of its own.
func describeRemainingContents(ctx context.Context, connection *client.Client, name string) string {
	ctx, cancel := context.WithTimeout(ctx, detailTimeout)
	defer cancel()
	var location storage.Location
	fileSystem, err := connection.OpenFileSystem(ctx, name)
	if err == nil {
		location, err = storage.FetchLocation(ctx, connection, fileSystem.WithCredentials(client.Credentials{}))
	}
	if err == nil && (location.StoreID == "" || location.IsUpgraded && !location.IsOwner) {
		return ""
	}
	return fmt.Sprintf("Any contents stay on the storage, where a dump may need them. To free them, run: rangefs gc %s --deleted-file-system --data-dir %s",
		cmp.Or(location.StoreID, name), cmp.Or(location.DataDirectory, "DIR"))
}

type holdDocument struct {
	FileSystem string `json:"file_system"`
	Name       string `json:"name"`
}

// listHolds omits the file systems that do not respond in time, or that the certificate does not cover.
func (o *globalOptions) listHolds(ctx context.Context) []holdDocument {
	ctx, cancel := context.WithTimeout(ctx, detailTimeout)
	defer cancel()
	documents := []holdDocument{}
	connection, err := o.dialAsRoot(ctx)
	if err != nil {
		return documents
	}
	defer connection.Close()
	names, _ := connection.ListFileSystems(ctx)
	holds := make([][]string, len(names))
	var group errgroup.Group
	group.SetLimit(detailParallelism)
	for index, name := range names {
		group.Go(func() error {
			fileSystem, err := connection.OpenFileSystem(ctx, name)
			if err == nil {
				holds[index], err = gc.Holds{Cluster: connection, FileSystem: fileSystem}.List(ctx)
			}
			return err
		})
	}
	_ = group.Wait()
	for index, name := range names {
		for _, hold := range holds[index] {
			documents = append(documents, holdDocument{name, hold})
		}
	}
	return documents
}
