package mount

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// messageBufferSize holds the largest transfer with its headers.
	messageBufferSize = maxTransferSize + 4096
	// maxIdleWorkers bounds the workers that keep their buffers and stacks between bursts.
	maxIdleWorkers = 64
	// stallTimeout bounds the delay of other requests when one waits that was expected not to.
	stallTimeout = 10 * time.Millisecond
	// backlogPeriod is the number of consecutive requests that were already queued, after which a worker starts another.
	backlogPeriod = 4
)

// requestLoop reads the kernel's requests. A worker serves each request that it reads, and reads again before
// it sleeps, so a request changes neither goroutine nor thread. Another worker starts only when every one waits
// for a server, or requests queue up. See journal/mount-request-loop.md.
type requestLoop struct {
	device     *os.File
	connection syscall.RawConn
	protocol   *fuse.ProtocolServer
	// mayWait predicts whether a request waits for a server or for the data layer.
	mayWait                   func(header *fuse.InHeader) bool
	recordGrantReply          func(header *fuse.InHeader)
	logger                    *slog.Logger
	tuner                     processorTuner
	spinner                   spinner
	resizes, attributeChanges resizeTable
	// creations holds the requests of fillMappedEntry by their ids.
	creations nodeMap[*resize]
	// canMapDirectHandles is set if the kernel allows shared mappings with FOPEN_DIRECT_IO, as Linux 6.6 does.
	canMapDirectHandles atomic.Bool

	// readerCount counts the workers that will read without waiting for anything else. It stays positive.
	readerCount atomic.Int32
	// hasPoller is set while one of them waits for the device.
	hasPoller atomic.Bool
	idleCount atomic.Int32
	resume    chan struct{}
	// initialized is closed after the reply to INIT, which the kernel sends once.
	initialized chan struct{}
	// ended is closed when the kernel has ended the connection.
	ended   chan struct{}
	endOnce sync.Once
}

// start returns after the reply to INIT. Until then, a system call that needs no request sees the kernel's default capabilities.
func (l *requestLoop) start() (err error) {
	if l.connection, err = l.device.SyscallConn(); err != nil {
		return err
	}
	l.resume, l.initialized = make(chan struct{}), make(chan struct{})
	l.tuner.processorCount.Store(int32(runtime.GOMAXPROCS(0)))
	l.readerCount.Store(1)
	go l.runWorker()
	select {
	case <-l.initialized:
	case <-l.ended:
	}
	return nil
}

// removeReader finds a replacement for the last reader.
func (l *requestLoop) removeReader() {
	if l.readerCount.Add(-1) <= 0 {
		l.addReader()
	}
}

func (l *requestLoop) addReader() {
	l.readerCount.Add(1)
	select {
	case l.resume <- struct{}{}:
	default:
		go l.runWorker()
	}
}

// readerRole counts a worker as a reader during a request, until it waits or stallTimeout has passed.
type readerRole struct {
	loop       *requestLoop
	isHeld     atomic.Bool
	stallTimer *time.Timer
}

func (l *requestLoop) newReaderRole() *readerRole {
	role := &readerRole{loop: l}
	role.stallTimer = time.AfterFunc(time.Hour, role.beginWait)
	role.stallTimer.Stop()
	return role
}

func (r *readerRole) beginRequest(mayWait bool) {
	if mayWait {
		r.loop.removeReader()
		return
	}
	r.isHeld.Store(true)
	r.stallTimer.Reset(stallTimeout)
}

// beginWait does nothing for a request that has begun with mayWait.
func (r *readerRole) beginWait() {
	if r != nil && r.isHeld.Swap(false) {
		r.loop.removeReader()
	}
}

func (r *readerRole) endRequest() {
	if r.stallTimer.Stop(); !r.isHeld.Swap(false) {
		r.loop.readerCount.Add(1)
	}
}

// worker holds the buffers of one goroutine, and the result of its last system call.
type worker struct {
	request, reply []byte
	length         int
	errno          syscall.Errno
}

