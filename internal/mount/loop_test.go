package mount

import (
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A socket takes the place of /dev/fuse, so that the test decides when INIT arrives.
func TestStartWaitsForTheReplyToInit(t *testing.T) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	kernel := os.NewFile(uintptr(descriptors[0]), "kernel")
	loop := &requestLoop{
		device: os.NewFile(uintptr(descriptors[1]), "device"), protocol: fuse.NewProtocolServer(fuse.NewDefaultRawFileSystem(), &fuse.MountOptions{}),
		mayWait: func(*fuse.InHeader) bool { return false }, logger: slog.Default(), ended: make(chan struct{}),
	}
	t.Cleanup(func() { loop.device.Close(); <-loop.ended; kernel.Close() })
	sendRequest := func(opcode uint32) {
		request := fuse.InitIn{InHeader: fuse.InHeader{Length: uint32(unsafe.Sizeof(fuse.InitIn{})), Opcode: opcode, Unique: 1}, Major: 7, Minor: 40}
		_, err := kernel.Write(unsafe.Slice((*byte)(unsafe.Pointer(&request)), request.Length))
		require.NoError(t, err)
	}
	var isInitSent atomic.Bool
	started := make(chan struct{})
	go func() {
		defer close(started)
		assert.NoError(t, loop.start())
		assert.True(t, isInitSent.Load(), "start has returned before INIT")
	}()
	const opcodeStatFS = 17
	sendRequest(opcodeStatFS) // Its reply shows that a worker runs.
	reply := make([]byte, 4096)
	_, err = kernel.Read(reply)
	require.NoError(t, err)

	isInitSent.Store(true)
	sendRequest(opcodeInit)
	<-started
	_, err = unix.Read(descriptors[0], reply)
	require.NoError(t, err, "start has returned before the reply to INIT")
}
