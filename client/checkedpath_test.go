package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestReadOfAServerThatIgnoresEdgesIsRefused(t *testing.T) {
	o, x := operation{fileSystemState: new(fileSystemState)}, new(exchange)
	x.setRead(pb.ReadKind_READ_KIND_LOOKUP, 2, "file")
	x.request.Edges = edge.Append(nil, RootInode, "directory", 2)
	require.ErrorIs(t, o.checkEdgeResponse(x), errPathRefused)
	x.response.EdgesChecked = true
	require.NoError(t, o.checkEdgeResponse(x))
}
