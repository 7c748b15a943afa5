package server_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestKnownBugCopyOnFormerMachineVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRootPartition(t)
		leader := p.cluster.GetNode(p.info.LeaderAddress)
		moved, lagging := getFollowers(p.cluster, p.info)
		connection, _ := p.cluster.Dial(client.Config{DisablePathCache: true})
		fileSystem, err := connection.OpenFileSystem(t.Context(), "show")
		require.NoError(t, err)
		runOnEach([]*testcluster.Node{moved, lagging}, (*testcluster.Node).Kill)
		formerMachine := moved.Disk // Unlike its clone, it has the counter.
		moved.Disk, moved.SkipPeerWitnesses = formerMachine.Clone(), true
		moved.Start()
		time.Sleep(25 * time.Second)
		require.NoError(t, getError(fileSystem.Create(t.Context(), "/acknowledged", 0o644)))
		runOnEach([]*testcluster.Node{moved, leader}, (*testcluster.Node).Kill)
		lagging.Start()
		time.Sleep(2 * time.Second)
		runOnEach(p.cluster.Managers(), (*testcluster.Node).Kill)
		moved.Disk, moved.SkipPeerWitnesses = formerMachine, false
		moved.Start()
		violation := getError(fileSystem.Stat(t.Context(), "/acknowledged"))
		if errors.Is(violation, client.ErrUnavailable) {
			violation = nil
		}
		knownbug.ExpectFailure(t, "stale-counter-vouches-for-copy", violation)
	})
}
