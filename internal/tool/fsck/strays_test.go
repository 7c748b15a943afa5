package fsck

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestOnlyPersistentStraysAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		persistent, startTime := &pb.StrayReplica{PartitionId: 1, ReplicaId: 1}, time.Now()
		strays, err := listPersistentStrays(t.Context(), func() ([]*pb.StrayReplica, error) {
			// Each heartbeat names another replica that its server has just deleted.
			return []*pb.StrayReplica{{PartitionId: 2, ReplicaId: uint64(time.Since(startTime) / (3 * time.Second))}, persistent}, nil
		})
		require.NoError(t, err)
		require.Equal(t, []*pb.StrayReplica{persistent}, strays)
	})
}
