package btree

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

const activeDirectoryCount = 16

// file determines the keys of one inode and its dentry. Its index in workload.files is the inode number.
type file struct{ directory, frame uint32 }

// workload creates files the way a render farm does, in several directories at once.
type workload struct {
	inodes, dentries Tree
	random           *rand.Rand
	files            []file
	deletedCount     int
	directoryCount   uint32
	active           [activeDirectoryCount]file // frames count down; directory 0 is unused
	isOneDirectory   bool
}

func newWorkload(t testing.TB) *workload {
	w := &workload{random: rand.New(rand.NewPCG(1, 2))}
	t.Cleanup(w.inodes.Free)
	t.Cleanup(w.dentries.Free)
	return w
}

// hashNumber is the SplitMix64 finalizer.
func hashNumber(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// appendKey appends the parent and a name of 20 to 60 bytes: prefix, 8 random characters, frame, extension.
func (f file) appendKey(buffer []byte) []byte {
	const prefixes = "sq010_sh0420_lighting_v012_beauty_diffuse_direct_key_rim_fill_denoised_"
	hash := hashNumber(uint64(f.directory))
	buffer = append(encodeNumber(buffer, uint64(f.directory)*200), prefixes[hash>>32%26:][:3+hash%41]...)
	hash = hashNumber(uint64(f.directory)<<32 | uint64(f.frame))
	buffer = encodeNumber(buffer, hash&0x0f0f0f0f0f0f0f0f+0x6161616161616161)
	return append(strconv.AppendUint(append(buffer, '.'), uint64(1000+f.frame%9000), 10), ".exr"...)
}

func (w *workload) putInode(number, valueLength int) {
	var key [8]byte
	var value [32]byte
	w.inodes.Put(encodeNumber(key[:0], uint64(number)), value[:valueLength])
}

// createFile adds a file. Every second file's inode grows from 27 to 30 bytes shortly afterwards.
func (w *workload) createFile() {
	next := &w.active[w.random.IntN(activeDirectoryCount)]
	if next.frame == 0 {
		w.directoryCount++
		*next = file{w.directoryCount, 24 + w.random.Uint32N(377)}
	}
	next.frame--
	created, number := *next, len(w.files)
	if w.isOneDirectory {
		created = file{1, uint32(number)}
	}
	w.files = append(w.files, created)
	w.putInode(number, 27)
	if number >= 20 && number%2 == 0 {
		w.putInode(number-20, 30)
	}
	var key [68]byte
	var value [8]byte
	w.dentries.Put(created.appendKey(key[:0]), encodeNumber(value[:0], uint64(number))[1:])
}

func (w *workload) createFiles(count int) {
	for range count {
		w.createFile()
	}
}

func (w *workload) deleteFile(number int) {
	var key [68]byte
	w.inodes.Delete(encodeNumber(key[:0], uint64(number)))
	w.dentries.Delete(w.files[number].appendKey(key[:0]))
}

// replaceOldestFiles deletes count files and creates as many.
func (w *workload) replaceOldestFiles(count int) {
	for range count {
		w.deleteFile(w.deletedCount)
		w.deletedCount++
		w.createFile()
	}
}

// visitFiles calls visit for a fraction of the remaining files, in random order.
func (w *workload) visitFiles(fraction float64, visit func(number int)) {
	count := len(w.files) - w.deletedCount
	for _, i := range w.random.Perm(count)[:int(float64(count)*fraction)] {
		visit(w.deletedCount + i)
	}
}

func (w *workload) computeBytesPerFile() float64 {
	return float64(w.inodes.SizeBytes()+w.dentries.SizeBytes()) / float64(w.inodes.Len())
}

func TestBytesPerFile(t *testing.T) {
	checkPageLeaks(t)
	const fileCount = 100_000
	w := newWorkload(t)
	w.createFiles(fileCount)
	require.LessOrEqual(t, w.computeBytesPerFile(), 85.0)
	w.replaceOldestFiles(fileCount)
	require.LessOrEqual(t, w.computeBytesPerFile(), 85.0)
	w.visitFiles(0.9, w.deleteFile)
	require.Equal(t, fileCount/10, w.dentries.Len())
	require.LessOrEqual(t, w.computeBytesPerFile(), 100.0, "pages and blocks merge after deletions")
	checkStructure(t, &w.inodes)
	checkStructure(t, &w.dentries)
}

func TestAscendingKeysFillPages(t *testing.T) {
	w := newWorkload(t)
	for number := range 100_000 {
		w.putInode(number, 28)
	}
	require.Less(t, float64(w.inodes.SizeBytes()), 1.03*float64(len(encodeTree(t, &w.inodes))))
}
