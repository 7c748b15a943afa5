package mount

import (
	"fmt"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func FuzzParseSystemCall(f *testing.F) {
	text := fmt.Sprintf("%d 0xffffff9c 0x7ffc10 0x241 0x1b6 0x0 0x0 0x7ffc00 0x7f1000\n", unix.SYS_OPENAT)
	current, err := parseSystemCall(text, 0)
	require.NoError(f, err)
	require.Equal(f, systemCall{unix.SYS_OPENAT, [6]uint64{0xffffff9c, 0x7ffc10, 0x241, 0x1b6}, callWalk, 0x7ffc00}, current)
	for _, seed := range []string{text, "running\n", "-1 0x7ffc00 0x7f1000\n", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if current, err := parseSystemCall(text, 0); err != nil {
			require.Zero(t, current)
		}
	})
}

func TestWorkerOfIOUringDoesNotShowItsCreatorsCall(t *testing.T) {
	current, err := parseSystemCall(fmt.Sprintf("%d 0x3 0x7ffc10 0x1000 0x0 0x0 0x0 0x0 0x0\n", unix.SYS_PREAD64), 0)
	require.NoError(t, err)
	require.Equal(t, systemCall{number: unix.SYS_IO_URING_ENTER}, current)
}

func TestVectorWriteOf32BitProgramIsNotAmbiguous(t *testing.T) {
	const i386Pwritev2 = 379
	for number, expected := range map[int]writeKind{i386Writev: writeAtOffset, i386Pwritev: writeAtOffset, i386Pwritev2: writeAmbiguous} {
		current := systemCall{number: number}
		kind, _ := new(openFile).classifyWrite(new(fuse.WriteIn), current.convertFrom32Bit())
		require.Equal(t, expected, kind, "system call %d", number)
	}
}