// transfer bypasses the scheduler, which is safe because no read or reply of the device blocks.
func (w *worker) transfer(trap, descriptor uintptr, buffer []byte) {
	length, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	w.length, w.errno = int(length), errno
}

func (l *requestLoop) runWorker() {
	// Only the touched pages of a mapping take memory, and most requests are small.
	buffers, err := unix.Mmap(-1, 0, 2*messageBufferSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		panic(fmt.Sprintf("map the buffers of a worker: %v", err))
	}
	defer func() { _ = unix.Munmap(buffers) }()
	_ = unix.Madvise(buffers, unix.MADV_NOHUGEPAGE)
	w := &worker{request: buffers[:messageBufferSize:messageBufferSize], reply: buffers[messageBufferSize:]}
	read := func(descriptor uintptr) { w.transfer(unix.SYS_READ, descriptor, w.request) }
	backlogCount := 0
	readOrSpin := func(descriptor uintptr) {
		if read(descriptor); w.errno == syscall.EAGAIN {
			backlogCount = 0
			l.spinner.spin(l.tuner.countSpareProcessors(), func() bool { read(descriptor); return w.errno != syscall.EAGAIN })
		} else if backlogCount++; backlogCount%backlogPeriod == 0 && l.readerCount.Load() < l.tuner.countSpareProcessors() {
			l.addReader()
		}
	}
	poll := func(descriptor uintptr) bool { read(descriptor); return w.errno != syscall.EAGAIN }
	write := func(descriptor uintptr) { w.transfer(unix.SYS_WRITE, descriptor, w.reply[:w.length]) }
	role := l.newReaderRole()
	for {
		err := l.connection.Control(readOrSpin)
		if err == nil && w.errno == syscall.EAGAIN && l.hasPoller.CompareAndSwap(false, true) {
			err = l.connection.Read(poll)
			l.hasPoller.Store(false)
		}
		switch {
		case err == nil && w.errno == 0:
			l.serveRequest(w, role, write)
		case err == nil && w.errno == syscall.EAGAIN:
			if !l.waitUntilNeeded() {
				return
			}
		case err == nil && (w.errno == syscall.EINTR || w.errno == syscall.ENOENT): // The caller has withdrawn the request.
		default:
			// After an unmount, a read fails with ENODEV and the poller reports an error.
			l.endOnce.Do(func() { l.device.Close(); close(l.ended) })
			return
		}
	}
}

func (l *requestLoop) serveRequest(w *worker, role *readerRole, write func(descriptor uintptr)) {
	request, header := w.request[:w.length], (*fuse.InHeader)(unsafe.Pointer(&w.request[0]))
	if header.Opcode == opcodeInit {
		l.canMapDirectHandles.Store((*fuse.InitIn)(unsafe.Pointer(header)).Flags64()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0)
		defer close(l.initialized)
	}
	if header.Opcode == opcodeSyncFS {
		request = convertSyncFS(w.request)
	}
	if started := l.resizes.begin(request); started != nil {
		defer l.resizes.end(started)
	}
	if started := l.attributeChanges.beginChange(header); started != nil {
		defer l.attributeChanges.endChange(started, header.Opcode, w.reply)
	}
	if header.Opcode == opcodeCreate {
		defer l.endCreation(header.Unique)
	}
	if !isWalkRequest(header.Opcode) {
		role.beginRequest(l.mayWait(header))
		defer role.endRequest()
	}
	l.tuner.beginRequest(header.Opcode)
	if header.NodeId == fuse.FUSE_ROOT_ID && bytes.Contains(request, []byte(reservedName)) {
		header.NodeId |= reservedNameAlias
	}
	var status fuse.Status
	if w.length, status = l.protocol.HandleRequest([][]byte{request}, [][]byte{w.reply}); !status.Ok() {
		w.length = int(unsafe.Sizeof(fuse.OutHeader{}))
		*(*fuse.OutHeader)(unsafe.Pointer(&w.reply[0])) = fuse.OutHeader{Length: uint32(w.length), Status: -int32(status), Unique: header.Unique}
	}
	l.tuner.endRequest()
	// ENOENT means that the kernel no longer has the request.
	if w.length > 0 && l.connection.Control(write) == nil && w.errno != 0 && w.errno != syscall.ENOENT {
		l.logger.Warn("the kernel refused a reply", "opcode", header.Opcode, "error", w.errno)
	}
	if header.Opcode == opcodeLookup && w.length > int(unsafe.Sizeof(fuse.OutHeader{})) && (*fuse.EntryOut)(unsafe.Pointer(&w.reply[unsafe.Sizeof(fuse.OutHeader{})])).EntryValidNsec != 0 {
		l.recordGrantReply(header)
	}
}

