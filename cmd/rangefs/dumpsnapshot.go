package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/contents"
	"github.com/mulberry-render-works/rangefs/internal/dump"
)

// snapshotFlags are the flags with which dump copies the data directory.
type snapshotFlags struct{ dataDirectory, command string }

// pauseWrites extends transfer.RecordCut to run the command and resume the writes. The caller must also call resume.
func (s snapshotFlags) pauseWrites(ctx context.Context, options *globalOptions, connection *client.Client, fileSystem *client.FileSystem,
	transfer *dump.Options) (resume func(), _ error) {
	store, err := contents.OpenClaimedStore(ctx, connection, fileSystem, s.dataDirectory)
	if err != nil {
		return nil, err
	}
	pause, err := store.PauseWrites(ctx, options.timeout)
	if err != nil {
		return nil, err
	}
	transfer.HasStorageTime = true
	recordCut := transfer.RecordCut
	transfer.RecordCut = func(ctx context.Context, age time.Duration) (dumpTime time.Time, err error) {
		defer pause.Resume()
		if _, err = recordCut(ctx, age); err == nil {
			dumpTime, err = pause.PrepareCopy(ctx, options.timeout)
		}
		if err != nil {
			return dumpTime, err
		}
		command := exec.CommandContext(ctx, "/bin/sh", "-c", s.command)
		command.Stdout, command.Stderr = os.Stderr, os.Stderr // Standard output may carry the dump.
		if err := command.Run(); err != nil {
			return dumpTime, fmt.Errorf("--snapshot-command %q: %w", s.command, cmp.Or(context.Cause(ctx), err))
		}
		return dumpTime, nil
	}
	return pause.Resume, nil
}
