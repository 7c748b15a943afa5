package btree

import "golang.org/x/sys/unix"

// adviseHugePages enables or disables transparent huge pages, which reduce TLB misses and page faults.
func adviseHugePages(memory []byte, enable bool) {
	advice := unix.MADV_NOHUGEPAGE
	if enable {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(memory, advice) // A kernel without transparent huge pages rejects the advice.
}

// populateMemory makes memory resident. Before Linux 5.14 it fails, and the first access does that.
func populateMemory(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }
