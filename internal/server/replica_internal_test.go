package server

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// The state machine has no state, so it would panic if it applied the first, valid command.
func TestEntryOfALaterReleaseIsRefusedAsAWhole(t *testing.T) {
	batch := &multiraft.Batch{Commands: [][]byte{{}, protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)}}
	new(replica).Apply(batch)
	require.ErrorIs(t, batch.Refusal, schema.ErrUnknown)
}

type observedReader struct {
	io.Reader
	onRead func()
}

func (r observedReader) Read(buffer []byte) (int, error) {
	r.onRead()
	return r.Reader.Read(buffer)
}

func TestRestoreFreesTheOldStateBeforeItReadsTheSnapshot(t *testing.T) {
	const appliedIndex = 7
	old := partition.New()
	old.BeginEntry(partition.Entry{Index: appliedIndex, Term: 1})
	var encoded bytes.Buffer
	snapshot := old.Snapshot()
	_, err := snapshot.WriteTo(&encoded)
	require.NoError(t, err)
	snapshot.Release()

	r := &replica{server: &server{}, state: old}
	r.status.Store(new(replicaStatus))
	require.NoError(t, r.Restore(observedReader{&encoded, func() { require.Zero(t, old.AppliedIndex(), "the old state is not freed") }}))
	require.EqualValues(t, appliedIndex, r.state.AppliedIndex())
	r.state.Free()
}
