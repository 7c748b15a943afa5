package server

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
)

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

	r := &replica{state: old}
	r.status.Store(new(replicaStatus))
	require.NoError(t, r.Restore(observedReader{&encoded, func() { require.Zero(t, old.AppliedIndex(), "the old state is not freed") }}))
	require.EqualValues(t, appliedIndex, r.state.AppliedIndex())
	r.state.Free()
}
