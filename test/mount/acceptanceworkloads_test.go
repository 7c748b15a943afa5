package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// storeInMapping copies through a pipe. A page fault in a system call neither stops the runtime while a mount is paused, nor
// raises SIGBUS once it is killed.
func storeInMapping(target, data []byte) error {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	if _, err := unix.Write(pipe[1], data); err != nil {
		return err
	}
	_, err := unix.Read(pipe[0], target[:len(data)])
	return err
}

// withOpenFile also returns the error of the close. Each step opens its files, since its mount may be a new one.
func withOpenFile(path string, flags int, action func(*os.File) error) error {
	file, err := os.OpenFile(path, flags, 0o666)
	if err != nil {
		return err
	}
	err = action(file)
	return errors.Join(err, file.Close())
}

func withMapping(file *os.File, length int, action func(mapping []byte) error) error {
	mapping, err := unix.Mmap(int(file.Fd()), 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	err = action(mapping)
	return errors.Join(err, unix.Msync(mapping, unix.MS_SYNC), unix.Munmap(mapping))
}

func generateModelBytes(seed uint64, length int) []byte {
	data, random := make([]byte, length), rand.New(rand.NewPCG(seed, 0))
	for index := range data {
		data[index] = 'a' + byte(random.Uint32()%26)
	}
	return data
}

// lockedFile is changed in every way under an exclusive lock. Nothing but the unlock commits the last changes.
type lockedFile struct {
	name    string
	setLock func(file *os.File, isLocked bool) error
	// holder has been granted the lock, and has not begun to release it.
	holder atomic.Pointer[modelMount]
	// mutex guards versions, which has more than one element if a kill may have lost some changes.
	mutex    sync.Mutex
	versions [][]byte
}

func setFileLock(file *os.File, isLocked bool) error {
	return unix.Flock(int(file.Fd()), map[bool]int{true: unix.LOCK_EX, false: unix.LOCK_UN}[isLocked])
}

func setWholeRangeLock(file *os.File, isLocked bool) error {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: map[bool]int16{true: unix.F_WRLCK, false: unix.F_UNLCK}[isLocked]})
}

func newLockedFile(t *testing.T, m *modelMount, name string, setLock func(*os.File, bool) error) *lockedFile {
	writeFile(t, m.Path(name), "")
	return &lockedFile{name: name, setLock: setLock, versions: [][]byte{nil}}
}

func (l *lockedFile) runStep(m *modelMount, random *rand.Rand) error {
	return withOpenFile(m.Path(l.name), os.O_RDWR, func(file *os.File) error {
		// A view from before the grant must not be used.
		if _, err := file.ReadAt(make([]byte, 1), 0); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		err := l.setLock(file, true)
		for ; errors.Is(err, unix.EINTR); err = l.setLock(file, true) {
		}
		if err != nil {
			return err
		}
		defer l.setLock(file, false) //nolint:errcheck // A child process may share the descriptor, so the close would not suffice.
		if other := l.holder.Swap(m); other != nil && !other.isKilled.Load() && !m.isKilled.Load() {
			return newViolation("mounts %d and %d both hold the lock on %s", m.index, other.index, l.name)
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if err := l.checkBytes(file); err != nil {
			return err
		}
		for range 1 + random.IntN(4) {
			if err := l.changeBytes(file, random); err != nil {
				return err
			}
		}
		l.holder.CompareAndSwap(m, nil)
		if err = l.setLock(file, false); err == nil && !m.isKilled.Load() {
			l.versions = l.versions[len(l.versions)-1:]
		}
		return err
	})
}

func (l *lockedFile) checkBytes(file *os.File) error {
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(l.versions, func(version []byte) bool { return bytes.Equal(version, data) }) {
		return newViolation("%s has %d bytes that equal none of %d versions; the last has %d", l.name, len(data), len(l.versions), len(l.versions[len(l.versions)-1]))
	}
	l.versions = [][]byte{data}
	return nil
}

// changeBytes adds the next version before its system call, since a call that fails may have had its effect.
func (l *lockedFile) changeBytes(file *os.File, random *rand.Rand) (err error) {
	next := bytes.Clone(l.versions[len(l.versions)-1])
	resize := func(size int) { next = append(next, make([]byte, max(size-len(next), 0))...)[:size] }
	defer func() { l.versions = append(l.versions, next) }()
	offset, data := random.IntN(200_000), generateModelBytes(random.Uint64(), 1+random.IntN(1<<random.IntN(17)))
	switch choice := random.IntN(8); {
	case choice == 0:
		resize(offset)
		return file.Truncate(int64(offset))
	case choice == 1:
		clear(next[min(offset, len(next)):min(offset+len(data), len(next))])
		return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(len(data)))
	case choice == 2:
		next = append(next, data...)
		_, err = unix.Pwritev2(int(file.Fd()), [][]byte{data}, 0, unix.RWF_APPEND)
	case choice < 5 && offset < len(next):
		next[offset] = data[0]
		return withMapping(file, len(next), func(mapping []byte) error { return storeInMapping(mapping[offset:], data[:1]) })
	default:
		resize(max(len(next), offset+len(data)))
		copy(next[offset:], data)
		_, err = file.WriteAt(data, int64(offset))
	}
	return err
}

