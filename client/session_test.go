package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestSessionDropsTheIndexOfALostLog(t *testing.T) {
	state, header := &fileSystemState{client: &Client{}}, &pb.Session{}
	for _, response := range []*pb.Response{{AppliedIndex: 100}, {AppliedIndex: 20, RecoveryCount: 1}, {AppliedIndex: 10, RecoveryCount: 1}} {
		state.observeResponse(1, "", response, 0)
	}
	require.True(t, state.beginSequence(1, header, 0))
	require.EqualValues(t, 20, header.ObservedIndex)
}
