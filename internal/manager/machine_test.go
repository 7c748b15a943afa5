package manager

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// The state machine has no state, so it would panic if it applied the first, valid command.
func TestEntryOfALaterReleaseIsRefusedAsAWhole(t *testing.T) {
	batch := &multiraft.Batch{Commands: [][]byte{{}, protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)}}
	stateMachine{}.Apply(batch)
	require.ErrorIs(t, batch.Refusal, schema.ErrUnknown)
}
