package server_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
)

// TestMutationAppliesOnlyInItsCheckedTerm has the state machine's part of the rule.
func TestLoggedMutationHasTheTermOfItsPathCheck(t *testing.T) {
	const name = "checked in a term"
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		require.NotZero(t, f.createThroughTop(name, 1).Inode)
		copied, err := store.Open(store.Config{FileSystem: f.cluster.GetNode(f.holder.info.LeaderName).Disk.Clone(), Directory: "/data", Role: "server"})
		require.NoError(t, err)
		defer func() { require.NoError(t, copied.Close()) }()
		commandCount := 0
		for _, replica := range copied.Replicas() {
			if replica.GroupID() != f.holder.info.Id {
				continue
			}
			lastIndex, err := replica.LastIndex()
			require.NoError(t, err)
			entries, err := replica.Entries(replica.Checkpoint().Index+1, lastIndex+1, math.MaxUint64)
			require.NoError(t, err)
			for _, entry := range entries {
				if !bytes.Contains(entry.Data, []byte(name)) {
					continue
				}
				_, timeSize := protowire.ConsumeVarint(entry.Data[1:]) // The format version precedes the time.
				for data := entry.Data[1+timeSize:]; len(data) > 0; {
					encoded, size := protowire.ConsumeBytes(data)
					var command pb.PartitionCommand
					require.NoError(t, command.UnmarshalVT(encoded))
					if data = data[size:]; command.Mutation != nil {
						require.Equal(t, entry.GetTerm(), command.CheckedTerm)
						commandCount++
					}
				}
			}
		}
		require.Equal(t, 1, commandCount)
	})
}
