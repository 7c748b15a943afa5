package bench

import (
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	workloadProbe = "probe"
	// The search path has searchPathLength directories of searchDirectorySize files, installed searchPathAge ago.
	searchPathLength    = 8
	searchDirectorySize = 1000
	searchPathAge       = 24 * time.Hour
)

// setUpSearchPath registers the directories that all clients probe. The first generator of the run creates them.
func (t *task) setUpSearchPath(fileSystem int) error {
	isCreator := t.Clients.First == 0
	parent := t.getRunPath() + "/software/lib"
	if isCreator {
		if err := t.makeDirectories(fileSystem, true, t.getRunPath(), t.getRunPath()+"/software", parent); err != nil {
			return err
		}
	}
	for index := range uint64(searchPathLength) {
		d := t.newSharedDirectory(fmt.Sprintf("%s/package-%d", parent, index))
		d.nameScheme = newNameScheme(rand.New(rand.NewPCG(mixBits(t.Seed), index)), 16)
		d.frameCount, d.frames, d.created = searchDirectorySize, newChunkedArray[frameState](searchDirectorySize), make(chan struct{})
		t.searchPath = append(t.searchPath, d)
		if !isCreator {
			for frame := range d.frameCount {
				d.frames.getElement(frame).replace(frameBounds{}, frameBounds{lower: stageFinal, upper: stageFinal})
			}
			continue
		}
		if err := t.fillDirectory(d); err != nil {
			return err
		}
		if err := t.getHandle(d, 0).SetModifyTime(t.ctx, d.path, time.Now().Add(-searchPathAge)); err != nil {
			return err
		}
	}
	return nil
}

// runProbeTask has one client look for an absent name in each directory, and then stat a file that exists.
func (t *task) runProbeTask() {
	prober, isSuccessful := t.random.IntN(t.Clients.Count), true
	for _, d := range t.searchPath {
		isSuccessful = t.statFrame(d, t.random.IntN(d.frameCount), nameAbsent, prober) && isSuccessful
	}
	d := selectRandom(t.random, t.searchPath)
	t.endTask(t.statFrame(d, t.random.IntN(d.frameCount), nameFinal, prober) && isSuccessful)
}
