package partition

import (
	"cmp"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// MaxStoredResults bounds the unfinished mutations of one client in one partition.
	MaxStoredResults = 4096
	// SessionEpochCount is the number of age_sessions commands after which an idle session expires.
	SessionEpochCount = 3
)

type storedResult struct {
	sequence uint64
	result   namespace.Result
}

// session is the record of one client.
type session struct {
	clientID         uint64
	lowestUnfinished uint64
	lastIndex        uint64
	lastEpoch        uint64
	// watermark is that of the table when the record was created. An earlier record of the same client may
	// have held results up to that index.
	watermark uint64
	// highestSequence bounds the sequences of results, so that a new mutation need not load them from memory.
	highestSequence uint64
	// window has the results, unless it is nil. storage is nil or the array that contains it.
	window, storage []storedResult
	// Otherwise there are inlineCount in onlyResult, which saves a cache miss and an object for a client with one mutation at a time.
	inlineCount int
	onlyResult  [1]storedResult
}

// getResults returns the results, sorted by sequence.
func (s *session) getResults() []storedResult {
	if s.window != nil {
		return s.window
	}
	return s.onlyResult[:s.inlineCount]
}

func (s *session) findResult(sequence uint64) (index int, found bool) {
	results := s.getResults()
	if sequence > s.highestSequence {
		return len(results), false
	}
	// Sequences rarely have gaps.
	if len(results) == 0 || sequence < results[0].sequence {
		return 0, false
	} else if offset := sequence - results[0].sequence; offset < uint64(len(results)) && results[offset].sequence == sequence {
		return int(offset), true
	}
	return slices.BinarySearchFunc(results, sequence, func(stored storedResult, sequence uint64) int {
		return cmp.Compare(stored.sequence, sequence)
	})
}

// makeRoom moves results to the start of an array of 1.5 to 4 times their length, and returns them.
func (s *session) makeRoom(results []storedResult) []storedResult {
	if length := len(results); len(s.storage) <= length*3/2 || len(s.storage) > 4*length {
		s.storage = make([]storedResult, 2*length)
	}
	return s.storage[:copy(s.storage, results)]
}

// sessionTable keeps its records in one array, which a collection scans and a snapshot copies much faster than separate objects.
// A pointer to one is valid until the next is added or expires. See journal/background-work.md.
type sessionTable struct {
	records       []session
	indexByClient map[uint64]int
	epoch         uint64
	// servedTime is the serving time that leaders have recorded in this epoch.
	servedTime time.Duration
	// resultCount is the sum of the lengths of all results.
	resultCount int
	// watermark is the highest log index at which an expired record stored a result.
	watermark uint64
}

// findRecord returns nil if the client has none.
func (t *sessionTable) findRecord(clientID uint64) *session {
	if index, found := t.indexByClient[clientID]; found {
		return &t.records[index]
	}
	return nil
}

// CheckSession returns the stored result or the refusal for a mutation, unless it has yet to be executed.
func (p *Partition) CheckSession(request *pb.Session) (outcome Outcome, isAnswered bool) {
	watermark := p.sessions.watermark
	if record := p.sessions.findRecord(request.ClientId); record != nil {
		if request.Sequence < record.lowestUnfinished {
			return Outcome{Disposition: SequenceFinished}, true
		}
		results := record.getResults()
		if index, found := record.findResult(request.Sequence); found {
			return Outcome{Result: results[index].result}, true
		}
		// The lowest unfinished sequence is always admitted, since only its end frees the others.
		if len(results) >= MaxStoredResults && request.Sequence > request.LowestUnfinishedSequence {
			if finishedCount, _ := record.findResult(request.LowestUnfinishedSequence); len(results)-finishedCount >= MaxStoredResults {
				return Outcome{Disposition: SessionFull}, true
			}
		}
		watermark = record.watermark
	}
	if request.ObservedIndex < watermark {
		return Outcome{Disposition: SessionExpired}, true
	}
	if p.isFenced(request) {
		return Outcome{Disposition: Fenced}, true
	}
	return Outcome{}, false
}

