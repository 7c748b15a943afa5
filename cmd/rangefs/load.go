package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
)

func newLoadCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "load FS FILE",
		Short: "Restore a dump as a new file system",
		Long: `Create the file system FS from a dump in FILE, or with - on standard input.

It has the inode numbers and the settings of the dump, and becomes visible only when it is complete.
A truncated or damaged dump is refused and leaves nothing behind.`,
		Example: `  rangefs load show1-restored /backup/show1.dump
  zstd -dc show1.dump.zst | rangefs load show1 -`,
		Args: cobra.ExactArgs(2),
		RunE: options.runWithCluster(func(ctx context.Context, cluster cut.Cluster, arguments []string) error {
			name, input := arguments[0], options.stdin
			if arguments[1] != standardStream {
				file, err := os.Open(arguments[1])
				if err != nil {
					return err
				}
				defer file.Close()
				input = file
			} else if options.isStdinTerminal {
				return newUsageError("a dump is binary: with FILE -, standard input must not be a terminal")
			}
			transferOptions, finish := startTransfer(options, "loaded")
			var loaded contents.LoadedDump
			transferOptions.OnLayout = loaded.AddLayout
			transferOptions.OnLoaded = func(header *pb.DumpHeader) error {
				loaded.Header = header
				// The file system is visible, so a signal must not leave it without this record.
				if err := recordRestore(context.WithoutCancel(ctx), options, name, loaded); err != nil {
					return fmt.Errorf("file system %q was loaded without the time of its dump, which mounts need; delete it and load again: %w", name, err)
				}
				return nil
			}
			summary, err := dump.Load(ctx, cluster, name, input, transferOptions)
			if result := finish(summary); err == nil {
				return options.printResult(summary, "Loaded %s: %s.", name, result)
			}
			return err
		}),
	}
}

func recordRestore(ctx context.Context, options *globalOptions, name string, loaded contents.LoadedDump) error {
	return options.runAsRoot(ctx, name, func(connection *client.Client, fileSystem *client.FileSystem) error {
		return contents.RecordRestore(ctx, connection, fileSystem, loaded)
	})
}

// runAsRoot calls run with the file system called name and the credentials that the data layer's attributes require.
func (o *globalOptions) runAsRoot(ctx context.Context, name string, run func(*client.Client, *client.FileSystem) error) error {
	config := o.getClientConfig()
	config.Credentials, config.DisablePathCache = &client.Credentials{}, true
	connection, err := client.Dial(ctx, config)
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
