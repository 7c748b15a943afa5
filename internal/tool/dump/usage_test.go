package dump

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestLoadKeepsQuotasAndCountsUsage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, client.FileSystemOptions{PartitionThreshold: 20, RangeSize: 100, OpenPartitions: 3})
		testcluster.CreateSample(t, w.source, 6, 120)
		require.NoError(t, w.source.SetQuota(t.Context(), "/", client.Quota{MaxBytes: 1 << 60, MaxInodes: 5000}))
		restored, err := w.load("restored", bytes.NewReader(w.writeDump()))
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		expected, err := w.source.GetUsage(t.Context(), "/")
		require.NoError(t, err)
		require.Greater(t, expected.InodeCount, uint64(6*120))
		actual, err := restored.GetUsage(t.Context(), "/")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
