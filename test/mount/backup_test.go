package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// copyTree copies the regular files below source one by one, without their times, and skips those that vanish.
func copyTree(t *testing.T, source, target string) {
	require.NoError(t, filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		copied := filepath.Join(target, path[len(source):])
		if err == nil && entry.IsDir() {
			return os.MkdirAll(copied, 0o700)
		}
		var data []byte
		if err == nil {
			data, err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return errors.Join(err, os.WriteFile(copied, data, 0o600))
	}))
}

func TestBackupBesideWritersRestoresCommittedVersions(t *testing.T) {
	const fileCount, recordCount = 8, 2000
	f := startFixture(t, "--trash-retention", "0") // Only the hold may keep removed files.
	f.RequireSuccess("fs", "set", fileSystemName, "--contents-retention", "0s")
	m := f.mount()
	encodeVersion := func(version int64) []byte { return bytes.Repeat(fmt.Appendf(nil, "%09d\n", version), recordCount) }
	var versions [fileCount]atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var writers errgroup.Group
	for index := range versions {
		file := openFile(t, m.Path(fmt.Sprint(index)), os.O_CREATE|os.O_WRONLY)
		writers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				_, err = file.WriteAt(encodeVersion(versions[index].Load()+1), 0)
				err = errors.Join(err, file.Sync())
				versions[index].Add(1)
			}
			return err
		})
	}
	// waitForOverwrites returns the synced versions from before two more commits of each file.
	waitForOverwrites := func() (before [fileCount]int64) {
		for index := range versions {
			before[index] = versions[index].Load()
		}
		for index := range versions {
			harness.WaitUntil(t, "the file is overwritten", func() bool { return versions[index].Load() >= before[index]+3 })
		}
		return before
	}
	waitForOverwrites()
	earliest := waitForOverwrites()
	dumpPath, backup := filepath.Join(t.TempDir(), "dump"), t.TempDir()
	f.RequireSuccess("dump", fileSystemName, dumpPath, "--hold", "nightly")
	latest := waitForOverwrites()
	require.Contains(t, f.RequireSuccess("status"), `"nightly"`)
	f.RequireSuccess("gc", fileSystemName, "--retention", "0")
	copyTree(t, f.dataDirectory, backup)
	cancel()
	require.NoError(t, writers.Wait())
	f.RequireSuccess("gc", fileSystemName, "--release", "nightly")
	f.waitUntilCollected(fileCount)

	f.RequireSuccess("load", "restored", dumpPath)
	require.Contains(t, f.RequireSuccess("fsck", "restored", "--data-dir", backup), "0 problems")
	f.RequireFailure(1, fmt.Sprint("found ", fileCount, " problems"), "fsck", "restored", "--data-dir", f.dataDirectory)
	restored := f.StartMount("restored", "--data-dir", backup)
	for index := range versions {
		data, err := os.ReadFile(restored.Path(fmt.Sprint(index)))
		require.NoError(t, err)
		var version int64
		_, err = fmt.Sscanf(string(data), "%d", &version)
		require.NoError(t, err)
		require.True(t, bytes.Equal(encodeVersion(version), data), "file %d mixes versions", index)
		require.True(t, earliest[index] <= version && version <= latest[index]+1, "file %d has version %d, expected %d to %d", index, version, earliest[index], latest[index]+1)
	}
}
