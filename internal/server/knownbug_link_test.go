package server_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

func TestKnownBugCutLinkKeepsLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRootPartition(t)
		connection, host := p.cluster.Dial(client.Config{})
		fileSystem, err := connection.OpenFileSystem(t.Context(), "show")
		require.NoError(t, err)
		p.cluster.Network.Cut(host, p.info.LeaderName)
		knownbug.ExpectFailure(t, "cut-link-keeps-leaders", getError(fileSystem.Create(t.Context(), "/file", 0o644)))
	})
}
