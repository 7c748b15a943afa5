package store

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
)

// A server keeps all of its routes in one value.
func TestLargeMetadataSurvivesTheReleaseOfItsSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device, value := memorydisk.New(1), bytes.Repeat([]byte("route"), 1<<18)
		s := openStore(t, newTestConfig(device))
		r := createReplica(t, s, 1)
		require.NoError(t, s.PutMetadata("routes", value))
		for segment, firstSegment := s.log.DurableEnd().Segment(), uint32(0); firstSegment <= segment; firstSegment, _ = s.log.GetExtent() {
			commitCheckpoint(t, r, appendEntries(t, r, 100), "state")
			synctest.Wait()
		}
		stored, _ := openStore(t, newTestConfig(device.Crash())).GetMetadata("routes")
		require.True(t, bytes.Equal(value, stored))
	})
}
