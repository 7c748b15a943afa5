package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

// readlinkConcurrency bounds the requests for the targets of the symbolic links of one page.
const readlinkConcurrency = 64

type lsOptions struct {
	isLong, showsInode, listsDirectoryItself bool
}

func newLsCommand(options *globalOptions) *cobra.Command {
	var ls lsOptions
	command := &cobra.Command{
		Use:   "ls [-l] FS:/PATH...",
		Short: "List directories",
		Long: `List directories in byte order, one entry per line, streamed page by page.

Names that start with a dot are always listed; "." and ".." never are. Owners are numeric.`,
		Example: `  rangefs ls show1:/shots
  rangefs ls -l show1:/shots/010 show1:/shots/020
  rangefs ls --json show1:/ | jq -r '.[].name'`,
		Args: cobra.MinimumNArgs(1),
		RunE: options.runWithSession(func(ctx context.Context, s *session, arguments []string) error {
			return s.finishRecords(s.applyToPaths(ctx, "ls", arguments, func(target remotePath) error {
				return ls.listPath(ctx, s, target, len(arguments) > 1)
			}))
		}),
	}
	flags := command.Flags()
	flags.BoolVarP(&ls.isLong, "long", "l", false, "print mode, link count, owner, group, size, time and link target")
	flags.BoolVarP(&ls.showsInode, "inode", "i", false, "print inode numbers")
	flags.BoolVarP(&ls.listsDirectoryItself, "directory", "d", false, "list a directory itself, not its entries")
	flags.BoolP("all", "a", false, "no effect: every entry is listed")
	flags.BoolP("almost-all", "A", false, "no effect: every entry is listed")
	return command
}

func (o *lsOptions) listPath(ctx context.Context, s *session, target remotePath, printsHeading bool) error {
	info, err := statPath(ctx, target, false)
	if err != nil {
		return err
	}
	if info.Attributes.Type() == inode.TypeSymlink && !o.isLong && !o.listsDirectoryItself {
		if resolved, err := statPath(ctx, target, true); err == nil && resolved.IsDir() {
			info = resolved
		} else if err != nil && !errors.Is(err, syscall.ENOENT) {
			return err
		}
	}
	if !info.IsDir() || o.listsDirectoryItself {
		single := newEntry(target, info)
		if !s.isJSON {
			single.name = single.path
		}
		return o.printEntries(ctx, s, target.fileSystem, []entry{single})
	}
	if printsHeading && !s.isJSON {
		var heading recordBuffer
		if s.stdout.hasOutput {
			heading.WriteByte('\n')
		}
		heading.WriteString(s.formatName(target.String()) + ":\n")
		if err := s.writeRecords(&heading); err != nil {
			return err
		}
	}
	listOptions := client.ListOptions{Limit: inode.MaxListingEntries, NamesOnly: !o.isLong && !s.isJSON}
	prefix := target.String()
	var entries []entry
	for page, err := range treewalk.ReadPages(ctx, target.fileSystem, info.Inode, listOptions) {
		if err != nil {
			return err
		}
		entries = entries[:0]
		for index := range page {
			listed := entry{name: page[index].Name(), inode: page[index].Inode, attributes: &page[index].Attributes}
			if s.isJSON {
				listed.path = treewalk.JoinPath(prefix, listed.name)
			}
			entries = append(entries, listed)
		}
		if err := o.printEntries(ctx, s, target.fileSystem, entries); err != nil {
			return err
		}
	}
	return nil
}

func (o *lsOptions) printEntries(ctx context.Context, s *session, fileSystem *client.FileSystem, entries []entry) error {
	if o.isLong {
		if err := readTargets(ctx, fileSystem, entries); err != nil {
			return err
		}
	}
	var buffer recordBuffer
	for index := range entries {
		e := &entries[index]
		if s.isJSON {
			buffer.appendJSON(e.buildDocument())
			continue
		}
		if o.showsInode {
			fmt.Fprintf(&buffer, "%13d ", e.inode)
		}
		// The columns have fixed widths, since the widest value is unknown until the last page.
		if a := e.attributes; o.isLong {
			fmt.Fprintf(&buffer, "%s %3d %5d %5d %12s %s ", formatMode(a.Mode), a.LinkCount, a.UID, a.GID,
				formatSize(a), formatTime(a.ModifyTime, "2006-01-02 15:04"))
		}
		buffer.WriteString(s.formatName(e.name))
		if e.target != "" {
			buffer.WriteString(" -> " + s.formatName(e.target))
		}
		buffer.WriteByte('\n')
	}
	return s.writeRecords(&buffer)
}

// readTargets sets the target of each symbolic link in entries that still exists.
func readTargets(ctx context.Context, fileSystem *client.FileSystem, entries []entry) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readlinkConcurrency)
	for index := range entries {
		if link := &entries[index]; link.attributes.Type() == inode.TypeSymlink {
			group.Go(func() (err error) {
				link.target, err = fileSystem.ReadlinkAt(ctx, link.inode, "")
				if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
					return treewalk.CheckFileSystemExists(ctx, fileSystem, err)
				}
				return err
			})
		}
	}
	return group.Wait()
}
