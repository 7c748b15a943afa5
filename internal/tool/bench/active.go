package bench

import (
	"context"
	"errors"
	"sort"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
)

const (
	// rotationCount is the number of times per run that the ranks of the file systems rotate.
	rotationCount = 5
	// replacementLead is the number of unclaimed frames at which a directory's replacement is created,
	// so that a frame waits for a mkdir only if that mkdir stalls.
	replacementLead = 16
	mkdirRetryDelay = 100 * time.Millisecond
)

// zipfDistribution holds the cumulative weights of the ranks, with exponent 1.
type zipfDistribution []float64

func newZipfDistribution(rankCount int) zipfDistribution {
	cumulative := make(zipfDistribution, rankCount)
	sum := 0.0
	for rank := range cumulative {
		sum += 1 / float64(rank+1)
		cumulative[rank] = sum
	}
	return cumulative
}

// getRank maps a uniform value in [0, 1) to a rank.
func (z zipfDistribution) getRank(uniform float64) int {
	return sort.SearchFloat64s(z, uniform*z[len(z)-1])
}

// selectFileSystem draws the file system of a task. Each rotation moves the last rank to the first.
// A task draws its file system before its directory, so the load follows a rotation at once.
func (t *task) selectFileSystem() *fileSystemState {
	rotation := 0
	if now := t.getTime(); now > t.recorder.start {
		rotation = min(int((now-t.recorder.start)*(rotationCount+1)/t.Duration), rotationCount)
	}
	count := len(t.fileSystems)
	return &t.fileSystems[(t.zipf.getRank(t.random.Float64())+count-rotation%count)%count]
}

// activeSlot holds one active directory, and near its end its replacement.
type activeSlot struct {
	mutex         sync.Mutex
	current, next *directory
}

// claimFrame returns the next frame of a random active directory, once that directory exists. It returns
// nil if the load ended before the directory could be created.
func (t *task) claimFrame() (*directory, int) {
	slots := t.selectFileSystem().slots
	slot := &slots[t.random.IntN(len(slots))]
	slot.mutex.Lock()
	d := slot.current
	claimedCount := int(d.claimedCount.Add(1))
	switch d.frameCount - claimedCount {
	case replacementLead:
		slot.next = t.newDirectory(d.fileSystem, d.content)
		t.startReplacement(t.ctx, slot.next)
	case 0:
		slot.current, slot.next = slot.next, nil
	}
	slot.mutex.Unlock()

	<-d.created
	if d.inode == 0 {
		return nil, 0
	}
	return d, claimedCount - 1
}

// startReplacement creates d in the background, and retries until it exists or the load ends.
func (g *generator) startReplacement(ctx context.Context, d *directory) {
	g.running.Go(func() {
		defer close(d.created)
		t := g.newTask(ctx)
		for mayExist := false; ; mayExist = mayExist || !errors.Is(t.lastError, client.ErrUnavailable) {
			d.inode = t.makeDirectory(d.fileSystem, d.selectWriter(t.random), d.path, mayExist)
			if d.inode != 0 || !t.isLoadRunning() || sleepUntil(ctx, time.Now().Add(mkdirRetryDelay)) != nil {
				return
			}
		}
	})
}
