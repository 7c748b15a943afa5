package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMovesArePausedForAtMostHalfOfTheTime(t *testing.T) {
	var pauses movePauses
	pausedCount := 0
	for step := range time.Duration(1000) {
		now := step * 10 * time.Millisecond
		if pauses.begin(1, now, getMovePause(time.Minute)); now < pauses.pauses[1].end {
			pausedCount++
		}
	}
	require.Equal(t, 500, pausedCount)
}
