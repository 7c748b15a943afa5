package contents

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/mulberry-render-works/rangefs/client"
)

// fenceSuffix follows the store id of a restored file system until a claim finds no contents from after the dump. A mount of the
// first release, which would use any data directory with that id, refuses the value and prints it.
// See journal/bug-rename-before-first-mount.md and journal/bug-first-release-mounts-restore.md.
const fenceSuffix = fencePrefix + " mounts need a newer release)"

const fencePrefix = " (restored;"

func trimFence(id []byte) []byte {
	id, _, _ = bytes.Cut(id, []byte(fencePrefix))
	return id
}

// mayHaveLaterContents reports whether a content file may be from after a restored dump. It assumes so for a store that is
// unreadable, or has more than maxFileCount files.
func (s *Store) mayHaveLaterContents() bool {
	const maxFileCount = 1000
	if !slices.ContainsFunc(s.restores, func(r restore) bool { return r.Start != r.End }) {
		return false
	}
	entries, err := os.ReadDir(s.directory)
	remainingCount := maxFileCount
	return err != nil || slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		if len(entry.Name()) != 2 {
			return false
		}
		directory, err := os.Open(filepath.Join(s.directory, entry.Name()))
		if err != nil {
			return true
		}
		defer directory.Close()
		files, err := directory.Readdir(remainingCount + 1)
		remainingCount -= len(files)
		return err != nil && !errors.Is(err, io.EOF) || remainingCount < 0 || slices.ContainsFunc(files, s.mayBeNewerThanDump)
	})
}

func setFence(ctx context.Context, fileSystem *client.FileSystem, id []byte) error {
	return fileSystem.SetXattr(ctx, "/", StoreIDXattr, []byte(string(id)+fenceSuffix), 0)
}

func removeFence(ctx context.Context, fileSystem *client.FileSystem) error {
	id, err := fileSystem.GetXattr(ctx, "/", StoreIDXattr)
	if trimmed := trimFence(id); len(trimmed) < len(id) {
		err = fileSystem.SetXattr(ctx, "/", StoreIDXattr, trimmed, 0)
	}
	if isFull(err) {
		return nil // The next claim repeats it.
	}
	return err
}
