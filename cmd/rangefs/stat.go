package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func newStatCommand(options *globalOptions) *cobra.Command {
	var followsSymlink bool
	command := &cobra.Command{
		Use:   "stat FS:/PATH...",
		Short: "Print the attributes of files",
		Example: `  rangefs stat show1:/shots/010/frame.0001.exr
  rangefs stat -L --json show1:/latest`,
		Args: cobra.MinimumNArgs(1),
		RunE: options.runWithSession(func(ctx context.Context, s *session, arguments []string) error {
			return s.finishRecords(s.applyToPaths(ctx, "stat", arguments, func(target remotePath) error {
				info, err := statPath(ctx, target, followsSymlink)
				if err != nil {
					return err
				}
				entries := []entry{newEntry(target, info)}
				if err := readTargets(ctx, target.fileSystem, entries); err != nil {
					return err
				}
				return printAttributes(s.console, &entries[0])
			}))
		}),
	}
	command.Flags().BoolVarP(&followsSymlink, "dereference", "L", false, "follow a final symbolic link")
	return command
}

func printAttributes(console *console, e *entry) error {
	if console.isJSON {
		return console.writeJSONRecord(e.buildDocument())
	}
	const layout = "2006-01-02 15:04:05.000000000 -0700"
	var buffer recordBuffer
	a := e.attributes
	fmt.Fprintf(&buffer, "  File: %s", console.formatName(e.path))
	if e.target != "" {
		fmt.Fprintf(&buffer, " -> %s", console.formatName(e.target))
	}
	fmt.Fprintf(&buffer, "\n  Type: %s\n Inode: %d\n  Size: %s\n Links: %d\n", inodeTypes[a.Type()].name, e.inode, formatSize(a), a.LinkCount)
	fmt.Fprintf(&buffer, "  Mode: %s (%s)\n Owner: %d:%d\n", formatOctalMode(a.Mode), formatMode(a.Mode), a.UID, a.GID)
	fmt.Fprintf(&buffer, "Access: %s\nModify: %s\nChange: %s\n",
		formatTime(a.AccessTime, layout), formatTime(a.ModifyTime, layout), formatTime(a.ChangeTime, layout))
	return console.writeRecords(&buffer)
}
