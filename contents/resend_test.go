package contents_test

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// recordingNetwork keeps the bytes that are written to each connection.
type recordingNetwork struct {
	rpc.Network
	mutex      sync.Mutex
	recordings []recording
}

type recording struct {
	address string
	data    []byte
}

type recordingConn struct {
	net.Conn
	network *recordingNetwork
	index   int
}

func (n *recordingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.recordings = append(n.recordings, recording{address: address})
	return recordingConn{conn, n, len(n.recordings) - 1}, nil
}

func (c recordingConn) Write(data []byte) (int, error) {
	c.network.mutex.Lock()
	recorded := &c.network.recordings[c.index]
	recorded.data = append(recorded.data, data...)
	c.network.mutex.Unlock()
	return c.Conn.Write(data)
}

func (n *recordingNetwork) copyRecordings() []recording {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.recordings)
}

// The first attempt stays in transit until its session has expired, and until the resend has applied under a new sequence.
func TestFirstAttemptThatArrivesAfterItsResendHasNoEffect(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		network := &recordingNetwork{Network: f.Network.Host("recorded")}
		dialed, err := client.Dial(f.ctx, client.Config{
			Managers: f.ManagerAddresses, Network: network, Clock: clock.Virtual{}, Credentials: &client.Credentials{}, Timeout: 5 * time.Second,
		})
		require.NoError(t, err)
		defer dialed.Close()
		metadata, err := dialed.OpenFileSystem(f.ctx, fileSystemName)
		require.NoError(t, err)
		m := &machine{contents.New(metadata, contents.Config{Store: f.store}), metadata, dialed, "recorded"}
		defer func() { require.NoError(t, m.Close(f.ctx)) }()
		file := f.open(m)
		f.commit(file, "a,", 0)

		f.dropRequests(m)
		require.NoError(t, file.Append(f.ctx, []byte("b,")))
		result := f.startSync(file)
		inTransit := network.copyRecordings()
		require.NoError(t, f.observer.WriteFile(f.ctx, "/raises the watermark", nil, 0o644))
		time.Sleep(sessionLifetime)
		f.reconnect(m)
		require.NoError(t, <-result)
		require.Equal(t, "a,b,", f.readCommitted())
		f.commit(f.open(f.observer), "c,", 2)                       // The partition would otherwise refuse a second use of the object.
		for _, delay := range []time.Duration{0, sessionLifetime} { // The session of the resend expires too.
			time.Sleep(delay)
			for _, recorded := range inTransit {
				conn, err := network.Network.Dial(f.ctx, recorded.address)
				require.NoError(t, err)
				require.NoError(t, getError(conn.Write(recorded.data)))
				time.AfterFunc(time.Second, func() { _ = conn.Close() })
				replySize, _ := io.Copy(io.Discard, conn)
				require.NotZero(t, replySize)
			}
			require.Equal(t, "a,c,", f.readCommitted(), delay)
		}
	})
}
