package bench

import (
	"math/rand/v2"
	"sync"
)

// fileReference identifies a frame without a pointer, so that the collector does not scan the queue.
type fileReference struct {
	directory, frame uint32
}

const queueChunkLength = 4096

// fileQueue holds files in the order of their creation. It is striped at random, so each stripe is a
// uniform sample and its head is nearly the oldest file of all.
type fileQueue struct {
	stripes [8]fileQueueStripe
}

type fileQueueStripe struct {
	mutex  sync.Mutex
	chunks [][]fileReference
}

func (q *fileQueue) push(random *rand.Rand, file fileReference) {
	stripe := &q.stripes[random.IntN(len(q.stripes))]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	last := len(stripe.chunks) - 1
	if last < 0 || len(stripe.chunks[last]) == cap(stripe.chunks[last]) {
		stripe.chunks = append(stripe.chunks, make([]fileReference, 0, queueChunkLength))
		last++
	}
	stripe.chunks[last] = append(stripe.chunks[last], file)
}

func (q *fileQueue) pop(random *rand.Rand) (fileReference, bool) {
	first := random.IntN(len(q.stripes))
	for offset := range q.stripes {
		if file, isFound := q.stripes[(first+offset)%len(q.stripes)].pop(); isFound {
			return file, true
		}
	}
	return fileReference{}, false
}

func (s *fileQueueStripe) pop() (fileReference, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.chunks) == 0 || len(s.chunks[0]) == 0 {
		return fileReference{}, false
	}
	file := s.chunks[0][0]
	if s.chunks[0] = s.chunks[0][1:]; cap(s.chunks[0]) == 0 {
		s.chunks[0] = nil
		s.chunks = s.chunks[1:]
	}
	return file, true
}

// unlinkOldestFile unlinks the oldest file whose path is known.
func (t *task) unlinkOldestFile() {
	for {
		file, isFound := t.oldestFiles.pop(t.random)
		if !isFound {
			return
		}
		if d := t.getDirectory(file.directory); d.acquire() {
			t.releaseDirectory(d, t.unlinkFrame(d, int(file.frame), d.selectWriter(t.random)))
			return
		}
	}
}

// acquire takes a reference, after waiting for a rename in progress. It fails if the path is unknown.
func (d *directory) acquire() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if renamed := d.renamed; renamed != nil {
		d.mutex.Unlock()
		<-renamed
		d.mutex.Lock()
	}
	if d.alternativePath != "" {
		return false
	}
	d.referenceCount++
	return true
}
