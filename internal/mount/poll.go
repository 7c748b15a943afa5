package mount

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

// A mapping, splice(2) and sendfile(2) send no request for a cached page. So the mount polls the change time of each open file
// that may have pages, with one request per partition. See journal/mount-page-coherence.md.

const (
	pollInterval = time.Second
	// pollTimeout outlasts a failover. After it each file gets a request of its own, so that a lost partition delays no other.
	pollTimeout = 3 * time.Second
)

// pollState belongs to one open file.
type pollState struct {
	// polledAt belongs to the goroutine of pollFiles.
	polledAt time.Time
	// isRefreshing is set while refreshPolledFile runs.
	isRefreshing atomic.Bool
}

// startPolling follows trackPages.
func (f *fileSystem) startPolling() {
	f.files.firstPoll.Do(func() {
		go func() {
			ticker := time.NewTicker(pollInterval)
			defer ticker.Stop()
			for {
				select {
				case <-ticker.C:
					f.pollFiles()
				case <-f.loop.ended:
					return
				}
			}
		}()
	})
}

// pollFiles starts the refresh of each file that has changed. With cacheTimeout, it polls a read-only file at that interval.
func (f *fileSystem) pollFiles() {
	files := slices.DeleteFunc(f.files.listValues(), func(file *openFile) bool {
		return !file.pageVersion.mayHavePages.Load() || file.poll.isRefreshing.Load() ||
			!file.wasWritable.Load() && time.Since(file.poll.polledAt) < f.cacheTimeout-pollInterval
	})
	numbers := make([]uint64, len(files))
	for index, file := range files {
		numbers[index] = file.number
	}
	ctx, cancel := context.WithTimeout(f.shutdown.aborted, pollTimeout)
	defer cancel()
	isIdle := map[*openFile]bool{}
	for index, result := range f.root.StatInodes(ctx, numbers) {
		file := files[index]
		shared := file.contents.Load()
		if shared == nil {
			continue
		}
		mayHaveChanged := ctx.Err() != nil
		if file.poll.polledAt = time.Now(); result.Err == nil {
			isIdle[file] = !file.isDirty()
			mayHaveChanged = result.Info.Attributes.ChangeTime != shared.Info().Attributes.ChangeTime
		}
		if mayHaveChanged || shared.GetExternalChangeCount() != file.refresh.externalChangeCount.Load() {
			file.poll.isRefreshing.Store(true)
			go f.refreshPolledFile(file)
		}
	}
	for _, w := range f.writers.listValues() {
		if isIdle[w.file] {
			w.job.expireProcesses()
		}
	}
}

// refreshPolledFile gives the kernel the size and the pages of another client's version. After a failure, the next poll repeats it.
func (f *fileSystem) refreshPolledFile(file *openFile) {
	defer file.poll.isRefreshing.Store(false)
	c := call{ctx: f.shutdown.aborted, nodeID: file.number}
	if f.addReference(c.ctx, file.number) != nil {
		return
	}
	defer f.dropReference(file.number)
	shared := file.contents.Load()
	if shared == nil || f.loop.resizes.waitForKernel(c) != nil {
		return
	}
	truncationCount := file.truncations.count.Load()
	if ignoreStale(shared.Refresh(c.ctx)) != nil || shared.GetExternalChangeCount() == file.refresh.externalChangeCount.Load() || f.waitForCommit(c.ctx, file) != nil {
		return
	}
	file.permissions.waitForRefresh(c)
	file.refresh.mutex.Lock()
	defer file.refresh.mutex.Unlock()
	// The size comes first, since a notification makes the kernel discard the reply to a concurrent lseek(2).
	if attributes, _ := convertInfo(shared.Info(), nil); file.kernelSizes.reduceUpperBound(attributes.Size) {
		ctx, cancel := context.WithTimeout(c.ctx, maxReplyDelay) // Writes wait meanwhile, and an outage must not stop them.
		defer cancel()
		f.lowerKernelSize(ctx, 0, file, &attributes)
	}
	f.notifyKernel(c, file, truncationCount, false)
}
