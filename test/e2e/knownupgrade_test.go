package e2e

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/tool/gc"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestKnownBugFormerReleaseLeavesAHold(t *testing.T) {
	t.Parallel()
	binary := harness.GetBinaryOfVersion(t, schema.Version3)
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("dump", "show", os.DevNull, "--hold", "nightly")
	c.WithBinary(binary).RequireSuccess("gc", "show", "--release", "nightly")
	connection := c.Dial(client.Config{Credentials: &client.Credentials{}})
	fileSystem, err := connection.OpenFileSystem(t.Context(), "show")
	require.NoError(t, err)
	holds := gc.Holds{Cluster: connection, FileSystem: fileSystem}
	names, err := holds.List(t.Context())
	require.NoError(t, err)
	var violation error
	if len(names) > 0 {
		violation = fmt.Errorf("the holds %q remain after their release", names)
		c.RequireSuccess("gc", "show", "--release", "nightly")
		names, err = holds.List(t.Context())
		require.NoError(t, err)
		require.Empty(t, names)
	}
	knownbug.RequireFailure(t, "former-release-leaves-a-hold", violation)
}

// A near client's commit overtakes each request of a distant one, until maxCommitCount have.
func TestKnownBugDistantWriterStarvesAtClusterVersion3(t *testing.T) {
	t.Parallel()
	const maxCommitCount = 30
	c := harness.StartCluster(t, localcluster.Config{Executable: harness.GetBinaryOfVersion(t, schema.Version3)})
	c.RequireSuccess("fs", "create", "show")
	store := object.NewMemory()
	openFile := func(config client.Config) *contents.File {
		metadata, err := c.Dial(config).OpenFileSystem(t.Context(), "show")
		require.NoError(t, err)
		files := contents.New(metadata, contents.Config{Store: store})
		t.Cleanup(func() { assert.NoError(t, files.Close(context.Background())) })
		file, err := files.OpenFile(t.Context(), "file", os.O_RDWR|os.O_CREATE, 0o644)
		require.NoError(t, err)
		return file
	}
	var remainingCount atomic.Int64
	near := openFile(client.Config{})
	distant := openFile(client.Config{Network: hookedNetwork{beforeWrite: func() {
		if remainingCount.Add(-1) >= 0 {
			assert.NoError(t, near.WriteAt(t.Context(), []byte("near"), 0))
			assert.NoError(t, near.Sync(t.Context()))
		}
	}}})
	remainingCount.Store(maxCommitCount)
	// From cluster version 4, a write to another range is not refused.
	require.NoError(t, distant.WriteAt(t.Context(), []byte("distant"), 1<<20))
	require.NoError(t, distant.Sync(t.Context()))
	var violation error
	if remainingCount.Swap(0) < 0 {
		violation = fmt.Errorf("the write has waited for all %d commits of the other client", maxCommitCount)
	}
	knownbug.RequireFailure(t, "distant-writer-starves-at-version-3", violation)
}
