package e2e

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// hookedNetwork calls beforeWrite before each write to one of its connections.
type hookedNetwork struct {
	rpc.TCP
	beforeWrite func()
}

type hookedConnection struct {
	net.Conn
	beforeWrite func()
}

func (n hookedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return hookedConnection{connection, n.beforeWrite}, nil
}

func (c hookedConnection) Write(data []byte) (int, error) {
	c.beforeWrite()
	return c.Conn.Write(data)
}

// A truncation overtakes each request of an append, as that of a job's retry can. None of those requests may apply.
func TestContendedAppendKeepsItsConditionAtClusterVersion3(t *testing.T) {
	const truncationCount = 30
	c := harness.StartCluster(t, localcluster.Config{Executable: harness.GetBinaryOfVersion(t, schema.Version3)})
	c.RequireSuccess("fs", "create", "show")
	store := object.NewMemory()
	openLog := func(config client.Config) *contents.File {
		metadata, err := c.Dial(config).OpenFileSystem(t.Context(), "show")
		require.NoError(t, err)
		files := contents.New(metadata, contents.Config{Store: store})
		t.Cleanup(func() { assert.NoError(t, files.Close(context.Background())) })
		file, err := files.OpenFile(t.Context(), "log", os.O_RDWR|os.O_CREATE, 0o644)
		require.NoError(t, err)
		return file
	}
	var remainingCount atomic.Int64
	retry := openLog(client.Config{})
	appender := openLog(client.Config{Network: hookedNetwork{beforeWrite: func() {
		if remainingCount.Add(-1) >= 0 {
			_, err := retry.SetAttr(t.Context(), client.AttributeChange{Fields: client.FieldSize})
			assert.NoError(t, err)
		}
	}}})
	remainingCount.Store(truncationCount)
	require.NoError(t, appender.Append(t.Context(), []byte("record")))
	require.NoError(t, appender.Sync(t.Context()))
	require.Negative(t, remainingCount.Load(), "the append has followed a truncation that it had not seen")
}
