package resources

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// AdviseHugeHeapPages marks size bytes of the Go heap for transparent huge pages, from offset bytes after its current
// end. Only what the heap grows into becomes resident. The state of thousands of connections is scattered, so with
// small pages most accesses miss the TLB. See journal/client-cpu.md.
func AdviseHugeHeapPages(offset, size int) {
	_ = unix.Madvise(make([]byte, offset+size)[offset:], unix.MADV_HUGEPAGE) // A kernel without them is only slower.
	debug.FreeOSMemory()
}
