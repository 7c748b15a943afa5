package mount

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// renamerSource may change nothing, so each rename must fail.
const renamerSource = `package main

import ("os"; "syscall"; "time")

func main() {
	for start := time.Now(); time.Since(start) < 3*time.Second; {
		if syscall.Rename(os.Args[1], os.Args[2]) == nil {
			os.Exit(1)
		}
	}
}
`

// run32BitProgram builds source for i386, and runs it as otherID.
func run32BitProgram(t *testing.T, source string, arguments ...string) {
	if runtime.GOARCH != "amd64" {
		t.Skip("the test needs a processor that runs i386 programs")
	}
	directory := t.TempDir()
	writeFile(t, directory+"/program.go", source)
	runScript(t, `cd "$1"; GOARCH=386 go build -o program program.go`, directory)
	command := exec.CommandContext(t.Context(), "/proc/self/fd/3", arguments...)
	command.ExtraFiles = []*os.File{openFile(t, directory+"/program", os.O_RDONLY)} // The user may not enter directory.
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: otherID, Gid: otherID}}
	output, err := command.CombinedOutput()
	if errors.Is(err, syscall.ENOEXEC) {
		t.Skip("the kernel runs no i386 program")
	}
	require.NoError(t, err)
	require.Empty(t, string(output))
}

func TestRenameOf32BitProgramIsNotSkipped(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	writeFile(t, m.Path("a"), "")
	defer startLoops(t, func() error {
		return errors.Join(other.Rename(t.Context(), "a", "b"), other.Rename(t.Context(), "b", "a"))
	})()
	run32BitProgram(t, renamerSource, m.Path("a"), m.Path("b"))
}

// callerSource takes two mounts of one file system, and prints each wrong result.
const callerSource = `package main

import ("os"; "runtime"; "syscall")

const openPath, setOFDLock = 0x200000, 37

func compareError(name string, actual, expected error) {
	if actual != expected {
		println(name, "has not returned the result of a 64-bit program")
	}
}

func main() {
	runtime.LockOSThread()
	first, second := os.Args[1], os.Args[2]
	compareError("chown", syscall.Chown(first+"/setuid", -1, -1), syscall.EPERM)

	descriptor, _ := syscall.Open(first+"/removed", openPath, 0)
	removed := make(chan error)
	go func() { removed <- syscall.Unlink(second + "/removed") }()
	compareError("unlink", <-removed, nil)
	compareError("fstat", syscall.Fstat(descriptor, new(syscall.Stat_t)), nil)

	descriptor, _ = syscall.Open(first+"/locked", syscall.O_CREAT|syscall.O_RDWR, 0o644)
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	compareError("F_OFD_SETLK", syscall.FcntlFlock(uintptr(descriptor), setOFDLock, &lock), nil)
	compareError("F_GETLK", syscall.FcntlFlock(uintptr(descriptor), syscall.F_GETLK64, &lock), nil)
	if lock.Pid == int32(os.Getpid()) {
		println("F_GETLK has reported a process for an OFD lock")
	}
}
`

func TestSystemCallsOf32BitProgramAreRecognized(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	first, second := f.mount(), f.mount()
	runScript(t, `cd "$1"; chmod 777 .; touch setuid; chmod 4755 setuid; echo text > removed`, second.Directory)
	run32BitProgram(t, callerSource, first.Directory, second.Directory)
}
