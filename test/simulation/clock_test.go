package simulation

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// maxRateRatio exceeds what time daemons can cause between two machines: Linux accepts a tick that is 10% off.
const maxRateRatio = 1.25

// drawClockRate gives a quarter of the clocks the lowest rate, and a quarter the highest.
func drawClockRate(random *rand.Rand) float64 {
	return math.Pow(maxRateRatio, min(max(2*random.Float64()-1, -0.5), 0.5))
}

// machineClock is the clock of one boot of one machine, with its own origin and rate.
//
// Timers cannot be stopped in a bubble, and Now must not block, since callers hold mutexes. So a paused
// process reads a constant time: its timers fire but nothing expires, and at the end of the pause it finds
// that time has jumped, as after SIGCONT.
type machineClock struct {
	bootTime time.Time
	rate     float64

	mutex      sync.Mutex
	wallOffset time.Duration
	pausedAt   time.Time
	// lostTime has passed while the clock was stopped.
	lostTime time.Duration
}

func newMachineClock(random *rand.Rand) *machineClock {
	uptime := drawDuration(random, time.Second, 1000*time.Hour)
	return &machineClock{bootTime: time.Now().Add(-uptime), rate: drawClockRate(random)}
}

func (c *machineClock) readTime() (now time.Time, wallOffset time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now = c.pausedAt; now.IsZero() {
		now = time.Now()
	}
	return now.Add(-c.lostTime), c.wallOffset
}

func (c *machineClock) Now() time.Duration {
	now, _ := c.readTime()
	return time.Duration(float64(now.Sub(c.bootTime)) * c.rate)
}

func (c *machineClock) WallTime() time.Time {
	now, wallOffset := c.readTime()
	return now.Add(wallOffset)
}

func (c *machineClock) setPaused(isPaused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pausedAt = (time.Time{}); isPaused {
		c.pausedAt = time.Now()
	}
}

// forgetPause makes a paused clock continue from the time at which it stopped, as in a suspended virtual machine.
func (c *machineClock) forgetPause() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lostTime, c.pausedAt = c.lostTime+time.Since(c.pausedAt), time.Now()
}

func (c *machineClock) setWallOffset(offset time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.wallOffset = offset
}
