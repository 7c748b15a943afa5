//go:build race && linux

package rpc

import "sync/atomic"

// socketOrdering tells the race detector that a send happens before its receive, as package syscall
// does for its own Read and Write.
var socketOrdering atomic.Uint64

func annotateSend() { socketOrdering.Add(1) }

func annotateReceive() { socketOrdering.Load() }
