package main

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// spareProcessorCount covers the two threads of a daemon that hold a processor of the Go runtime without
	// using a CPU: the event loop between two polls, and the writer of the log during a sync.
	spareProcessorCount = 2
	// daemonGCPercent trades little memory for fewer collections, since the namespace is outside the Go heap.
	daemonGCPercent = 200
)

// tuneRuntime sets up the Go runtime for a manager or a server. See journal/event-loop.md.
func tuneRuntime() {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spareProcessorCount)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(daemonGCPercent)
	}
}
