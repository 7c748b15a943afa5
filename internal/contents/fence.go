package contents

import (
	"bytes"
	"context"

	"github.com/mulberry-render-works/rangefs/client"
)

// fenceSuffix follows the store id of a restored file system until its first claim. A mount of the first release, which would
// use any data directory with that id, refuses the value and prints it. See journal/bug-rename-before-first-mount.md.
const fenceSuffix = " (restored; the first writable mount needs a newer release)"

func trimFence(id []byte) []byte { return bytes.TrimSuffix(id, []byte(fenceSuffix)) }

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
