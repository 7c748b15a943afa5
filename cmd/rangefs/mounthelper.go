package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/syslog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

const (
	// backgroundVariable marks the process that --background starts.
	backgroundVariable = "RANGEFS_MOUNT_CHILD"
	// readyMessage ends the output of that process if the file system is mounted.
	readyMessage = "\x00"
)

// getArguments returns the arguments of the command line. Under the name mount.rangefs or
// mount.fuse.rangefs, it converts those of a mount(8) helper: FS DIR [-snv] [-o OPTIONS] [-t TYPE].
func getArguments(commandLine []string) []string {
	if !strings.HasPrefix(filepath.Base(commandLine[0]), "mount.") {
		return commandLine[1:]
	}
	arguments := []string{"mount", "--background", "--wait"}
	if len(commandLine) > 2 {
		for _, option := range listOmittedOptions(commandLine[2]) {
			arguments = append(arguments, "-o", option) // A later nosuid or nodev overrides it.
		}
	}
	for rest := commandLine[1:]; len(rest) > 0; rest = rest[1:] {
		switch {
		case rest[0] == "-t" && len(rest) > 1:
			rest = rest[1:]
		case !slices.Contains([]string{"-s", "-n", "-v"}, rest[0]):
			arguments = append(arguments, rest[0])
		}
	}
	return arguments
}

func isBackgroundProcess() bool { return os.Getenv(backgroundVariable) != "" }

// startBackgroundProcess runs this command line again in a new session, and waits until it has mounted.
func startBackgroundProcess(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	child := exec.Command(executable, getArguments(os.Args)...)
	child.Env = append(os.Environ(), backgroundVariable+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	pipe, err := child.StderrPipe()
	if err != nil {
		return err
	}
	if err := child.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = child.Process.Signal(syscall.SIGTERM) })() // It must not mount after its caller has given up.
	output, err := io.ReadAll(pipe)
	if err != nil || strings.HasSuffix(string(output), readyMessage) {
		return err
	}
	waitError := child.Wait()
	if len(output) == 0 {
		return waitError
	}
	failure := strings.TrimPrefix(strings.TrimSpace(string(output)), "rangefs: ")
	if child.ProcessState.ExitCode() == exitUnavailable {
		return fmt.Errorf("%w: %s", client.ErrUnavailable, failure)
	}
	return errors.New(failure)
}

// releaseParentProcess ends the wait of startBackgroundProcess.
func releaseParentProcess() {
	// Every path is absolute by now, and the working directory may be on a file system to be unmounted.
	_ = os.Chdir("/")
	_, _ = os.Stderr.WriteString(readyMessage)
	// Standard output is /dev/null.
	_ = unix.Dup3(unix.Stdout, unix.Stderr, 0)
}

// openMountLog returns the destination of the log, which stays open until the process exits.
func openMountLog(options *globalOptions, mounting mountOptions) (io.Writer, error) {
	if mounting.logFile != "" {
		return os.OpenFile(mounting.logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	}
	if mounting.isBackground {
		if writer, err := syslog.New(syslog.LOG_DAEMON|syslog.LOG_NOTICE, "rangefs"); err == nil {
			return writer, nil
		}
	}
	return options.stderr, nil
}
