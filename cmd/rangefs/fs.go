package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/gc"
)

type fileSystemDocument struct {
	Name                     string  `json:"name"`
	ID                       uint64  `json:"id"`
	PartitionThreshold       uint64  `json:"partition_threshold"`
	PartitionBytes           uint64  `json:"partition_bytes"`
	RangeSize                uint64  `json:"range_size"`
	OpenPartitions           uint32  `json:"open_partitions"`
	InodeQuota               uint64  `json:"inode_quota"`
	ContentsRetentionSeconds uint64  `json:"contents_retention_seconds"`
	TrashRetentionSeconds    uint64  `json:"trash_retention_seconds"`
	RouteVersion             uint64  `json:"route_version"`
	PartitionCount           uint64  `json:"partition_count"`
	OpenPartitionCount       uint64  `json:"open_partition_count"`
	InodeCount               uint64  `json:"inode_count"`
	MetadataBytes            uint64  `json:"metadata_bytes"`
	RequestsPerSecond        float64 `json:"requests_per_second"`
}

func buildFileSystemDocument(info *pb.FileSystemInfo) fileSystemDocument {
	settings := info.GetSettings()
	trashRetention := uint64(inode.DefaultTrashRetention / time.Second)
	if settings != nil && settings.TrashRetentionSeconds != nil {
		trashRetention = *settings.TrashRetentionSeconds
	}
	return fileSystemDocument{
		Name: info.Name, ID: info.Id, PartitionThreshold: settings.GetThresholdInodes(), PartitionBytes: settings.GetThresholdBytes(),
		RangeSize: settings.GetRangeSize(), OpenPartitions: settings.GetOpenPartitions(), RouteVersion: info.RouteVersion,
		PartitionCount: info.PartitionCount, OpenPartitionCount: info.OpenPartitionCount, InodeCount: info.InodeCount,
		MetadataBytes: info.SizeBytes, RequestsPerSecond: info.RequestsPerSecond, InodeQuota: settings.GetInodeQuota(),
		ContentsRetentionSeconds: uint64(gc.GetRetention(settings) / time.Second), TrashRetentionSeconds: trashRetention,
	}
}

func newFsCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("fs", "Create, list, change and delete file systems",
		newFsCreateCommand(options), newFsListCommand(options), newFsSetCommand(options), newFsDeleteCommand(options), newFsAcceptCommand(options),
		newFsUpgradeContentsCommand(options))
}

// addFileSystemFlags defines the flags that fs create and fs set share, and returns their names.
func addFileSystemFlags(command *cobra.Command, settings *pb.FileSystemSettings) []string {
	flags := command.Flags()
	flags.Uint64Var(&settings.ThresholdInodes, "partition-threshold", 0, "seal a partition and start a successor at `N` inodes (initially 1000000)")
	var thresholdBytes byteSize
	flags.Var(&thresholdBytes, "partition-bytes", "the same at this size of its metadata (initially 256MiB)")
	flags.Uint64Var(&settings.RangeSize, "range-size", 0, "grant `N` inode numbers to a partition at a time (initially 2^36)")
	flags.Uint32Var(&settings.OpenPartitions, "open-partitions", 0, "keep `N` partitions open; 0 follows the load")
	inodeQuota := flags.Uint64("inode-quota", 0, "refuse creates with EDQUOT at `N` inodes; 0 for no quota")
	flags.Duration("contents-retention", 0, "keep deleted and overwritten contents on the storage for this `DURATION` (initially 24h)")
	flags.Duration("trash-retention", 0, "keep removed files restorable for this `DURATION`; 0 turns the trash off (initially 24h)")
	positiveFlags := []string{"partition-threshold", "range-size"}
	command.PreRunE = func(*cobra.Command, []string) error {
		settings.ThresholdBytes = uint64(thresholdBytes)
		if flags.Changed("inode-quota") {
			settings.InodeQuota = inodeQuota
		}
		for name, seconds := range map[string]**uint64{"contents-retention": &settings.ContentsRetentionSeconds, "trash-retention": &settings.TrashRetentionSeconds} {
			if retention, _ := flags.GetDuration(name); retention < 0 || retention%time.Second != 0 {
				return newUsageError("--%s is %s: expected 0 or more whole seconds", name, retention)
			} else if flags.Changed(name) {
				*seconds = new(uint64(retention / time.Second))
			}
		}
		for _, name := range positiveFlags {
			if flag := flags.Lookup(name); flag.Changed && flag.Value.String() == "0" {
				return newUsageError("--%s is 0: expected a positive number", name)
			}
		}
		return nil
	}
	return append(positiveFlags, "partition-bytes", "open-partitions", "inode-quota", "contents-retention", "trash-retention")
}

