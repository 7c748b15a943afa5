package main

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mulberry-render-works/rangefs/test/scale/sample"
)

// slowestCount is the number of machines of each role that the last tables list.
const slowestCount = 4

var loadProgram = flag.String("program", "rangefs", "name of the executable of the daemons and clients")

func (r *run) printCalls() {
	report := r.report
	printHeader("Frames/s", "Write p99", "Read p99", "Errors", "Wrong answers", "Server µs per frame", "Client µs per frame", "Busiest server / mean", "Elections", "Groups")
	printRow(report.TasksPerSecond, report.CreateP99Milliseconds, report.ReadP99Milliseconds, report.ErrorCount, report.WrongAnswerCount,
		report.ServerCPUMicrosecondsPerTask, report.ClientCPUMicrosecondsPerTask, report.BusiestServerRatio, report.ElectionCount, report.GroupCount)
	printHeader("Call", "p50 (ms)", "p99", "p99.9", "Longest")
	for _, o := range report.Operations {
		printRow(o.Name, o.P50Milliseconds, o.P99Milliseconds, o.P999Milliseconds, o.MaxMilliseconds)
	}
}

// printShards shows whether the tail latency is that of all clients or of a few machines.
func (r *run) printShards() {
	machines := slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return m.shard == nil })
	printHeader("Per client machine (ms)", "Median", "90%", "Maximum")
	printSpread("Write p99", collectValues(machines, func(m *machine) float64 { return m.shard.CreateP99Milliseconds }))
	printSpread("Read p99", collectValues(machines, func(m *machine) float64 { return m.shard.ReadP99Milliseconds }))
}

func printSpread(name string, values []float64) {
	printRow(name, getQuantile(values, 0.5), getQuantile(values, 0.9), getQuantile(values, 1))
}

func (r *run) printPhases() {
	var names []string
	seconds, slowest := map[string][]float64{}, map[string]string{}
	add := func(name string, m *machine, value float64) {
		if len(seconds[name]) == 0 {
			names = append(names, name)
		}
		if len(seconds[name]) == 0 || value > slices.Max(seconds[name]) {
			slowest[name] = m.name
		}
		seconds[name] = append(seconds[name], value)
	}
	for _, m := range r.selectMachines("server") {
		add("start of the servers", m, m.eventTimes["the servers are ready"]-m.eventTimes["starting the servers"])
	}
	for _, m := range r.machines {
		if m.shard != nil {
			for _, phase := range m.shard.Phases {
				add(string(phase.Phase), m, phase.Seconds)
			}
		}
	}
	printHeader("Phase", "Half of the machines finished (s)", "90%", "All", "Last machine")
	for _, name := range names {
		format := func(quantile float64) string { return fmt.Sprintf("%.2f", getQuantile(seconds[name], quantile)) }
		printRow(name, format(0.5), format(0.9), format(1), slowest[name])
	}
}

func (r *run) printMachineShares() {
	printHeader("Mean (maximum) over the machines", "Servers", "Clients", "Managers")
	printMeasure := func(name string, getValue func(*machine) float64) {
		cells := []any{name}
		for _, role := range []string{"server", "client", "manager"} {
			values := collectValues(r.selectMachines(role), getValue)
			cells = append(cells, fmt.Sprintf("%.1f (%.1f)", computeSum(values)/float64(len(values)), getQuantile(values, 1)))
		}
		printRow(cells...)
	}
	printMeasure("CPU: the load, %", func(m *machine) float64 { return m.getCPUPercent(m.rates["running."+*loadProgram]) })
	printMeasure("CPU: other programs and kernel threads, %", func(m *machine) float64 {
		return m.getCPUPercent(m.rates.SumPrefix("running.") - m.rates["running."+*loadProgram])
	})
	printMeasure("CPU: interrupts, %", func(m *machine) float64 { return m.getCPUPercent(m.rates["cpu.irq"] + m.rates["cpu.softirq"]) })
	printMeasure("CPU: idle, %", func(m *machine) float64 { return m.getCPUPercent(m.rates["cpu.idle"] + m.rates["cpu.iowait"]) })
	printMeasure("CPU: stolen, %", func(m *machine) float64 { return m.getCPUPercent(m.rates["cpu.steal"]) })
	printMeasure("Threads of the load that wait for a CPU, x100", func(m *machine) float64 { return 100 * m.rates["runnable."+*loadProgram] })
	printMeasure("Busiest thread of another program, % of a CPU", (*machine).getBusiestOtherThread)
	printMeasure("TCP segments in and out, 1,000/s", func(m *machine) float64 { return (m.rates["tcp.InSegs"] + m.rates["tcp.OutSegs"]) / 1000 })

	printHeader("Sent per frame", "Servers", "Clients", "Managers")
	rows := [][2]string{{"TCP segments", "tcp.OutSegs"}, {"with data", "tcp.TCPOrigDataSent"}, {"retransmitted", "tcp.RetransSegs"}, {"New connections", "tcp.ActiveOpens"}}
	for _, m := range r.selectMachines("server") {
		for _, name := range slices.Sorted(maps.Keys(m.rates)) {
			device, isDevice := strings.CutPrefix(name, "packets_sent.")
			if row := [2]string{"Packets on " + device, name}; isDevice && device != "lo" && !slices.Contains(rows, row) {
				rows = append(rows, row)
			}
		}
	}
	for _, row := range rows {
		cells := []any{row[0]}
		for _, role := range []string{"server", "client", "manager"} {
			cells = append(cells, computeSum(collectValues(r.selectMachines(role), func(m *machine) float64 { return m.rates[row[1]] }))/r.frameRate)
		}
		printRow(cells...)
	}
}

