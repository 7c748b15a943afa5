package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/testing/history"
)

// startMounts mounts the file system of a round mountCount times. Each process exits when it is unmounted.
func (r *runner) startMounts(current *round) (targets []history.Target, err error) {
	for index := range r.mountCount {
		directory := filepath.Join(r.outputDirectory, fmt.Sprintf("%s-mount-%d", current.fileSystemName, index))
		if err := os.Mkdir(directory, 0o755); err != nil {
			return nil, err
		}
		arguments := []string{"mount", current.fileSystemName, directory, "--background", "--log-file", directory + ".log", "--managers", strings.Join(r.managers, ",")}
		if r.tlsDirectory != "" {
			arguments = append(arguments, "--tls-dir", r.tlsDirectory)
		}
		// The first mount abandons calls during a failover, and the others wait for it.
		timeout := r.recoveryTimeout.String()
		if index == 0 {
			timeout = "1s"
		}
		err := r.retry("mount "+current.fileSystemName, func(ctx context.Context) error {
			if output, err := exec.CommandContext(ctx, r.executable, append(arguments, "--timeout", timeout)...).CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %q", err, output)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		current.mountPoints = append(current.mountPoints, directory)
		targets = append(targets, history.MountTarget{Directory: directory})
	}
	return targets, nil
}

func (current *round) stopMounts() (err error) {
	for _, directory := range current.mountPoints {
		err = errors.Join(err, os.NewSyscallError("umount", syscall.Unmount(directory, syscall.MNT_DETACH)), os.Remove(directory))
	}
	current.mountPoints = nil
	return err
}