// StoredResultCount returns the number of results that the sessions hold.
func (p *Partition) StoredResultCount() int { return p.sessions.resultCount }

// AddsResult reports whether a mutation would add a session or enlarge one. The lowest unfinished sequence of
// a session does not count, since its result replaces all earlier ones.
func (p *Partition) AddsResult(request *pb.Session) bool {
	record := p.sessions.findRecord(request.ClientId)
	if record == nil {
		return true
	}
	_, isStored := record.findResult(request.Sequence)
	return !isStored && request.Sequence > request.LowestUnfinishedSequence
}

// HasSessions reports whether any session has yet to expire.
func (p *Partition) HasSessions() bool { return len(p.sessions.records) > 0 }

// GetSessionWatermark returns the lowest observed index for which no request is refused as expired.
func (p *Partition) GetSessionWatermark() uint64 { return p.sessions.watermark }

// GetServedTime returns the serving time that leaders have recorded since the last age_sessions command.
func (p *Partition) GetServedTime() time.Duration { return p.sessions.servedTime }

// touch returns the record of a client, which it creates or keeps alive.
func (t *sessionTable) touch(clientID, index uint64) *session {
	record := t.findRecord(clientID)
	if record == nil {
		putInMap(&t.indexByClient, clientID, len(t.records))
		t.records = append(t.records, session{clientID: clientID, watermark: t.watermark})
		record = &t.records[len(t.records)-1]
	}
	record.lastIndex, record.lastEpoch = index, t.epoch
	return record
}

func (t *sessionTable) storeResult(request *pb.Session, index uint64, result *namespace.Result) {
	record := t.touch(request.ClientId, index)
	record.lowestUnfinished = max(record.lowestUnfinished, min(request.LowestUnfinishedSequence, request.Sequence))
	finishedCount, _ := record.findResult(record.lowestUnfinished)
	t.resultCount += 1 - finishedCount
	if results := record.getResults()[finishedCount:]; len(results) == 0 {
		record.window, record.storage, record.inlineCount = nil, nil, 1
		record.onlyResult[0] = storedResult{request.Sequence, *result}
	} else {
		if len(results) == cap(results) { // That includes onlyResult.
			results = record.makeRoom(results)
		}
		record.window = results
		position, _ := record.findResult(request.Sequence)
		record.window = slices.Insert(results, position, storedResult{request.Sequence, *result})
	}
	record.highestSequence = max(record.highestSequence, request.Sequence)
}

func (t *sessionTable) age() {
	t.epoch, t.servedTime = t.epoch+1, 0
	for index := len(t.records) - 1; index >= 0; index-- {
		if record := &t.records[index]; t.epoch-record.lastEpoch >= SessionEpochCount {
			t.watermark = max(t.watermark, record.lastIndex)
			t.resultCount -= len(record.getResults())
			t.removeRecord(index)
		}
	}
	if len(t.records) <= cap(t.records)/2 {
		t.records = append([]session(nil), t.records...)
	}
}

// removeRecord moves the last record to index.
func (t *sessionTable) removeRecord(index int) {
	lastIndex := len(t.records) - 1
	t.indexByClient[t.records[lastIndex].clientID] = index
	deleteFromMap(&t.indexByClient, t.records[index].clientID)
	t.records[index] = t.records[lastIndex]
	t.records = slices.Delete(t.records, lastIndex, lastIndex+1)
}

// copyRecords returns records that share nothing mutable with the table.
func (t *sessionTable) copyRecords() []session {
	records := slices.Clone(t.records)
	for index := range records {
		if record := &records[index]; record.window != nil {
			record.window, record.storage = slices.Clone(record.window), nil
		}
	}
	return records
}

func (t *sessionTable) isExpired(clientID uint64) bool { return t.findRecord(clientID) == nil }
