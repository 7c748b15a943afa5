package manager

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

type steppedClock struct {
	clock.Clock
	now time.Duration
}

func (c *steppedClock) Now() time.Duration { return c.now }

func TestClusterVersionRisesOnlyAfterEveryDaemonIsUpgraded(t *testing.T) {
	const serverID, managerID = 1, 2
	committed, stepped := state.New(), &steppedClock{}
	_, err := committed.Apply(&pb.ManagerCommand{Operation: &pb.ManagerCommand_RegisterServer{
		RegisterServer: &pb.ServerRecord{StoreId: serverID, Name: "server", Address: "server:7401"}}})
	require.NoError(t, err)
	c := newController(&Config{RepairDelay: time.Hour}, committed, stepped, slog.New(slog.DiscardHandler), 1)
	reportVersions := func(serverVersion, managerVersion uint32, isServerLive bool) schema.Version {
		stepped.now += versionRaiseDelay
		c.servers[serverID].isLive, c.managerReports[managerID] = isServerLive, managerReport{time: stepped.now}
		require.NoError(t, c.checkVersion(serverID, "server", serverVersion))
		require.NoError(t, c.checkVersion(managerID, "manager", managerVersion))
		c.planVersionRaise(&pb.GroupDescriptor{Members: []*pb.GroupMember{{StoreId: managerID}}})
		for _, command := range c.commands {
			_, err := committed.Apply(command)
			require.NoError(t, err)
		}
		return committed.GetClusterVersion()
	}
	require.Equal(t, schema.Version1, reportVersions(3, 4, true))
	require.Equal(t, schema.Version1, reportVersions(4, 3, true))
	require.Equal(t, schema.Version1, reportVersions(4, 4, false))
	require.Zero(t, committed.Counters.ClusterVersion)
	require.Equal(t, schema.Version4, reportVersions(4, 4, true))
	require.ErrorContains(t, c.checkVersion(serverID, "server", 3), `the cluster has version 4, and "server" runs a release that supports only version 3`)
}

func TestLostServerInRemovalDoesNotHoldTheClusterVersion(t *testing.T) {
	committed := state.New()
	_, err := committed.Apply(&pb.ManagerCommand{Operation: &pb.ManagerCommand_RegisterServer{
		RegisterServer: &pb.ServerRecord{StoreId: 1, Name: "server", Address: "server:7401"}}})
	require.NoError(t, err)
	c := newController(&Config{RepairDelay: time.Hour}, committed, &steppedClock{}, slog.New(slog.DiscardHandler), 1)
	c.hasAllReports = true
	require.False(t, c.areAllUpgraded(nil))
	committed.Servers[1].Record.State = pb.ServerState_SERVER_STATE_REMOVING
	require.True(t, c.areAllUpgraded(nil))
}

func TestClusterVersionRisesOnlyAfterTheLeasesOfAnOlderServer(t *testing.T) {
	committed, stepped := state.New(), &steppedClock{}
	_, err := committed.Apply(&pb.ManagerCommand{Operation: &pb.ManagerCommand_RegisterServer{
		RegisterServer: &pb.ServerRecord{StoreId: 1, Name: "server", Address: "server:7401"}}})
	require.NoError(t, err)
	c := newController(&Config{RepairDelay: time.Hour}, committed, stepped, slog.New(slog.DiscardHandler), 1)
	committed.FileSystems[1], c.servers[1].isLive = &state.FileSystem{}, true
	require.NoError(t, c.checkVersion(1, "server", 2))
	stepped.now += time.Minute // The older process may grant leases without reaching the managers.
	for range 6 {
		require.NoError(t, c.checkVersion(1, "server", uint32(schema.CurrentVersion)))
		require.False(t, c.areAllUpgraded(nil))
		stepped.now += time.Second
	}
	require.True(t, c.areAllUpgraded(nil))
}

// The state machine has no state, so it would panic if it applied the first, valid command.
func TestEntryOfALaterReleaseIsRefusedAsAWhole(t *testing.T) {
	batch := &multiraft.Batch{Commands: [][]byte{{}, protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)}}
	stateMachine{}.Apply(batch)
	require.ErrorIs(t, batch.Refusal, schema.ErrUnknown)
}