func (l *lockedFile) checkFiles(m *modelMount) error {
	return withOpenFile(m.Path(l.name), os.O_RDWR, func(file *os.File) error {
		if err := l.setLock(file, true); err != nil {
			return err
		}
		return errors.Join(l.checkBytes(file), l.setLock(file, false))
	})
}

// sharedLog gets numbered records from all mounts, without a lock. Some take several requests of the kernel.
type sharedLog struct {
	// isAcknowledged has an element for each record that a mount has begun.
	isAcknowledged [modelMountCount][]bool
}

func newSharedLog(t *testing.T, m *modelMount) *sharedLog {
	writeFile(t, m.Path("log"), "")
	return &sharedLog{}
}

func formatLogRecord(mountIndex, index int) []byte {
	length := index * index % 5000
	if index%200 == 20 {
		length = 1_500_000
	}
	return fmt.Appendf(nil, "%d %d %s\n", mountIndex, index, generateModelBytes(uint64(index*modelMountCount+mountIndex), length))
}

func (l *sharedLog) runStep(m *modelMount, random *rand.Rand) error {
	records := &l.isAcknowledged[m.index]
	first := len(*records)
	err := withOpenFile(m.Path("log"), os.O_WRONLY|os.O_APPEND, func(file *os.File) (err error) {
		for count := 1 + random.IntN(3); count > 0 && err == nil; count-- {
			*records = append(*records, false)
			_, err = file.Write(formatLogRecord(m.index, len(*records)-1))
		}
		return err
	})
	for index := first; index < len(*records); index++ {
		(*records)[index] = err == nil
	}
	return err
}

func (l *sharedLog) checkFiles(m *modelMount) error {
	data, err := os.ReadFile(m.Path("log"))
	if err != nil {
		return err
	}
	isFound, nextIndexes := map[[2]int]bool{}, [modelMountCount]int{}
	for line := range bytes.Lines(data) {
		var mountIndex, index int
		if _, err := fmt.Sscan(string(line[:min(len(line), 20)]), &mountIndex, &index); err != nil || !bytes.Equal(line, formatLogRecord(mountIndex, index)) {
			return newViolation("the log has a damaged record of %d bytes: %.40q", len(line), line)
		}
		// The last commit of a killed mount may follow those of its next run.
		if isAcknowledged := l.isAcknowledged[mountIndex][index]; isFound[[2]int{mountIndex, index}] || isAcknowledged && index < nextIndexes[mountIndex] {
			return newViolation("record %d of mount %d is repeated or out of order", index, mountIndex)
		} else if isAcknowledged {
			nextIndexes[mountIndex] = index + 1
		}
		isFound[[2]int{mountIndex, index}] = true
	}
	for mountIndex, records := range l.isAcknowledged {
		for index, isAcknowledged := range records {
			if isAcknowledged && !isFound[[2]int{mountIndex, index}] {
				return newViolation("record %d of mount %d is lost", index, mountIndex)
			}
		}
	}
	return nil
}

