package partition

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The array of records grows, loses records in its middle and shrinks.
func TestSessionsKeepTheirResultsWhenRecordsMove(t *testing.T) {
	type clientModel struct {
		lastEpoch uint64
		results   []storedResult
	}
	requireRecords := func(expected map[uint64]clientModel, records []session) {
		require.Len(t, records, len(expected))
		for index := range records {
			require.Equal(t, expected[records[index].clientID].results, records[index].getResults())
		}
	}
	random, models := rand.New(rand.NewPCG(1, 1)), map[uint64]clientModel{}
	var table sessionTable
	var sequence uint64
	for _, clientCount := range []uint64{300, 300, 200, 300, 20, 20, 20, 300, 1, 1, 1} {
		copies, copiedModels := table.copyRecords(), maps.Clone(models)
		for range clientCount {
			clientID := random.Uint64N(clientCount)
			sequence++
			stored, results := storedResult{sequence, namespace.Result{Inode: sequence}}, models[clientID].results
			results = append(slices.Clone(results[random.IntN(len(results)+1):]), stored)
			models[clientID] = clientModel{table.epoch, results}
			table.storeResult(&pb.Session{ClientId: clientID, Sequence: sequence, LowestUnfinishedSequence: results[0].sequence}, sequence, &stored.result)
		}
		table.age()
		maps.DeleteFunc(models, func(_ uint64, model clientModel) bool { return table.epoch-model.lastEpoch >= SessionEpochCount })
		requireRecords(models, table.records)
		requireRecords(copiedModels, copies)
		require.Len(t, table.indexByClient, len(models))
		for clientID := range models {
			require.Equal(t, clientID, table.findRecord(clientID).clientID)
		}
	}
	require.Less(t, cap(table.records), 4)
}
