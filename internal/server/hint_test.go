package server_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func (f *edgeFixture) lookUpInRoot(path string, maxHintCount uint32) *pb.Response {
	request := newRootRead(pb.ReadKind_READ_KIND_LOOKUP, path)
	request.Read.MaxHintCount = maxHintCount
	return f.grantor.startRequest(f.grantor.info.LeaderAddress, request)()
}

func TestOnlyADirectoryThatIsCheapToCheckIsAHint(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		require.False(t, f.lookUpInRoot("top/middle/leaf/file", 3).IsHint, "no partition has a copy of the last edge")
		f.openWarm(client.Config{})
		response := f.lookUpInRoot("top/middle/leaf/file", 3)
		require.True(t, response.IsHint)
		require.Equal(t, []uint64{f.top, f.middle, f.leaf}, response.ResolvedInodes)
		require.True(t, f.lookUpInRoot("top/middle", 2).IsHint, "a local directory")
		for path, maxHintCount := range map[string]uint32{"top/middle/leaf": 2, "top": 0, "top/absent": 2, "top/..": 2} {
			response := f.lookUpInRoot(path, maxHintCount)
			require.Equal(t, statusOK, response.Status)
			require.False(t, response.IsHint, path)
		}
	})
}

func TestFirstWalkOfAClientAwaitsOneConfirmation(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		f.openWarm(client.Config{})
		for _, follower := range listFollowers(f.grantor.info) {
			f.delayLink(f.grantor.info.LeaderName, follower)
		}
		reader, _ := f.open(client.Config{})
		start := time.Now()
		f.check(reader.Stat(f.ctx, "/top/middle/leaf/file"))
		require.Less(t, time.Since(start), slowLinkDelay)
	})
}

func TestHintOfADeposedLeaderGivesNoResult(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		f.openWarm(client.Config{})
		reader, _ := f.open(client.Config{})
		f.check(reader.Stat(f.ctx, "/")) // It learns the leader.
		f.grantor.cutOffLeader()
		require.NoError(t, f.admin.Rename(f.ctx, "/top", "/moved"))
		require.True(t, f.lookUpInRoot("top/middle/leaf/file", 3).IsHint, "the deposed leader still answers")
		_, err := reader.Stat(f.ctx, "/top/middle/leaf/file")
		require.ErrorIs(t, err, syscall.ENOENT)
	})
}