// replacedFiles has one file for each mount, which renames a new version over it before it closes that. All mounts read them.
type replacedFiles struct {
	startedVersions, renamedVersions [modelMountCount]atomic.Int64
}

func formatVersion(version int64) []byte {
	return fmt.Appendf(nil, "%d %s", version, generateModelBytes(uint64(version), int(version*version*37%100_000)))
}

func newReplacedFiles(t *testing.T, m *modelMount) *replacedFiles {
	for index := range modelMountCount {
		writeFile(t, m.Path(fmt.Sprint("current-", index)), string(formatVersion(0)))
	}
	return &replacedFiles{}
}

func (f *replacedFiles) runStep(m *modelMount, _ *rand.Rand) error {
	version := f.startedVersions[m.index].Add(1)
	path := m.Path(fmt.Sprintf("new-%d-%d", m.index, version))
	return withOpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, func(file *os.File) error {
		if _, err := file.Write(formatVersion(version)); err != nil {
			return err
		}
		if err := os.Rename(path, m.Path(fmt.Sprint("current-", m.index))); err != nil {
			return err
		}
		f.renamedVersions[m.index].Store(version)
		return f.checkFiles(m)
	})
}

func (f *replacedFiles) checkFiles(m *modelMount) error {
	for index := range modelMountCount {
		minVersion, version := f.renamedVersions[index].Load(), int64(-1)
		data, err := os.ReadFile(m.Path(fmt.Sprint("current-", index)))
		if err != nil {
			return err
		}
		if _, err := fmt.Sscan(string(data), &version); err != nil || version < minVersion || !bytes.Equal(data, formatVersion(version)) {
			return newViolation("current-%d has %d bytes of version %d, expected all of at least version %d", index, len(data), version, minVersion)
		}
	}
	return nil
}

// sharedPages is a file whose bytes belong to the mounts in turn. Each changes its own, without a lock, through a mapping or
// with a write.
type sharedPages struct {
	// values has, for each byte, the acknowledged value and those of the calls that have failed since the start.
	values [2 * 4096]struct {
		acknowledged byte
		uncertain    []byte
	}
}

func newSharedPages(t *testing.T, m *modelMount) *sharedPages {
	p := &sharedPages{}
	writeFile(t, m.Path("pages"), string(make([]byte, len(p.values))))
	return p
}

func (p *sharedPages) runStep(m *modelMount, random *rand.Rand) error {
	changes := map[int]byte{}
	for range 8 {
		changes[random.IntN(len(p.values)/modelMountCount)*modelMountCount+m.index] = byte(random.Uint32())
	}
	err := withOpenFile(m.Path("pages"), os.O_RDWR, func(file *os.File) error {
		return withMapping(file, len(p.values), func(mapping []byte) (err error) {
			for offset, value := range changes {
				if offset%4 == 0 {
					_, err = file.WriteAt([]byte{value}, int64(offset))
				} else {
					err = storeInMapping(mapping[offset:], []byte{value})
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	})
	for offset, value := range changes {
		if err == nil {
			p.values[offset].acknowledged = value
		} else {
			p.values[offset].uncertain = append(p.values[offset].uncertain, value)
		}
	}
	if err != nil {
		return err
	}
	return p.checkBytes(m, m.index, modelMountCount)
}

func (p *sharedPages) checkBytes(m *modelMount, first, stride int) error {
	data, err := os.ReadFile(m.Path("pages"))
	if err != nil {
		return err
	} else if len(data) != len(p.values) {
		return newViolation("pages has %d bytes, expected %d", len(data), len(p.values))
	}
	for offset := first; offset < len(data); offset += stride {
		if expected := &p.values[offset]; data[offset] != expected.acknowledged && !slices.Contains(expected.uncertain, data[offset]) {
			return newViolation("byte %d of pages is %d, expected %d", offset, data[offset], expected.acknowledged)
		}
	}
	return nil
}

func (p *sharedPages) checkFiles(m *modelMount) error { return p.checkBytes(m, 0, 1) }
