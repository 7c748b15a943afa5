package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
	"github.com/mulberry-render-works/rangefs/test/scale/sample"
)

// machine is the output of one machine. The fields from rates on describe the interval.
type machine struct {
	name, role string
	shard      *bench.Report
	samples    []sample.Machine
	// eventTimes has the time of the last occurrence of each line of events.txt.
	eventTimes map[string]float64

	// rates and daemonRates have the increase of each counter per second.
	rates       sample.Counters
	daemonRates map[string]sample.Counters
	// roundTrips has the samples for each peer's host name, in milliseconds.
	roundTrips map[string][]float64
}

func loadMachine(directory, runName string) (*machine, error) {
	m := &machine{name: filepath.Base(directory), role: "client", eventTimes: map[string]float64{}}
	for _, role := range []string{"manager", "server"} {
		if logs, _ := filepath.Glob(filepath.Join(directory, role+"-*.log*")); len(logs) > 0 {
			m.role = role
		}
	}
	// A machine that failed during the run lacks some of its files.
	events, _ := os.ReadFile(filepath.Join(directory, "events.txt"))
	for line := range strings.Lines(string(events)) {
		instant, event, _ := strings.Cut(strings.TrimSpace(line), " ")
		m.eventTimes[event], _ = strconv.ParseFloat(instant, 64)
	}
	if content, _ := os.ReadFile(filepath.Join(directory, runName, "shard.json")); len(content) > 0 {
		if err := json.Unmarshal(content, &m.shard); err != nil {
			return nil, err
		}
		if m.shard.Measurement == nil {
			fmt.Fprintf(os.Stderr, "table: the shard of %s failed: %s\n", m.name, bytes.Join(bytes.Fields(content), []byte(" ")))
			m.shard = nil
		}
	}
	err := m.loadSamples(filepath.Join(directory, runName, "record.jsonl.gz"))
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return m, err
}

// loadSamples returns io.EOF at the end of an intact file.
func (m *machine) loadSamples(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	reader, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	for decoder := json.NewDecoder(reader); ; {
		var s sample.Machine
		if err := decoder.Decode(&s); err != nil {
			return err
		}
		m.samples = append(m.samples, s)
	}
}

// summarize uses the samples that lie entirely in the interval.
func (m *machine) summarize(within interval) {
	m.rates, m.daemonRates, m.roundTrips = sample.Counters{}, map[string]sample.Counters{}, map[string][]float64{}
	var selected []sample.Machine
	var seconds float64
	for index := 1; index < len(m.samples); index++ {
		if start, end := m.samples[index-1].Time, m.samples[index].Time; start >= within.start && end <= within.end {
			selected, seconds = append(selected, m.samples[index]), seconds+end-start
		}
	}
	for _, s := range selected {
		for name, increase := range s.Machine {
			m.rates[name] += increase / seconds
		}
		for address, metrics := range s.Daemons {
			if m.daemonRates[address] == nil {
				m.daemonRates[address] = sample.Counters{}
			}
			for name, increase := range metrics {
				m.daemonRates[address][name] += increase / seconds
			}
		}
		for address, roundTrips := range s.RoundTrips {
			host, _, _ := strings.Cut(address, ":")
			for _, microseconds := range roundTrips {
				m.roundTrips[host] = append(m.roundTrips[host], float64(microseconds)/1000)
			}
		}
	}
}

// getCPUPercent returns the given seconds per second as a share of all the machine's CPUs.
func (m *machine) getCPUPercent(rate float64) float64 { return 100 * rate / m.rates.SumPrefix("cpu.") }

// getBusiestOtherThread returns the share of one CPU, in percent, of the busiest thread of a program other than the load.
func (m *machine) getBusiestOtherThread() (percent float64) {
	for name, rate := range m.rates {
		if program, isThread := strings.CutPrefix(name, "busiest_thread."); isThread && program != *loadProgram {
			percent = max(percent, 100*rate)
		}
	}
	return percent
}
