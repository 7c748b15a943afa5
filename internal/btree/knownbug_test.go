package btree

import (
	"fmt"
	"testing"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

// A dump holds a snapshot, and a server at its memory limit still takes deletions.
func TestKnownBugDeletionsDuringDumpAddMemory(t *testing.T) {
	const keyCount = 100_000
	tree := New()
	defer tree.Free()
	for index := range keyCount {
		tree.Put(fmt.Appendf(nil, "%08d", index), make([]byte, 32))
	}
	snapshot := tree.Snapshot()
	defer snapshot.Release()
	before := UsedBytes()
	for index := 0; index < keyCount; index += 20 {
		tree.Delete(fmt.Appendf(nil, "%08d", index))
	}
	var violation error
	if growth := UsedBytes() - before; growth > 0 {
		violation = fmt.Errorf("deletions added %d bytes to a tree of %d", growth, tree.SizeBytes())
	}
	knownbug.ExpectFailure(t, "dump-passes-memory-limit", violation)
}