func newFsCreateCommand(options *globalOptions) *cobra.Command {
	settings := &pb.FileSystemSettings{RootUid: uint32(os.Geteuid()), RootGid: uint32(os.Getegid())}
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a file system",
		Long:  "Create a file system, and wait until it serves. The caller owns its root directory.",
		Example: `  rangefs fs create show1
  rangefs fs create small --partition-threshold 1000 --open-partitions 2`,
		Args: cobra.ExactArgs(1),
		RunE: options.runWithAdmin(func(ctx context.Context, managers *admin.Client, arguments []string) error {
			info, err := managers.CreateFileSystem(ctx, arguments[0], settings)
			if err != nil {
				return err
			}
			// A manager of an earlier release drops them.
			if cmp.Or(settings.ContentsRetentionSeconds, settings.TrashRetentionSeconds) != nil && cmp.Or(info.Settings.ContentsRetentionSeconds, info.Settings.TrashRetentionSeconds) == nil {
				return fmt.Errorf("file system %q was created without its retention, which needs cluster version 3; use 'rangefs fs set' after the upgrade", info.Name)
			}
			return options.printResult(buildFileSystemDocument(info), "Created file system %s.", info.Name)
		}),
	}
	addFileSystemFlags(command, settings)
	return command
}

func newFsSetCommand(options *globalOptions) *cobra.Command {
	settings := &pb.FileSystemSettings{}
	command := &cobra.Command{
		Use:     "set NAME FLAG...",
		Short:   "Change the settings of a file system",
		Example: "  rangefs fs set show1 --open-partitions 64",
		Args:    cobra.ExactArgs(1),
	}
	command.RunE = options.runWithAdmin(func(ctx context.Context, managers *admin.Client, arguments []string) error {
		resetsOpenPartitions := command.Flags().Changed("open-partitions") && settings.OpenPartitions == 0
		info, err := managers.SetFileSystem(ctx, arguments[0], settings, resetsOpenPartitions)
		if err != nil {
			return err
		}
		return options.printResult(buildFileSystemDocument(info), "Changed file system %s.", info.Name)
	})
	command.MarkFlagsOneRequired(addFileSystemFlags(command, settings)...)
	return command
}

// incompleteCountNotice applies because a new leader of the managers learns a count only from the partition's leader.
const incompleteCountNotice = "The inode count and the size may omit the partitions without a leader."

func newFsListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the file systems",
		Example: "  rangefs fs list --json | jq -r '.[].name'",
		Args:    cobra.NoArgs,
		RunE: options.runWithAdmin(func(ctx context.Context, managers *admin.Client, _ []string) error {
			fileSystems, err := managers.ListFileSystems(ctx)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(fileSystems, (*pb.FileSystemInfo).GetHasUnavailablePartition) {
				options.printNotice(incompleteCountNotice)
			}
			documents, rows := []fileSystemDocument{}, [][]string{}
			for _, info := range fileSystems {
				d := buildFileSystemDocument(info)
				documents = append(documents, d)
				quota := ""
				if d.InodeQuota != 0 {
					quota = fmt.Sprint(d.InodeQuota)
				}
				rows = append(rows, []string{d.Name, fmt.Sprint(d.InodeCount), quota, humanize.IBytes(d.MetadataBytes), fmt.Sprint(d.PartitionCount),
					fmt.Sprint(d.OpenPartitionCount), fmt.Sprint(d.PartitionThreshold), fmt.Sprintf("%.0f", d.RequestsPerSecond)})
			}
			return options.printList(documents, []string{"NAME", "INODES", "QUOTA", "METADATA", "PARTITIONS", "OPEN", "THRESHOLD", "REQUESTS/S"}, rows)
		}),
	}
}

type nameDocument struct {
	Name string `json:"name"`
}

func newFsAcceptCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "accept NAME",
		Short: "Let clients open a file system whose load is unverified",
		Long: `Let clients open a file system of which a rebuild of the managers could not tell whether its load had
finished. Accept it only if 'rangefs load' reported success. Otherwise delete it, and load the dump again.`,
		Example: "  rangefs fs accept show1",
		Args:    cobra.ExactArgs(1),
		RunE: options.runWithAdmin(func(ctx context.Context, managers *admin.Client, arguments []string) error {
			if err := managers.AcceptFileSystem(ctx, arguments[0]); err != nil {
				return err
			}
			return options.printResult(nameDocument{arguments[0]}, "Accepted file system %s. Check it with 'rangefs fsck %[1]s'.", arguments[0])
		}),
	}
}
