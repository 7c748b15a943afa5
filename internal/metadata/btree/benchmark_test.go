package btree

import (
	"bytes"
	"encoding/binary"
	"flag"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

var benchmarkFileCount = flag.Int("files", 10_000_000, "number of files in the trees of the benchmarks")

// BenchmarkFiles times operations on uniformly random files of large trees, so leaves are cold.
func BenchmarkFiles(b *testing.B) {
	w := newWorkload(b)
	w.createFiles(*benchmarkFileCount)
	// Looking up w.files would add a cache miss. Every directory has at least 24 frames.
	selectFile := func() file {
		return file{1 + w.random.Uint32N(w.directoryCount-1000), w.random.Uint32N(24)}
	}
	key, value := make([]byte, 0, 68), make([]byte, 7)
	runLoop := func(name string, operation func() bool) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if !operation() {
					b.Fatal("unexpected result")
				}
			}
		})
	}
	// Each lookup depends on the previous result, so that their cache misses cannot overlap.
	var previous uint8
	runLoop("GetInode", func() bool {
		value, found := w.inodes.Get(encodeNumber(key, w.random.Uint64N(uint64(len(w.files)))+uint64(previous)))
		previous = value[0]
		return found
	})
	runLoop("GetDentry", func() bool {
		selected := selectFile()
		selected.directory += uint32(previous)
		value, found := w.dentries.Get(selected.appendKey(key))
		previous = value[0]
		return found
	})
	runLoop("List150WithInodes", func() bool {
		var dentries, inodes Cursor
		dentries.Seek(&w.dentries, selectFile().appendKey(key)[:8])
		for range 150 {
			number := uint64(binary.BigEndian.Uint32(dentries.Value()[3:]))
			if inodes.Seek(&w.inodes, encodeNumber(key, number)); len(inodes.Value()) < 27 {
				return false
			}
			dentries.Next()
		}
		return true
	})
	runLoop("GetDentryCached", func() bool {
		_, found := w.dentries.Get(file{1 + w.random.Uint32N(20), w.random.Uint32N(24)}.appendKey(key))
		return found
	})
	var cursor Cursor
	runLoop("SeekNearbyInode", func() bool {
		cursor.Seek(&w.inodes, encodeNumber(key, 5000+w.random.Uint64N(400)))
		return cursor.Valid()
	})
	b.Run("WriteTo", func(b *testing.B) {
		snapshot := w.dentries.Snapshot()
		defer snapshot.Release()
		for b.Loop() {
			byteCount, err := snapshot.WriteTo(io.Discard)
			require.NoError(b, err)
			b.SetBytes(byteCount)
		}
	})
	b.Run("Read", func(b *testing.B) {
		data := append(encodeTree(b, &w.inodes), encodeTree(b, &w.dentries)...)
		b.SetBytes(int64(len(data)))
		var trees []*Tree // Freed last, so that each iteration takes new memory, like a restart.
		for b.Loop() {
			for reader := bytes.NewReader(data); reader.Len() > 0; {
				tree, err := Read(reader)
				require.NoError(b, err)
				trees = append(trees, tree)
			}
		}
		b.ReportMetric(float64(len(data))/float64(len(w.files)), "stored-B/file")
		for _, tree := range trees {
			tree.Free()
		}
	})
	runLoop("RewriteInode", func() bool {
		w.putInode(w.random.IntN(len(w.files)), 27+w.random.IntN(4))
		return true
	})
	runLoop("InsertDentry", func() bool {
		selected := selectFile()
		selected.frame = w.random.Uint32()
		w.dentries.Put(selected.appendKey(key), value)
		return true
	})
}

// BenchmarkLifecycle reports the time per file of each phase, and the page bytes per file after it.
func BenchmarkLifecycle(b *testing.B) {
	for _, name := range []string{"ManyDirectories", "OneDirectory"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				count := *benchmarkFileCount
				w := newWorkload(b)
				w.files = make([]file, 0, 2*count)
				w.isOneDirectory = name == "OneDirectory"
				runPhase := func(phase string, run func()) {
					start := b.Elapsed()
					run()
					b.ReportMetric(float64(b.Elapsed()-start)/float64(count), phase+"-ns/file")
					b.ReportMetric(w.computeBytesPerFile(), phase+"-B/file")
				}
				runPhase("1-create", func() { w.createFiles(count) })
				runPhase("2-churn", func() { w.replaceOldestFiles(count) })
				runPhase("3-rewrite", func() { w.visitFiles(1, func(number int) { w.putInode(number, 30) }) })
				runPhase("4-delete-half", func() { w.visitFiles(0.5, w.deleteFile) })
			}
		})
	}
}