// waitUntilNeeded parks a worker that has found no request. It returns false if the worker must exit.
func (l *requestLoop) waitUntilNeeded() bool {
	if l.readerCount.Add(-1) == 0 {
		l.readerCount.Add(1) // The poller has just taken a request that waits.
		return true
	}
	defer l.idleCount.Add(-1)
	if l.idleCount.Add(1) > maxIdleWorkers {
		return false
	}
	select {
	case <-l.resume:
		return true
	case <-l.ended:
		return false
	}
}

// invalidateInode makes the kernel drop the attributes of a node, and with dropsPages its contents. It ignores a
// failure, which means that the kernel has no such node.
func (l *requestLoop) invalidateInode(nodeID uint64, dropsPages bool) {
	if dropsPages {
		l.invalidateRange(nodeID, 0, 0)
	} else {
		l.invalidateRange(nodeID, -1, 0)
	}
}

// invalidateRange is invalidateInode for the pages of length bytes from offset. A length of zero means all later pages.
func (l *requestLoop) invalidateRange(nodeID uint64, offset, length int64) {
	var message struct {
		fuse.OutHeader
		fuse.NotifyInvalInodeOut
	}
	message.OutHeader = fuse.OutHeader{Length: uint32(unsafe.Sizeof(message)), Status: -fuse.NOTIFY_INVAL_INODE}
	message.Ino, message.Off, message.NotifyInvalInodeOut.Length = nodeID, offset, length
	l.sendNotification(unsafe.Slice((*byte)(unsafe.Pointer(&message)), unsafe.Sizeof(message)))
}

// raiseSize makes the kernel's size of a node at least size. It stores the last byte from unreadable memory: the kernel
// raises the size before the copy fails, and no cached byte changes.
func (l *requestLoop) raiseSize(nodeID, size uint64) {
	if size > 0 {
		l.storeCachedBytes(nodeID, size-1, getUnreadableByte())
	}
}

// storeCachedBytes raises the kernel's size of a node to the end of data, and then copies data to its pages.
func (l *requestLoop) storeCachedBytes(nodeID, offset uint64, data []byte) {
	var message struct {
		fuse.OutHeader
		fuse.NotifyStoreOut
	}
	message.OutHeader = fuse.OutHeader{Length: uint32(unsafe.Sizeof(message)) + uint32(len(data)), Status: -fuse.NOTIFY_STORE_CACHE}
	message.Nodeid, message.Offset, message.Size = nodeID, offset, uint32(len(data))
	l.sendNotification(unsafe.Slice((*byte)(unsafe.Pointer(&message)), unsafe.Sizeof(message)), data)
}

var getUnreadableByte = sync.OnceValue(func() []byte {
	mapping, _ := unix.Mmap(-1, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS) // A store of no bytes has no effect.
	return mapping
})

func (l *requestLoop) sendNotification(parts ...[]byte) {
	// The write may wait for a page that another request holds, so it must not take the lock of os.File.Write.
	_ = l.connection.Control(func(descriptor uintptr) { _, _ = unix.Writev(int(descriptor), parts) })
}
