package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountFollowsLoad(t *testing.T) {
	require.Equal(t, 1, chooseProcessorCount(0, 0.95))
	require.Equal(t, 2, chooseProcessorCount(tuningPeriod, 0.1))
	for count := 1; count < 64; count++ {
		require.Greater(t, chooseProcessorCount(tuningPeriod, 0.9*float64(count)), count, "%d busy processors", count)
	}
}
