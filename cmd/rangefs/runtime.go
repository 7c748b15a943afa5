package main

import (
	"os"
	"runtime/debug"
)

// daemonGCPercent trades little memory for fewer collections, since the namespace is outside the Go heap.
const daemonGCPercent = 200

// tuneRuntime sets up the Go runtime for a manager or a server.
func tuneRuntime() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(daemonGCPercent)
	}
}
