package lease

import (
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// maxWallClockStep is the forward step of the wall clock that counts as a delay between two readings.
const maxWallClockStep = 100 * time.Millisecond

type clockReading struct{ monotonic, wall time.Duration }

// ObserveClocks expires every timer if the wall clock has stepped forward since the last call. In a virtual machine whose
// monotonic clock stops during a suspension, that step is the only evidence of it. Any other step costs one renewal.
func (c *Cache) ObserveClocks(now time.Duration, wallTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last, reading := c.lastReading, clockReading{now, time.Duration(wallTime.UnixNano())}
	c.lastReading = reading
	limit := time.Duration(float64(max(now-last.monotonic, 0))*clock.MaxRateRatio) + maxWallClockStep
	if last.wall == 0 || reading.wall-last.wall <= limit {
		return
	}
	c.resumedAt = max(c.resumedAt, now)
	clear(c.shortcuts)
	for _, server := range c.servers {
		server.expiresAt, server.renewAt, server.refreshAt = 0, 0, 0
	}
}
