package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

type waitingDiskDocument struct {
	Name        string   `json:"name"`
	Address     string   `json:"address"`
	Role        string   `json:"role"`
	Awaits      []string `json:"awaits"`
	IsConfirmed bool     `json:"confirmed"`
}

func newConfirmDisksCommand(options *globalOptions) *cobra.Command {
	var silentNames []string
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "confirm-disks --silent NAMES",
		Short: "Let rebooted daemons vote without one that is down",
		Long: `After a reboot, a replica votes only once the other voters have shown that its disk is not old. If one
of them is down, its partitions or the managers have no leader. Start that daemon if you can.

Otherwise this command lists the daemons that wait for it. With --yes you assert that none of the listed
disks has lost a synced write: by a restore, by a snapshot, or by a volatile write cache. If that is
false, acknowledged mutations can be lost. Nothing is asserted about the silent daemon, which may return.

The command needs no leader of the managers and no restart. A confirmation ends with its process.`,
		Example: `  rangefs confirm-disks --silent meta04
  rangefs confirm-disks --silent meta04,manager2 --yes`,
		Args: cobra.NoArgs,
		RunE: options.runWithAdmin(func(ctx context.Context, managers *admin.Client, _ []string) error {
			return confirmDisks(ctx, options, managers, strings.Fields(strings.Join(silentNames, " ")), isConfirmed)
		}),
	}
	command.Flags().StringSliceVar(&silentNames, "silent", nil, "`NAMES` or addresses of the managers and servers that are down")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the listed disks")
	return command
}

func confirmDisks(ctx context.Context, options *globalOptions, managers *admin.Client, silentNames []string, isConfirmed bool) error {
	survey, err := managers.SurveyDisks(ctx)
	if err != nil {
		return err
	}
	if command := health.FormatConfirmationCommand(survey.ListSilent()); len(silentNames) == 0 && command != "" {
		return newUsageError("--silent is empty: expected the daemons that are down, as in '%s'", command)
	} else if len(silentNames) == 0 {
		return newUsageError("--silent is empty, and no disk waits for a daemon that is down")
	}
	silentStoreIDs, err := survey.FindStores(silentNames)
	if err != nil {
		return err
	}
	waiting := survey.ListWaiting(silentStoreIDs)
	failures := make([]error, len(waiting))
	if isConfirmed {
		failures = managers.ConfirmDisks(ctx, waiting, silentStoreIDs)
	}
	documents, rows := []waitingDiskDocument{}, [][]string{}
	for index, state := range waiting {
		document := waitingDiskDocument{Name: survey.GetName(state.Store.StoreId), Address: state.Store.Address, Role: "server",
			IsConfirmed: isConfirmed && failures[index] == nil}
		if state.IsManager {
			document.Role = "manager"
		}
		for _, storeID := range state.AwaitedStoreIds {
			document.Awaits = append(document.Awaits, survey.GetName(storeID))
		}
		outcome := "waiting"
		if document.IsConfirmed {
			outcome = "confirmed"
		} else if failures[index] != nil {
			failures[index] = fmt.Errorf("confirm the disk of %q: %w", document.Name, failures[index])
		}
		documents = append(documents, document)
		rows = append(rows, []string{document.Name, document.Address, document.Role, strings.Join(document.Awaits, ","), outcome})
	}
	if err := options.printList(documents, []string{"NAME", "ADDRESS", "ROLE", "AWAITS", "DISK"}, rows); err != nil {
		return err
	}
	if len(waiting) == 0 {
		options.printNotice("No running daemon waits for %s.", strings.Join(silentNames, ","))
	} else if !isConfirmed {
		options.printNotice("Nothing was changed. Add --yes if none of these disks was restored, rolled back to a snapshot, or has a volatile write cache.")
	}
	return errors.Join(failures...)
}

// findConfirmationCommand returns the 'rangefs confirm-disks' for the daemons that wait after a reboot, or "". It takes
// a few seconds at most, and runs even if ctx has timed out while the managers had no leader. It marks the servers that answer.
func findConfirmationCommand(ctx context.Context, managers *admin.Client, servers []*pb.ServerInfo) string {
	survey, err := managers.SurveyDisks(context.WithoutCancel(ctx))
	if err != nil {
		return ""
	}
	survey.MarkAnswered(servers)
	survey.IgnoreStalled(servers)
	return health.FormatConfirmationCommand(survey.ListSilent())
}
