package simulation

import (
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	restoreInterval = 500 * time.Millisecond
	trashTreePath   = "/tree"
)

// prepareTrash creates a tree that spans partitions, with a file that has a link in each directory. Its client never gives up, since a
// late removal could not be told from a failed restore.
func (w *world) prepareTrash() {
	if !w.scenario.RestoresTrash {
		return
	}
	ctx := w.t.Context()
	dialed, _ := w.cluster.Dial(client.Config{Timeout: time.Hour})
	fileSystem, err := dialed.CreateFileSystem(ctx, "trash", client.FileSystemOptions{OpenPartitions: 3})
	require.NoError(w.t, err)
	for index, name := range []string{"", "/a", "/a/b", "/c"} {
		directory := trashTreePath + name
		_, err := fileSystem.Mkdir(ctx, directory, 0o750)
		require.NoError(w.t, err)
		_, err = fileSystem.Mknod(ctx, directory+"/file", client.Node{Initial: client.AttributeChange{Fields: client.FieldLayout, Layout: []byte(directory)}})
		require.NoError(w.t, err)
		if index > 0 {
			_, err = fileSystem.LinkAt(ctx, client.RootInode, trashTreePath+"/file", client.RootInode, directory+"/link")
			require.NoError(w.t, err)
		}
	}
	w.trashClient = fileSystem
}

// runRestores removes the tree and restores it, which must change nothing but some times. A lack of memory may purge the trash.
func (w *world) runRestores(ctx context.Context) {
	if w.trashClient == nil {
		return
	}
	var expected []string
	for clock.Sleep(ctx, restoreInterval) == nil {
		w.clients[0].WaitUntilReady()
		actual, err := w.removeTree(trashTreePath)
		if err == nil && expected != nil && !slices.Equal(actual, expected) {
			err = fmt.Errorf("the restored tree is %q, expected %q", actual, expected)
		}
		if expected = actual; err == nil {
			err = w.trashClient.RestoreTrash(w.t.Context(), trashTreePath, client.RestoreOptions{})
		}
		if err != nil {
			if w.limitFaultCount.Load() == 0 {
				w.t.Errorf("trash: %v", err)
			}
			return
		}
	}
}

// removeTree describes each inode just before it removes its name.
func (w *world) removeTree(treePath string) (lines []string, _ error) {
	ctx, fileSystem := w.t.Context(), w.trashClient
	info, err := fileSystem.Lstat(ctx, treePath)
	if err != nil {
		return nil, err
	}
	if info.Attributes.ChangeTime = 0; info.IsDir() {
		info.Attributes.ModifyTime = 0 // A restore takes the earliest, which is another if a wall clock went back during the removal.
	}
	lines = []string{fmt.Sprintf("%s %d %+v", treePath, info.Inode, info.Attributes)}
	if !info.IsDir() {
		layout, err := fileSystem.GetLayoutAt(ctx, info.Inode, "")
		if err != nil {
			return nil, err
		}
		return append(lines, string(layout)), fileSystem.Unlink(ctx, treePath)
	}
	entries, err := fileSystem.ReadDir(ctx, treePath)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		childLines, err := w.removeTree(path.Join(treePath, entry.Name()))
		if err != nil {
			return nil, err
		}
		lines = append(lines, childLines...)
	}
	return lines, fileSystem.Rmdir(ctx, treePath)
}
