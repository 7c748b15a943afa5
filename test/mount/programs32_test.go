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

func TestRenameOf32BitProgramIsNotSkipped(t *testing.T) {
	if skipUnlessRoot(t); runtime.GOARCH != "amd64" {
		t.Skip("the test needs a processor that runs i386 programs")
	}
	f, directory := startFixture(t), t.TempDir()
	writeFile(t, directory+"/renamer.go", renamerSource)
	runScript(t, `cd "$1"; GOARCH=386 go build -o renamer renamer.go`, directory)
	m, other := f.mount(), f.openFileSystem()
	writeFile(t, m.Path("a"), "")
	defer startLoops(t, func() error {
		return errors.Join(other.Rename(t.Context(), "a", "b"), other.Rename(t.Context(), "b", "a"))
	})()
	command := exec.CommandContext(t.Context(), "/proc/self/fd/3", m.Path("a"), m.Path("b"))
	command.ExtraFiles = []*os.File{openFile(t, directory+"/renamer", os.O_RDONLY)} // The user may not enter directory.
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: otherID, Gid: otherID}}
	err := command.Run()
	if errors.Is(err, syscall.ENOEXEC) {
		t.Skip("the kernel runs no i386 program")
	}
	require.NoError(t, err, "a rename reported success")
}
