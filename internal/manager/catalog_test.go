package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

func TestCatalogHasTheRangesOfALoad(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		limits := []uint64{1 << 20, 1 << 21}
		_, err := c.Admin.ControlLoad(t.Context(), &pb.LoadRequest{Action: pb.LoadAction_LOAD_ACTION_BEGIN,
			FileSystem: &pb.FileSystemRequest{Name: "show", RequestId: 1, Settings: state.GetDefaultSettings()}, RangeLimits: limits})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		evidence := state.Evidence{Inventories: []*pb.ServerInventory{{}}}
		require.NoError(t, c.NewPool("next", rpc.RoleManager).Call(t.Context(), c.Servers()[0].Address,
			rpc.Method(pb.ManagerMethod_MANAGER_METHOD_GET_INVENTORY), &pb.PageRequest{}, evidence.Inventories[0]))
		require.NoError(t, evidence.SelectCatalog())
		require.Equal(t, limits, evidence.Catalog.FileSystems[0].LoadLimits)
	})
}
