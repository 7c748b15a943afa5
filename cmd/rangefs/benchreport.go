package main

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
)

// maxWindowRows bounds the table of windows. A longer run shows evenly spaced ones.
const maxWindowRows = 12

// printBenchReport prints a report, and returns an error if the run had an error or a wrong answer.
func printBenchReport(options *globalOptions, report *bench.Report) error {
	if options.isJSON {
		return cmp.Or(options.printJSON(report), report.GetFailure())
	}
	var windows [][]string
	for index := 0; index < len(report.Windows); index += (len(report.Windows) + maxWindowRows - 1) / maxWindowRows {
		w := &report.Windows[index]
		windows = append(windows, []string{
			fmt.Sprint(w.StartSecond, "s"), formatFigure(w.TasksPerSecond), formatFigure(w.CreateP99Milliseconds), formatFigure(w.ReadP99Milliseconds),
			formatFigure(w.ServerCPUMicrosecondsPerTask), humanize.IBytes(w.ServerRSSBytes), humanize.IBytes(w.ServerDiskBytes), fmt.Sprint(w.GroupCount),
		})
	}
	printLines := func(lines ...string) error {
		for index, line := range lines {
			lines[index] = escapeMessage(line)
		}
		_, err := fmt.Fprintln(options.stdout, strings.Join(lines, "\n"))
		return err
	}
	return cmp.Or(
		printLines(append(describeBenchSetup(report), "")...),
		printOperations(options, report.Operations),
		printLines(""),
		options.printTable([]string{"WINDOW", "TASKS/S", "WRITE P99", "READ P99", "CPU µS/TASK", "RSS", "DISK", "GROUPS"}, windows),
		printLines(append([]string{""}, describeBenchResult(report)...)...),
		report.GetFailure(),
	)
}

func printOperations(options *globalOptions, operations []bench.OperationMetrics) error {
	var rows [][]string
	for _, o := range operations {
		rows = append(rows, []string{
			o.Name, fmt.Sprint(o.Count), formatFigure(o.P50Milliseconds), formatFigure(o.P99Milliseconds),
			formatFigure(o.P999Milliseconds), formatFigure(o.MaxMilliseconds),
		})
	}
	return options.printTable([]string{"CALL", "COUNT", "P50 MS", "P99 MS", "P99.9 MS", "MAX MS"}, rows)
}

// formatFigure keeps about three significant digits, and every digit of the integer part.
func formatFigure(value float64) string {
	switch {
	case value == 0 || value >= 100:
		return strconv.FormatFloat(value, 'f', 0, 64)
	case value >= 10:
		return strconv.FormatFloat(value, 'f', 1, 64)
	default:
		return strconv.FormatFloat(value, 'f', 2, 64)
	}
}

func describeBenchSetup(r *bench.Report) []string {
	s := &r.Settings
	load := "closed loop"
	if s.Rate > 0 {
		load = fmt.Sprintf("open loop at %g/s", s.Rate)
	}
	lines := []string{fmt.Sprintf("Workload:    %s, %s for %s; clients: %d, processes: %d, file systems: %d",
		s.Workload, load, s.Duration, s.ClientCount, r.ProcessCount, s.FileSystemCount)}
	if s.ShardCount > 1 {
		lines = append(lines, fmt.Sprintf("Shards:      %v of %d", r.ShardIndexes, s.ShardCount))
	}
	if r.ServerCount > 0 {
		cluster := fmt.Sprintf("Cluster:     servers: %d, managers: %d", r.ServerCount, r.ManagerCount)
		if local := r.Local; local != nil {
			cluster += fmt.Sprintf(", CPUs: %d of %d; data in %s (%s, on disk)",
				cmp.Or(local.ServerCPUCount, local.CPUCount), local.CPUCount, local.Directory, local.FileSystemType)
		}
		lines = append(lines, cluster)
	}
	return lines
}

func describeBenchResult(r *bench.Report) []string {
	unit := "operation"
	if r.Settings.Workload == "frames" {
		unit = "frame"
	}
	lines := []string{fmt.Sprintf("Throughput:  %s %ss/s", formatFigure(r.TasksPerSecond), unit)}
	cpu := fmt.Sprintf("clients %s µs", formatFigure(r.ClientCPUMicrosecondsPerTask))
	if r.ServerCount > 0 {
		lines[0] += fmt.Sprintf(", %s per server core", formatFigure(r.TasksPerServerCore))
		cpu = fmt.Sprintf("servers %s µs, %s", formatFigure(r.ServerCPUMicrosecondsPerTask), cpu)
	}
	lines = append(lines,
		fmt.Sprintf("CPU:         %s per %s", cpu, unit),
		fmt.Sprintf("Max stall:   %s ms; directory rename and rmdir %s ms", formatFigure(r.MaxStallMilliseconds), formatFigure(r.MaxDirectoryStallMilliseconds)))
	if r.ServerCount > 0 {
		lines = append(lines, fmt.Sprintf("Servers:     %d partitions added, %d elections, busiest at %.2f times the mean, %d unreachable",
			r.PartitionsAdded, r.ElectionCount, r.BusiestServerRatio, r.UnreachableNodeCount))
	}
	lines = append(lines, fmt.Sprintf("Files:       %d prefilled, %d created, %d verified afterwards", r.PrefilledCount, r.CreatedCount, r.VerifiedCount))
	if r.UndecidedInodeCount > 0 {
		lines = append(lines, fmt.Sprintf("             %d inode numbers were checked for duplicates only within their shard", r.UndecidedInodeCount))
	}
	if r.IsWithinLimits {
		lines = append(lines, "Limits:      all met")
	}
	for _, limit := range r.Limits {
		if !limit.IsMet {
			lines = append(lines, fmt.Sprintf("Missed:      %s: %s (limit %s)", limit.Name,
				strings.TrimSpace(fmt.Sprint(limit.Value, " ", limit.Unit)), strings.TrimSpace(fmt.Sprint(limit.Bound, " ", limit.Unit))))
		}
	}
	lines = append(lines, fmt.Sprintf("Checks:      %d errors, %d wrong answers", r.ErrorCount, r.WrongAnswerCount))
	for _, example := range r.ErrorExamples {
		lines = append(lines, "  error: "+example)
	}
	for _, example := range r.WrongAnswerExamples {
		lines = append(lines, "  wrong answer: "+example)
	}
	return lines
}
