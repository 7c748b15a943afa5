package client_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestUnknownAttributeFieldIsRefused(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, change := f.open(client.Config{}), client.AttributeChange{Fields: client.FieldMode | 1<<20}
		require.ErrorIs(t, getError(u.SetAttr(f.ctx, "/", change)), syscall.EINVAL)
		node := client.Node{Initial: change}
		for _, result := range u.CreateBatch(f.ctx, client.RootInode, []client.CreateRequest{{Path: "a", Node: node}, {Path: "b", Node: node}}) {
			require.ErrorIs(t, result.Err, syscall.EINVAL)
		}
	})
}
