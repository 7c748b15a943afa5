package mount

import (
	"context"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

func (n *writebackNode) Setattr(ctx context.Context, file gofuse.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	if isContent, _ := filepath.Match("*/??/*", n.Path(nil)); isContent && in.Valid&fuse.FATTR_SIZE != 0 {
		if hook := n.storage.beforeTruncate.Swap(nil); hook != nil {
			(*hook)(n.RootData.Path + "/" + n.Path(nil))
		}
	}
	return n.LoopbackNode.Setattr(ctx, file, in, out)
}

func TestKnownBugErasureRacesWriteOfFirstRelease(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	var storage *writebackStorage
	f.dataDirectory, storage = mountWritebackStorage(t)
	path := f.mount().Path("frame")
	if f.abandonWrite(t, path, -time.Hour) != "" {
		t.Skip("the commit after 3 s has preceded the kill")
	}
	require.NoError(t, f.openFileSystem().Truncate(t.Context(), "/frame", 8))
	writeWithoutLock := func(contentPath string) { assert.NoError(t, writeDurably(contentPath, 0, "released")) }
	storage.beforeTruncate.Store(&writeWithoutLock)
	require.NoError(t, writeDurably(path, 0, "R"))
	require.Nil(t, storage.beforeTruncate.Load())
	knownbug.ExpectFailure(t, "erasure-races-write-of-first-release", compareText(t, "Released", path))
}
