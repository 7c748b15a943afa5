// Command table prints, in Markdown, where the time of one run of test/scale/machine.sh went.
//
//	table [flags] RUN_NAME OUTPUT_DIRECTORY...
//
// Each OUTPUT_DIRECTORY is that of one machine, and its base name is the machine's host name.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
)

// interval is the part of a run that the tables describe, in Unix seconds.
type interval struct{ start, end float64 }

// run is the merged output of all machines.
type run struct {
	interval
	frameRate float64
	machines  []*machine
	// report is nil if the load did not come from 'rangefs bench'.
	report *bench.Report
}

func main() {
	var r run
	flag.Float64Var(&r.start, "start", 0, "start of the interval, in Unix seconds (default: that of the measurement)")
	flag.Float64Var(&r.end, "end", 0, "end of the interval, in Unix seconds (default: that of the measurement)")
	flag.Float64Var(&r.frameRate, "frame-rate", 0, "frames per second in the interval (default: that of the shards' reports)")
	flag.Parse()
	if err := r.load(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "table:", err)
		os.Exit(1)
	}
	if r.report != nil {
		r.printCalls()
		r.printShards()
		r.printPhases()
	}
	r.printMachineShares()
	r.printRoundTrips()
	if r.report != nil {
		r.printServers()
	}
	r.printSlowestMachines()
}

func (r *run) load(arguments []string) error {
	if len(arguments) < 2 {
		return errors.New("usage: table [flags] RUN_NAME OUTPUT_DIRECTORY [OUTPUT_DIRECTORY...]")
	}
	var shards []*bench.Report
	for _, directory := range arguments[1:] {
		m, err := loadMachine(directory, arguments[0])
		if err != nil {
			return fmt.Errorf("load %s: %w", directory, err)
		}
		r.machines = append(r.machines, m)
		if m.shard != nil {
			shards = append(shards, m.shard)
		}
	}
	if len(shards) > 0 {
		var err error
		if r.report, err = bench.Merge(shards); err != nil {
			return err
		}
		if r.start == 0 {
			r.start = float64(r.report.StartTime.UnixMilli()) / 1000
			r.end = r.start + r.report.Settings.Duration.Seconds()
		}
		if r.frameRate == 0 {
			r.frameRate = r.report.TasksPerSecond
		}
	}
	if r.end <= r.start || r.frameRate <= 0 {
		return fmt.Errorf("run %q has no shard.json, so it needs -start, -end and -frame-rate", arguments[0])
	}
	for _, m := range r.machines {
		m.summarize(r.interval)
	}
	return nil
}

// selectMachines returns the machines of a role that have samples in the interval.
func (r *run) selectMachines(role string) []*machine {
	return slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return m.role != role || len(m.rates) == 0 })
}

func collectValues[T any](items []T, getValue func(T) float64) (values []float64) {
	for _, item := range items {
		values = append(values, getValue(item))
	}
	return values
}

// getQuantile sorts values. It returns zero if there are none.
func getQuantile(values []float64, quantile float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[min(int(quantile*float64(len(values))), len(values)-1)]
}

func computeSum(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func printHeader(columns ...string) {
	fmt.Printf("\n| %s |\n%s|\n", strings.Join(columns, " | "), strings.Repeat("|---", len(columns)))
}

// printRow prints floating-point cells with at least three significant digits.
func printRow(cells ...any) {
	for _, cell := range cells {
		format := "| %v "
		if value, isFloat := cell.(float64); isFloat && value >= 100 {
			format = "| %.0f "
		} else if isFloat {
			format = "| %.3g "
		}
		fmt.Printf(format, cell)
	}
	fmt.Println("|")
}
