package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/mulberry-render-works/rangefs/test/scale/sample"
)

const (
	minRecordInterval = 2 * time.Second
	// maxSampleCount bounds the output of a long run, which is collected from hundreds of machines.
	maxSampleCount = 120
	// clockTicksPerSecond is USER_HZ, the unit of /proc/stat.
	clockTicksPerSecond = 100
)

// recordMachine samples the kernel's counters and the local daemons' metrics until the duration ends.
func (s *session) recordMachine(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.duration)
	defer cancel()
	httpClient, err := newHTTPClient(s.clientConfig.TLSDirectory)
	if err != nil {
		return err
	}
	echo, err := startEcho(ctx, s.echoAddress, s.peerAddresses)
	if err != nil {
		return err
	}
	previous := map[string]sample.Counters{}
	computeIncrease := func(source string, current sample.Counters) sample.Counters {
		increase := sample.Counters{}
		for name, value := range current {
			if difference := math.Round((value-previous[source][name])*1e5) / 1e5; difference != 0 {
				increase[name] = difference
			}
		}
		previous[source] = current
		return increase
	}
	threads := threadTracker{totals: sample.Counters{}}
	for ticks := time.Tick(max(minRecordInterval, s.duration/maxSampleCount)); ; {
		machine := readKernelCounters()
		maps.Copy(machine, threads.readTotals())
		result := sample.Machine{Time: getUnixSeconds(time.Now()), Machine: computeIncrease("", machine),
			Daemons: map[string]sample.Counters{}, RoundTrips: echo.takeRoundTrips()}
		for _, address := range s.metricsAddresses {
			if metrics, err := scrapeMetrics(httpClient, address); err == nil {
				result.Daemons[address] = computeIncrease(address, metrics)
			}
		}
		if err := s.output.Encode(result); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

// readFields returns the fields of each line of a file of /proc, or nil if the file or its process is absent.
func readFields(path string) (lines [][]string) {
	content, _ := os.ReadFile(path)
	for line := range strings.Lines(string(content)) {
		lines = append(lines, strings.Fields(line))
	}
	return lines
}

func parseNumber(text string) float64 {
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

// readKernelCounters returns cpu.STATE, packets_sent.INTERFACE and tcp.NAME.
func readKernelCounters() sample.Counters {
	result := sample.Counters{}
	cpuFields := readFields("/proc/stat")[0]
	for index, state := range []string{"user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"} {
		result["cpu."+state] = parseNumber(cpuFields[1+index]) / clockTicksPerSecond
	}
	const sentPacketsColumn = 10
	for _, fields := range readFields("/proc/net/dev")[2:] {
		result["packets_sent."+strings.TrimSuffix(fields[0], ":")] = parseNumber(fields[min(sentPacketsColumn, len(fields)-1)])
	}
	// Each protocol has a line of names and a line of values.
	lines := append(readFields("/proc/net/snmp"), readFields("/proc/net/netstat")...)
	for index := 0; index+1 < len(lines); index += 2 {
		for column, name := range lines[index] {
			switch name {
			case "InSegs", "OutSegs", "RetransSegs", "ActiveOpens", "PassiveOpens", "TCPOrigDataSent", "TCPTimeouts", "ListenOverflows":
				result["tcp."+name] = parseNumber(lines[index+1][column])
			}
		}
	}
	return result
}

// threadTracker sums the scheduler's statistics by program name, including those of threads that have exited.
type threadTracker struct {
	previous map[string][2]float64
	totals   sample.Counters
}

// readTotals returns running.PROGRAM, runnable.PROGRAM (the wait for a CPU) and busiest_thread.PROGRAM.
func (t *threadTracker) readTotals() sample.Counters {
	current, busiest := map[string][2]float64{}, sample.Counters{}
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		program := "kernel"
		if executable, err := os.Readlink(process + "/exe"); err == nil {
			program = filepath.Base(executable)
		}
		paths, _ := filepath.Glob(process + "/task/*/schedstat")
		for _, path := range paths {
			for _, fields := range readFields(path) {
				current[path] = [2]float64{parseNumber(fields[0]) / 1e9, parseNumber(fields[1]) / 1e9}
				running := current[path][0] - t.previous[path][0]
				t.totals["running."+program] += running
				t.totals["runnable."+program] += current[path][1] - t.previous[path][1]
				busiest[program] = max(busiest[program], running)
			}
		}
	}
	for program, running := range busiest {
		t.totals["busiest_thread."+program] += running
	}
	t.previous = current
	return t.totals
}

func newHTTPClient(tlsDirectory string) (*http.Client, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(tlsDirectory, "node.crt"), filepath.Join(tlsDirectory, "node.key"))
	if err != nil {
		return nil, fmt.Errorf("load the certificate of --tls-dir %q: %w", tlsDirectory, err)
	}
	authority, err := os.ReadFile(filepath.Join(tlsDirectory, "ca.crt"))
	if err != nil {
		return nil, err
	}
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	return &http.Client{Timeout: minRecordInterval / 2, Transport: &http.Transport{TLSClientConfig: config, DisableCompression: true}}, nil
}

// scrapeMetrics returns the series of a daemon, with their labels and without the buckets of histograms.
func scrapeMetrics(httpClient *http.Client, address string) (sample.Counters, error) {
	response, err := httpClient.Get("https://" + address + "/metrics")
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	result := sample.Counters{}
	scanner := bufio.NewScanner(response.Body)
	for scanner.Scan() {
		name, value, _ := strings.Cut(scanner.Text(), " ")
		isSelected := strings.HasPrefix(name, "rangefs_") || name == "process_cpu_seconds_total" || name == "process_resident_memory_bytes"
		if isSelected && !strings.Contains(name, "_bucket{") {
			result[strings.ReplaceAll(strings.TrimPrefix(name, "rangefs_"), `"`, "")] = parseNumber(value)
		}
	}
	return result, scanner.Err()
}
