package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/contents"
)

// A recovery of the root's partition can lose its extended attributes.
func TestStoreIsFoundAfterTheRootHasLostItsID(t *testing.T) {
	f := startFixture(t)
	running := f.mount()
	writeFile(t, running.Path("frame"), "old")
	require.NoError(t, f.openFileSystem().WithCredentials(client.Credentials{}).RemoveXattr(t.Context(), "/", contents.StoreIDXattr))
	later := f.mount()
	requireText(t, "old", later.Path("frame"))
	writeFile(t, later.Path("frame"), "newer")
	requireText(t, "newer", running.Path("frame"))
}