func (r *run) printRoundTrips() {
	printHeader("Round trip of a datagram to a server's machine (ms)", "p50", "p90", "p99", "Longest")
	for _, role := range []string{"client", "server"} {
		var values []float64
		for _, m := range r.selectMachines(role) {
			values = append(values, slices.Concat(slices.Collect(maps.Values(m.roundTrips))...)...)
		}
		printRow("from a "+role, getQuantile(values, 0.5), getQuantile(values, 0.9), getQuantile(values, 0.99), getQuantile(values, 1))
	}
}

// printServers prints the mean of each histogram of the servers, and each of their counters per frame.
func (r *run) printServers() {
	var servers []sample.Counters
	total := sample.Counters{}
	for _, m := range r.selectMachines("server") {
		for _, rates := range m.daemonRates {
			servers = append(servers, rates)
			for name, rate := range rates {
				total[name] += rate
			}
		}
	}
	names := slices.Sorted(maps.Keys(total))
	printHeader("Inside a server", "Mean (ms)")
	for _, name := range names {
		if count := total[strings.Replace(name, "_seconds_sum", "_seconds_count", 1)]; strings.Contains(name, "_seconds_sum") && count > 0 {
			printRow(strings.Replace(name, "_seconds_sum", "", 1), 1000*total[name]/count)
		}
	}
	printHeader("Counter", "Per frame")
	for _, name := range names {
		isCounter := strings.Contains(name, "_total") || name == "wal_fsync_duration_seconds_count"
		if perFrame := total[name] / r.frameRate; isCounter && perFrame >= 0.002 {
			printRow(name, perFrame)
		}
	}
	printHeader("Per server", "Median", "90%", "Maximum")
	for _, row := range []struct {
		name, prefix string
		scale        float64
	}{{"Requests/s", "requests_total", 1}, {"CPU, % of one", "process_cpu_seconds_total", 100}, {"In a sync of the WAL, % of the time", "wal_fsync_duration_seconds_sum", 100}} {
		printSpread(row.name, collectValues(servers, func(rates sample.Counters) float64 { return row.scale * rates.SumPrefix(row.prefix) }))
	}
}

// printSlowestMachines lists, for servers and clients, the machines with the longest round trips and then the median one.
func (r *run) printSlowestMachines() {
	roundTrips := map[string][]float64{}
	for _, m := range r.machines {
		for host, values := range m.roundTrips {
			roundTrips[host], roundTrips[m.name] = append(roundTrips[host], values...), append(roundTrips[m.name], values...)
		}
	}
	printHeader("Machine", "Round trip p50 (ms)", "p90", "Idle %", "Stolen %", "Busiest other thread %", "Segments, 1,000/s", "Requests/s", "Mean sync (ms)", "Read p99 (ms)")
	for _, role := range []string{"server", "client"} {
		machines := r.selectMachines(role)
		slices.SortFunc(machines, func(a, b *machine) int {
			return cmp.Compare(getQuantile(roundTrips[b.name], 0.9), getQuantile(roundTrips[a.name], 0.9))
		})
		for index, m := range machines {
			label := role + " " + m.name
			if index == len(machines)/2 {
				label += " (median)"
			} else if index >= slowestCount {
				continue
			}
			sumDaemons := func(prefix string) float64 {
				return computeSum(collectValues(slices.Collect(maps.Values(m.daemonRates)), func(rates sample.Counters) float64 { return rates.SumPrefix(prefix) }))
			}
			cells := []any{label, getQuantile(roundTrips[m.name], 0.5), getQuantile(roundTrips[m.name], 0.9),
				m.getCPUPercent(m.rates["cpu.idle"] + m.rates["cpu.iowait"]), m.getCPUPercent(m.rates["cpu.steal"]), m.getBusiestOtherThread(),
				(m.rates["tcp.InSegs"] + m.rates["tcp.OutSegs"]) / 1000, "", "", ""}
			if syncCount := sumDaemons("wal_fsync_duration_seconds_count"); syncCount > 0 {
				cells[7], cells[8] = sumDaemons("requests_total"), 1000*sumDaemons("wal_fsync_duration_seconds_sum")/syncCount
			}
			if m.shard != nil {
				cells[9] = m.shard.ReadP99Milliseconds
			}
			printRow(cells...)
		}
	}
}
