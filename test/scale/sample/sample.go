// Package sample defines the lines that 'probe record' writes and the command table reads.
package sample

import "strings"

// Counters maps the name of a counter to its value. Times are in seconds.
type Counters map[string]float64

// SumPrefix returns the sum of the counters whose names start with prefix.
func (c Counters) SumPrefix(prefix string) (sum float64) {
	for name, value := range c {
		if strings.HasPrefix(name, prefix) {
			sum += value
		}
	}
	return sum
}

// Machine is one line. Each counter is the increase since the previous line, and is omitted if that is zero. The
// first line therefore has the absolute values.
type Machine struct {
	// Time is in Unix seconds.
	Time float64 `json:"time"`
	// Machine has cpu.STATE, packets_sent.INTERFACE, tcp.NAME, running.PROGRAM, runnable.PROGRAM and busiest_thread.PROGRAM.
	Machine Counters `json:"machine"`
	// Daemons has the metrics of each daemon that answered, by address.
	Daemons map[string]Counters `json:"daemons,omitempty"`
	// RoundTrips has the echoes that this machine received from each peer, in microseconds.
	RoundTrips map[string][]int64 `json:"round_trips,omitempty"`
}
