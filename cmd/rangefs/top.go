package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/tool/top"
)

const (
	topInterval = 2 * time.Second
	clearScreen = "\x1b[H\x1b[2J"
)

func newTopCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest file systems, partitions, directories and clients",
		Long: `Show the busiest file systems, partitions, directories and clients. On a terminal the report is
refreshed every two seconds; otherwise, and with --json or --once, it is printed once.

The rates of directories and clients are estimates from 1 in 64 requests of the last 5 to 10 seconds.`,
		Example: `  rangefs top
  rangefs top --json --limit 20 | jq '.clients[0]'`,
		Args: cobra.NoArgs,
	}
	limit := command.Flags().IntP("limit", "n", 5, "rows of each list")
	isOnce := command.Flags().Bool("once", false, "print one report, even on a terminal")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *limit < 1 || *limit > top.MaxLimit {
			return newUsageError("--limit is %d: expected 1 to %d", *limit, top.MaxLimit)
		}
		return nil
	}
	command.RunE = options.runWithClient(func(ctx context.Context, connection *client.Client, _ []string) error {
		collector, isRepeated := top.NewCollector(connection), options.isStdoutTerminal && !options.isJSON && !*isOnce
		for {
			collectContext, cancel := context.WithTimeout(ctx, options.timeout)
			report, err := collector.Collect(collectContext, *limit)
			cancel()
			switch {
			case isRepeated && ctx.Err() != nil:
				return nil
			case err != nil:
				return err
			case options.isJSON:
				return options.printJSON(report)
			case isRepeated:
				fmt.Fprint(options.stdout, clearScreen)
			}
			if err := printTopReport(options.console, report); err != nil || !isRepeated || clock.Sleep(ctx, topInterval) != nil {
				return err
			}
		}
	})
	return command
}

func printTopReport(output *console, report *top.Report) error {
	formatCount := func(count uint64) string { return humanize.Comma(int64(count)) }
	formatRequests := func(rate float64) string { return fmt.Sprintf("%10s", formatCount(uint64(rate+0.5))) }
	var fileSystems, partitions, directories, clients [][]string
	for _, row := range report.FileSystems {
		fileSystems = append(fileSystems, []string{formatRequests(row.RequestsPerSecond), row.Name, formatCount(row.InodeCount), formatCount(row.PartitionCount)})
	}
	for _, row := range report.Partitions {
		partitions = append(partitions, []string{formatRequests(row.RequestsPerSecond), fmt.Sprint(row.ID), row.FileSystem, row.Leader, formatCount(row.InodeCount)})
	}
	for _, row := range report.Directories {
		path := row.Path
		if path == "" {
			path = fmt.Sprintf("(inode %d)", row.Inode)
		}
		directories = append(directories, []string{formatRequests(row.RequestsPerSecond), row.FileSystem + ":" + path})
	}
	for _, row := range report.Clients {
		clients = append(clients, []string{formatRequests(row.RequestsPerSecond), row.Host, fmt.Sprint(row.UID), row.FileSystem})
	}
	fmt.Fprintf(output.stdout, "%s requests/s\n", formatCount(uint64(report.RequestsPerSecond)))
	if count := len(report.MissingServers); count != 0 {
		fmt.Fprintf(output.stdout, "Servers that did not answer: %d. See 'rangefs status'.\n", count)
	}
	for _, table := range []struct {
		header []string
		rows   [][]string
	}{
		{[]string{"REQUESTS/S", "FILE SYSTEM", "INODES", "PARTITIONS"}, fileSystems},
		{[]string{"REQUESTS/S", "PARTITION", "FILE SYSTEM", "LEADER", "INODES"}, partitions},
		{[]string{"REQUESTS/S", "DIRECTORY"}, directories},
		{[]string{"REQUESTS/S", "CLIENT", "UID", "FILE SYSTEM"}, clients},
	} {
		fmt.Fprintln(output.stdout)
		if err := output.printTable(table.header, table.rows); err != nil {
			return err
		}
	}
	return nil
}
