package treesync

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openTemporary(t *testing.T, path string) *Location {
	location, err := OpenLocal(path)
	require.NoError(t, err)
	t.Cleanup(location.Close)
	return location
}

// runCollectingErrors returns the failures of single entries.
func runCollectingErrors(t *testing.T, config Config, statistics *Statistics) (failures error) {
	var mutex sync.Mutex
	config.OnError = func(err error) {
		mutex.Lock()
		defer mutex.Unlock()
		failures = errors.Join(failures, err)
	}
	if config.OnChange == nil {
		config.OnChange = func(Action, string) {}
	}
	require.NoError(t, Run(t.Context(), config, statistics))
	return failures
}

// An unmount has the same effect on the name.
func TestReplacedSourceIsNotTakenForAnEmptyOne(t *testing.T) {
	source, destination := filepath.Join(t.TempDir(), "source"), t.TempDir()
	require.NoError(t, errors.Join(os.Mkdir(source, 0o755), os.WriteFile(source+"/frame", nil, 0o644), os.WriteFile(destination+"/frame", nil, 0o644)))
	config := Config{Source: openTemporary(t, source), Destination: openTemporary(t, destination), Deletes: true}
	require.NoError(t, errors.Join(os.Rename(source, source+".moved"), os.Mkdir(source, 0o755)))
	require.ErrorIs(t, runCollectingErrors(t, config, new(Statistics)), errChanged)
	require.FileExists(t, destination+"/frame")
}

func TestReplacedNameIsNotCopiedForItsFormerInode(t *testing.T) {
	source, destination := filepath.Join(t.TempDir(), "latest"), t.TempDir()
	require.NoError(t, errors.Join(os.WriteFile(source, []byte("1"), 0o644), os.WriteFile(source+".new", []byte("2"), 0o644)))
	config := Config{Source: openTemporary(t, source), Destination: openTemporary(t, destination+"/latest")}
	require.NoError(t, errors.Join(os.Link(source, source+".former"), os.Rename(source+".new", source)))
	require.ErrorIs(t, runCollectingErrors(t, config, new(Statistics)), errChanged)
}

// renumberedDirectory reads actual, whatever number the entry states.
type renumberedDirectory struct {
	directory
	actual entry
}

func (d renumberedDirectory) openFile(ctx context.Context, _ *entry) (readableFile, error) {
	return d.directory.openFile(ctx, &d.actual)
}

func (d renumberedDirectory) readXattrs(ctx context.Context, _ *entry) (map[string][]byte, error) {
	return d.directory.readXattrs(ctx, &d.actual)
}

func TestReusedInodeNumberIsNoHardLink(t *testing.T) {
	source, destination := t.TempDir(), t.TempDir()
	require.NoError(t, errors.Join(os.WriteFile(source+"/texture", []byte("texture"), 0o644), os.WriteFile(source+"/frame", []byte("frame"), 0o644)))
	for name, linkCount := range map[string]uint64{"one link": 1, "two links": 2} {
		s := &syncer{Config: Config{Destination: openTemporary(t, destination), OnChange: func(Action, string) {}}, statistics: new(Statistics), ownPrefix: "temporary"}
		input, output := openTemporary(t, source+"/texture").root, openTemporary(t, filepath.Join(destination, name+" texture")).root
		input.linkCount = 2
		require.NoError(t, s.syncName(t.Context(), input, output))
		frame := openTemporary(t, source+"/frame").root
		frame.parent = renumberedDirectory{frame.parent, *frame}
		frame.Ino, frame.linkCount = input.Ino, linkCount
		require.NoError(t, s.syncName(t.Context(), frame, &entry{parent: output.parent, name: name}))
		copied, err := os.ReadFile(filepath.Join(destination, name))
		require.NoError(t, err)
		require.Equal(t, "frame", string(copied), name)
	}
}

// limitedDirectory has no space for any extended attribute.
type limitedDirectory struct{ directory }

func (d limitedDirectory) setXattr(context.Context, *entry, string, []byte) error { return unix.ENOSPC }

func TestAttributeWithoutSpaceFailsOnlyItsEntry(t *testing.T) {
	source := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(source, []byte("frame"), 0o644))
	if err := unix.Setxattr(source, "user.fork", []byte("value"), 0); err != nil {
		t.Skipf("the file system of %s has no extended attributes: %v", source, err)
	}
	destination := openTemporary(t, filepath.Join(t.TempDir(), "file"))
	destination.root.parent, destination.local = limitedDirectory{destination.root.parent}, nil
	require.ErrorContains(t, runCollectingErrors(t, Config{Source: openTemporary(t, source), Destination: destination}, new(Statistics)), "user.fork")
	require.FileExists(t, destination.root.getPath())
}

func TestInterruptedCopyIsNeitherCountedNorKept(t *testing.T) {
	source, destination := filepath.Join(t.TempDir(), "file"), t.TempDir()
	require.NoError(t, os.WriteFile(source, []byte("frame"), 0o644))
	ctx, cancel := context.WithCancel(t.Context())
	var statistics Statistics
	config := Config{Source: openTemporary(t, source), Destination: openTemporary(t, destination+"/file"), OnChange: func(Action, string) { cancel() }}
	require.ErrorIs(t, Run(ctx, config, &statistics), context.Canceled)
	require.Zero(t, statistics.ActionCounts[ActionCopy].Load())
	names, err := os.ReadDir(destination)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestFailedSyncOfTheDestinationFailsTheRun(t *testing.T) {
	source, destination := t.TempDir(), openTemporary(t, t.TempDir())
	require.NoError(t, os.WriteFile(source+"/file", nil, 0o644))
	closeDescriptors := sync.OnceFunc(destination.local.close)
	config := Config{Source: openTemporary(t, source), Destination: destination, OnChange: func(Action, string) { closeDescriptors() }}
	require.ErrorContains(t, Run(t.Context(), config, new(Statistics)), "syncfs")
}

// overwrittenFile is overwritten after each read, with no change of its attributes.
type overwrittenFile struct {
	readableFile
	path string
}

func (f overwrittenFile) changesUnnoticed() bool { return true }

func (f overwrittenFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	count, err := f.readableFile.ReadAt(ctx, buffer, offset)
	return count, errors.Join(err, os.WriteFile(f.path, []byte("later"), 0), os.Chtimes(f.path, time.Time{}, time.Unix(1, 0)))
}

type overwrittenDirectory struct{ directory }

func (d overwrittenDirectory) openFile(ctx context.Context, e *entry) (readableFile, error) {
	file, err := d.directory.openFile(ctx, e)
	return overwrittenFile{file, e.getPath()}, err
}

func TestOverwriteOfAContentFileIsNoticed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, errors.Join(os.WriteFile(path, []byte("first"), 0o644), os.Chtimes(path, time.Time{}, time.Unix(1, 0))))
	source := openTemporary(t, path)
	source.root.parent = overwrittenDirectory{source.root.parent}
	require.ErrorIs(t, runCollectingErrors(t, Config{Source: source, Destination: openTemporary(t, path+".copy")}, new(Statistics)), errChanged)
}
