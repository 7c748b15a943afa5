package contents

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeTimedLayout(f *testing.F) {
	f.Add([]byte(Layout))
	f.Add(timedLayout{1 << 60, 300, contentSample{1 << 40, 7}}.encode())
	f.Fuzz(func(t *testing.T, layout []byte) {
		if decoded := decodeTimedLayout(layout); decoded != (timedLayout{}) {
			require.Equal(t, layout, decoded.encode())
		}
	})
}

func TestStoredTimeIsComparedInItsPrecision(t *testing.T) {
	for storedTime, expected := range map[int64]int{
		4_000_000_000: -1, 5_122_000_000: -1, 5_123_456_788: -1,
		5_000_000_000: 0, 5_123_456_700: 0, 5_123_456_789: 0,
		5_123_456_790: 1, 6_000_000_000: 1,
	} {
		require.Equal(t, expected, compareStoredTime(storedTime, 5_123_456_789), storedTime)
	}
}
