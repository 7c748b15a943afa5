package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

type statusDocument struct {
	Health                        health.Level             `json:"health"`
	Problems                      []health.Problem         `json:"problems"`
	ClusterID                     string                   `json:"cluster_id"`
	ClusterVersion                schema.Version           `json:"cluster_version"`
	Managers                      []managerDocument        `json:"managers"`
	ServerCount                   uint64                   `json:"server_count"`
	LiveServerCount               uint64                   `json:"live_server_count"`
	DrainingServerCount           uint64                   `json:"draining_server_count"`
	FileSystemCount               uint64                   `json:"file_system_count"`
	PartitionCount                uint64                   `json:"partition_count"`
	CreatingPartitionCount        uint64                   `json:"creating_partition_count"`
	UnavailablePartitionCount     uint64                   `json:"unavailable_partition_count"`
	UnderReplicatedPartitionCount uint64                   `json:"under_replicated_partition_count"`
	MovingPartitionCount          uint64                   `json:"moving_partition_count"`
	DeletingReplicaCount          uint64                   `json:"deleting_replica_count"`
	InodeCount                    uint64                   `json:"inode_count"`
	MetadataBytes                 uint64                   `json:"metadata_bytes"`
	RequestsPerSecond             float64                  `json:"requests_per_second"`
	Holds                         []holdDocument           `json:"holds"`
	ClientRules                   []clientRuleDocument     `json:"client_rules"`
	ShortenedTrashes              []shortenedTrashDocument `json:"shortened_trashes"`
}

func newStatusCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show whether anything is wrong, and what to do",
		Long: `Print the health of the cluster (healthy, degraded or unavailable), each problem with the action
to take, and totals. The exit code is 0 whenever the managers answer, and 75 if they do not.`,
		Example: `  rangefs status
  rangefs status --json | jq -e '.health == "healthy"'`,
		Args: cobra.NoArgs,
		RunE: options.runWithAdmin(func(ctx context.Context, managers *admin.Client, _ []string) error {
			document, err := readStatus(ctx, managers)
			if errors.Is(err, admin.ErrUnavailable) {
				if command := findConfirmationCommand(ctx, managers, nil); command != "" {
					return fmt.Errorf("%w. Rebooted daemons wait for some that are down. Start those or, if no disk was restored or rolled back, "+
						"list the disks, and repeat with --yes. For the list, run: %s", err, command)
				}
				return fmt.Errorf("%w. Check that a majority of %s is running and that --managers is right; running clients continue without managers",
					err, strings.Join(options.managers, ","))
			} else if err != nil {
				return err
			}
			document.Holds = options.listHolds(ctx)
			if options.isJSON {
				return options.printJSON(document)
			}
			_, err = fmt.Fprint(options.stdout, formatStatus(document))
			return err
		}),
	}
}

func readStatus(ctx context.Context, managers *admin.Client) (*statusDocument, error) {
	status, err := managers.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	servers, err := managers.ListServers(ctx)
	if err != nil {
		return nil, err
	}
	var confirmationCommand string
	if status.UnavailablePartitionCount > 0 {
		confirmationCommand = findConfirmationCommand(ctx, managers, servers.Servers)
	}
	level, problems := health.Diagnose(status, servers.Servers, confirmationCommand)
	return &statusDocument{
		Health: level, Problems: problems, ClusterID: formatID(status.ClusterId), Managers: buildManagerDocuments(status.Managers),
		ServerCount: status.ServerCount, LiveServerCount: status.LiveServerCount, DrainingServerCount: status.DrainingServerCount,
		FileSystemCount: status.FileSystemCount, PartitionCount: status.PartitionCount,
		CreatingPartitionCount: status.CreatingPartitionCount, UnavailablePartitionCount: status.UnavailablePartitionCount,
		UnderReplicatedPartitionCount: status.UnderReplicatedPartitionCount, MovingPartitionCount: status.MovingPartitionCount,
		DeletingReplicaCount: status.DeletingReplicaCount, InodeCount: status.InodeCount, MetadataBytes: status.SizeBytes,
		RequestsPerSecond: status.RequestsPerSecond, ClusterVersion: schema.DecodeVersion(status.ClusterVersion),
		ClientRules: buildClientRuleDocuments(status.ClientRules.GetRules()), ShortenedTrashes: buildShortenedTrashDocuments(servers.Servers),
	}, nil
}

func formatStatus(s *statusDocument) string {
	var text strings.Builder
	fmt.Fprintf(&text, "The cluster is %s.\n", s.Health)
	for _, problem := range s.Problems {
		fmt.Fprintf(&text, "- %s\n  Action: %s\n", escapeMessage(problem.Summary), escapeMessage(problem.Action))
	}
	liveManagerCount, leader := 0, "none"
	for _, manager := range s.Managers {
		if manager.IsLive {
			liveManagerCount++
		}
		if manager.IsLeader {
			leader = escapeMessage(manager.Name)
		}
	}
	fmt.Fprintf(&text, "\nCluster:       %s\n", s.ClusterID)
	fmt.Fprintf(&text, "Managers:      %d of %d up, leader %s\n", liveManagerCount, len(s.Managers), leader)
	fmt.Fprintf(&text, "Servers:       %d of %d up, %d draining\n", s.LiveServerCount, s.ServerCount, s.DrainingServerCount)
	fmt.Fprintf(&text, "File systems:  %d\n", s.FileSystemCount)
	fmt.Fprintf(&text, "Partitions:    %d (%d creating, %d moving)\n", s.PartitionCount, s.CreatingPartitionCount, s.MovingPartitionCount)
	fmt.Fprintf(&text, "Inodes:        %d (%s of metadata per replica)\n", s.InodeCount, humanize.IBytes(s.MetadataBytes))
	if s.UnavailablePartitionCount != 0 {
		fmt.Fprintf(&text, "               %s\n", incompleteCountNotice)
	}
	fmt.Fprintf(&text, "Requests:      %.0f/s\n", s.RequestsPerSecond)
	for _, hold := range s.Holds {
		fmt.Fprintf(&text, "Hold:          %q keeps all contents of %s until 'rangefs gc %[2]s --release NAME'\n", hold.Name, hold.FileSystem)
	}
	return text.String() + formatShortenedTrashes(s.ShortenedTrashes) + formatClientRules(s.ClientRules)
}

// formatID returns a random 64-bit id as a string, since a JSON number would lose its low bits.
func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// formatEnum returns the name of a protobuf enum value in lower case, without prefix.
func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}

func formatLiveness(isLive bool) string {
	if isLive {
		return "up"
	}
	return "down"
}
