package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
)

func newQuotaCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("quota", "Limit the bytes and inodes below directories",
		newQuotaSetCommand(options), newQuotaListCommand(options), newQuotaRemoveCommand(options), newQuotaRecountCommand(options))
}

type quotaDocument struct {
	// Path is empty if the caller may not list an ancestor.
	Path       string `json:"path"`
	PathBase64 []byte `json:"path_base64,omitempty"`
	Inode      uint64 `json:"inode"`
	Size       uint64 `json:"size"`
	MaxSize    uint64 `json:"max_size"`
	InodeCount uint64 `json:"inode_count"`
	MaxInodes  uint64 `json:"max_inodes"`
}

func buildQuotaDocument(path string, usage client.DirectoryUsage) quotaDocument {
	return quotaDocument{path, getInvalidBytes(path), usage.Inode, usage.Bytes, usage.Quota.MaxBytes, usage.InodeCount, usage.Quota.MaxInodes}
}

func formatQuotaUse(used, limit uint64, format func(uint64) string) string {
	if limit == 0 {
		return format(used)
	}
	return fmt.Sprintf("%s of %s (%.0f%%)", format(used), format(limit), 100*float64(used)/float64(limit))
}

func (d quotaDocument) formatUse() (bytes, inodes string) {
	return formatQuotaUse(d.Size, d.MaxSize, humanize.IBytes), formatQuotaUse(d.InodeCount, d.MaxInodes, func(count uint64) string { return fmt.Sprint(count) })
}

// changeQuota returns the body of a command that passes the current quota of its argument to change.
func (o *globalOptions) changeQuota(operation string, change func(*client.Quota)) func(*cobra.Command, []string) error {
	return o.runWithSession(func(ctx context.Context, s *session, arguments []string) error {
		return s.applyToPaths(ctx, operation, arguments, func(target remotePath) error {
			usage, err := target.fileSystem.GetUsage(ctx, target.path)
			if err != nil {
				return err
			}
			change(&usage.Quota)
			if err := target.fileSystem.SetQuota(ctx, target.path, usage.Quota); err != nil {
				return err
			}
			document := buildQuotaDocument(target.String(), usage)
			bytes, inodes := document.formatUse()
			return s.printResult(document, "%s: size %s; inodes %s", target, bytes, inodes)
		})
	})
}

func newQuotaSetCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "set FS:/DIRECTORY FLAG...",
		Short: "Set the quota of a directory",
		Long: `Limit the sum of the file sizes, or the count of inodes, below a directory. A limit without a flag stays. Creates and
growth beyond it fail with EDQUOT, after a delay of a few seconds. It needs uid 0.`,
		Example: "  rangefs quota set show1:/seq010 --bytes 20TiB --inodes 5000000",
		Args:    cobra.ExactArgs(1),
	}
	flags := command.Flags()
	var maxBytes byteSize
	flags.Var(&maxBytes, "bytes", "the limit of the sum of file sizes; 0 for none")
	maxInodes := flags.Uint64("inodes", 0, "allow `N` files, directories and symbolic links; 0 for no limit")
	command.MarkFlagsOneRequired("bytes", "inodes")
	command.RunE = options.changeQuota("quota set", func(quota *client.Quota) {
		if flags.Changed("bytes") {
			quota.MaxBytes = uint64(maxBytes)
		}
		if flags.Changed("inodes") {
			quota.MaxInodes = *maxInodes
		}
	})
	return command
}

func newQuotaRemoveCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "remove FS:/DIRECTORY",
		Short:   "Remove the quota of a directory",
		Example: "  rangefs quota remove show1:/seq010",
		Args:    cobra.ExactArgs(1),
		RunE:    options.changeQuota("quota remove", func(quota *client.Quota) { *quota = client.Quota{} }),
	}
}

func newQuotaListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "list FS",
		Short:   "List the quotas of a file system with their usage",
		Example: "  rangefs quota list show1",
		Args:    cobra.ExactArgs(1),
		RunE: options.runWithFileSystem(func(ctx context.Context, fileSystem *client.FileSystem) error {
			quotas, err := fileSystem.ListQuotas(ctx)
			if err != nil {
				return err
			}
			documents, rows := []quotaDocument{}, [][]string{}
			for _, usage := range quotas {
				path, err := fileSystem.FindDirectoryPath(ctx, usage.Inode)
				if path = fileSystem.Name() + ":" + path; isErrno(err) {
					path = ""
				} else if err != nil {
					return err
				}
				documents = append(documents, buildQuotaDocument(path, usage))
			}
			slices.SortStableFunc(documents, func(a, b quotaDocument) int { return strings.Compare(a.Path, b.Path) })
			for _, d := range documents {
				bytes, inodes := d.formatUse()
				rows = append(rows, []string{options.formatName(d.Path), fmt.Sprint(d.Inode), bytes, inodes})
			}
			return options.printList(documents, []string{"DIRECTORY", "INODE", "SIZE", "INODES"}, rows)
		}),
	}
}

func newQuotaRecountCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "recount FS",
		Short: "Make the servers add up the usage of all directories again",
		Long: `Make the servers add up the usage of all directories again, in the background. Until they have, usage is too low.
'rangefs fsck --link-orphans' does this after a recovery. Run it after a restore of the servers' disks. It needs uid 0.`,
		Example: "  rangefs quota recount show1",
		Args:    cobra.ExactArgs(1),
		RunE: options.runWithFileSystem(func(ctx context.Context, fileSystem *client.FileSystem) error {
			if err := fileSystem.RecountUsage(ctx); err != nil {
				return err
			}
			return options.printResult(nameDocument{fileSystem.Name()}, "Started the recount of %s.", fileSystem.Name())
		}),
	}
}
