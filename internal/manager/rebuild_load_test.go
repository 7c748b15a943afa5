package manager_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
)

func TestRebuildWithALostServerKeepsEveryRangeOfAFinishedLoad(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		inodes := makeDirectories(t, c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 3}), "shot", 40)
		var encoded bytes.Buffer
		administrator := c.ConnectAdministrator()
		_, err := dump.Write(t.Context(), administrator, "show", &encoded, dump.Options{})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		_, err = dump.Load(t.Context(), administrator, "restored", &encoded, dump.Options{})
		require.NoError(t, err)
		runConcurrently(c.Nodes(), (*testcluster.Node).Kill)
		c.loseManagers()
		restartNodes(c.Servers()[:2])
		require.NoError(t, c.rebuildManager(c.Servers()[0], c.Servers()[2].Name))
		dialed, _ := c.Dial(client.Config{})
		restored, err := dialed.OpenFileSystem(t.Context(), "restored")
		require.NoError(t, err)
		requireInodes(t, restored, inodes)
	})
}

func TestKnownBugRebuildWithLostServersExposesPartialLoad(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		_, err := c.Admin.ControlLoad(t.Context(), &pb.LoadRequest{Action: pb.LoadAction_LOAD_ACTION_BEGIN, RangeLimits: []uint64{1 << 20, 1 << 21},
			FileSystem: &pb.FileSystemRequest{Name: "restored", RequestId: 1, Settings: state.GetDefaultSettings()}})
		require.NoError(t, err)
		c.loseManagers()
		servers := c.Servers()
		runConcurrently(servers[1:], (*testcluster.Node).Kill)
		require.NoError(t, c.rebuildManager(servers[0], servers[1].Name, servers[2].Name))
		var violation error
		if c.getStatus().FileSystemCount > 0 {
			violation = errors.New("the file system of an unfinished load exists after the rebuild")
		}
		knownbug.ExpectFailure(t, "rebuild-with-lost-servers-exposes-partial-load", violation)
	})
}
