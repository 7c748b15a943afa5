package state

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

func TestKnownBugSecondRebuildInUpgradeUndoesDeletion(t *testing.T) {
	rebuildTwice := func(version schema.Version) *State {
		evidence, _, _ := newTwoRangeEvidence(t)
		first := Evidence{Catalog: &pb.ManagerCheckpoint{Counters: &pb.ManagerCounters{FileSystemId: 1, ClusterVersion: uint32(version)}}}
		for _, inventory := range evidence.Inventories[:2] { // The third server misses the deletion and the first rebuild.
			inventory.Replicas = nil
			first.Inventories = append(first.Inventories, inventory)
		}
		evidence.Catalog = &pb.ManagerCheckpoint{Counters: applyRebuild(t, first).Counters}
		return applyRebuild(t, evidence)
	}
	require.Empty(t, rebuildTwice(schema.Version2).FileSystems)
	var violation error
	if len(rebuildTwice(schema.Version1).FileSystems) > 0 {
		violation = errors.New("the second rebuild restored the deleted file system")
	}
	knownbug.ExpectFailure(t, "second-rebuild-in-upgrade-undoes-deletion", violation)
}

func TestKnownBugRebuildWithoutCatalogAwaitsErasedServer(t *testing.T) {
	evidence, _, _ := newTwoRangeEvidence(t)
	erased := evidence.Inventories[2].Server
	evidence.Inventories[2] = &pb.ServerInventory{Server: &pb.ServerRecord{StoreId: 9, Name: erased.Name, Address: erased.Address}}
	evidence.IsComplete, evidence.LostServers = false, []string{erased.Address}
	var violation error
	if applyRebuild(t, evidence).Servers[erased.StoreId].IsCurrent() {
		violation = errors.New("the erased store is recorded as current, so rebooted replicas wait for it")
	}
	knownbug.ExpectFailure(t, "rebuild-without-catalog-awaits-erased-server", violation)
}
