package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestOnlyShardsShareRunID(t *testing.T) {
	startTime := time.Now().Add(time.Hour)
	getRunID := func(shardIndex, shardCount int, seed uint64) string {
		config := Config{Settings: Settings{ClientCount: 80, Rate: 100, Duration: time.Second, ShardCount: shardCount, Seed: seed},
			Client: client.Config{Managers: []string{"manager:1"}}, ShardIndex: shardIndex, StartAt: startTime}
		require.NoError(t, config.normalize())
		return config.RunID
	}
	require.NotEqual(t, getRunID(0, 1, 1), getRunID(0, 0, 1))
	require.NotEqual(t, getRunID(0, 2, 1), getRunID(0, 2, 2))
	require.Equal(t, getRunID(0, 2, 1), getRunID(1, 2, 1))
}
