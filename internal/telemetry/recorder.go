// Package telemetry counts the requests of a server, and samples them for latency histograms and for
// the busiest clients and directories. A request that is not sampled costs one atomic addition on a
// cache line that other processors rarely use. See journal/instrumentation-cost.md.
package telemetry

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// SamplePeriod is the mean count of requests per sample.
	SamplePeriod = 64
	// maxHostLength bounds the memory of a key whose host a follower has stated.
	maxHostLength = 255
)

// Counts holds the count of requests for each operation and status.
type Counts [OperationCount][StatusCount]uint64

type counterShard [OperationCount][StatusCount]atomic.Uint64

type clientKey struct {
	fileSystemID uint64
	uid          uint32
	host         string
}

type directoryKey struct{ fileSystemID, inode uint64 }

// Recorder is safe for concurrent use.
type Recorder struct {
	runID      uint64
	startTime  time.Time
	shards     []counterShard
	traceCount atomic.Uint64
	latencies  [OperationCount]Histogram

	mutex       sync.Mutex
	clients     sketch[clientKey]
	directories sketch[directoryKey]
}

// NewRecorder returns an empty Recorder.
func NewRecorder() *Recorder {
	return &Recorder{runID: rand.Uint64(), startTime: time.Now(), shards: make([]counterShard, 2*runtime.GOMAXPROCS(0))}
}

// Trace follows one request at a time. It is meant to be part of an object in a sync.Pool: such an
// object mostly stays on one processor, and so does the shard of counters that it is bound to.
type Trace struct {
	shard *counterShard
	// remainingCount is the count of requests before the next sample.
	remainingCount uint32
	isSampled      bool
	startTime      time.Duration
}

// MonitoringGID marks the reads of the dashboard and of `rangefs top`, which count toward no client or directory. No process
// has it, since Linux reserves (gid_t) -1.
const MonitoringGID = 1<<32 - 1

// Begin marks the arrival of a request.
func (r *Recorder) Begin(trace *Trace) {
	if trace.remainingCount != 0 {
		trace.remainingCount--
		return
	}
	r.beginSample(trace)
}

func (r *Recorder) beginSample(trace *Trace) {
	if trace.shard == nil {
		trace.shard = &r.shards[r.traceCount.Add(1)%uint64(len(r.shards))]
		trace.remainingCount = drawSampleGap()
		r.Begin(trace)
		return
	}
	trace.remainingCount, trace.isSampled, trace.startTime = drawSampleGap(), true, time.Since(r.startTime)
}

// drawSampleGap returns a geometrically distributed count, so that every request is sampled with the
// same probability, whatever the pattern of the workload and however often the pool drops a Trace.
func drawSampleGap() uint32 {
	const meanOfExponential = 63.4987 // -1 / ln(1 - 1/SamplePeriod)
	return uint32(rand.ExpFloat64() * meanOfExponential)
}

// End counts the request that Begin was last called for. host is that of its sender.
func (r *Recorder) End(trace *Trace, request *pb.Request, response *pb.Response, host string) {
	operation, status := classifyRequest(request), classifyResponse(response)
	trace.shard[operation][status].Add(1)
	if trace.isSampled {
		trace.isSampled = false
		r.endSample(trace, operation, request, response.Status == pb.Status_STATUS_OK, host)
	}
}

// CountBatch precedes End for a request with many mutations, of which request.Mutation is one. It counts them as
// requests, except for the one that End counts.
func (r *Recorder) CountBatch(trace *Trace, request *pb.Request, successCount, errnoCount int, host string) {
	operation := classifyRequest(request)
	successCount = max(successCount-1, 0)
	trace.shard[operation][statusOK].Add(uint64(successCount))
	trace.shard[operation][statusErrno].Add(uint64(errnoCount))
	for range (successCount + errnoCount + rand.IntN(SamplePeriod)) / SamplePeriod {
		r.endSample(trace, operation, request, false, host)
	}
}

func (r *Recorder) endSample(trace *Trace, operation Operation, request *pb.Request, isExecuted bool, host string) {
	now := time.Since(r.startTime)
	if isExecuted {
		r.latencies[operation].Observe(now - trace.startTime)
	}
	if !operation.isRead() && !operation.isMutation() || operation.isRead() && request.GetCredentials().GetGid() == MonitoringGID {
		return
	}
	client := clientKey{request.FileSystemId, request.GetCredentials().GetUid(), host[:min(len(host), maxHostLength)]}
	directory := directoryKey{request.FileSystemId, findDirectory(request)}
	// A request never waits for another sample or for a report. The sketches lose this sample instead.
	if !r.mutex.TryLock() {
		return
	}
	defer r.mutex.Unlock()
	r.clients.addSample(client, now)
	if directory.inode != 0 {
		r.directories.addSample(directory, now)
	}
}

// GetCounts returns the counts since the start.
func (r *Recorder) GetCounts() (counts Counts) {
	for index := range r.shards {
		for operation := range OperationCount {
			for status := range StatusCount {
				counts[operation][status] += r.shards[index][operation][status].Load()
			}
		}
	}
	return counts
}

// GetRequestCount returns the count of answered requests.
func (r *Recorder) GetRequestCount() (total uint64) {
	for _, statusCounts := range r.GetCounts() {
		for _, count := range statusCounts {
			total += count
		}
	}
	return total
}

// GetLatency returns the sampled times from arrival to reply of the requests that were executed.
func (r *Recorder) GetLatency(operation Operation) *Histogram { return &r.latencies[operation] }

// GetActivity returns the counters of clients' requests, and at most limit clients and directories.
func (r *Recorder) GetActivity(limit int) *pb.ServerActivity {
	activity := &pb.ServerActivity{RunId: r.runID}
	counts := r.GetCounts()
	for operation := range OperationCount {
		executedCount, latency := &activity.ReadCount, &activity.ReadLatency
		if operation.isMutation() {
			executedCount, latency = &activity.MutationCount, &activity.MutationLatency
		} else if !operation.isRead() {
			continue
		}
		*latency = Buckets(*latency).AddIncrease(r.latencies[operation].GetBuckets(), nil)
		for status := range StatusCount {
			if status == statusOK || status == statusErrno {
				*executedCount += counts[operation][status]
			} else {
				activity.RefusedCount += counts[operation][status]
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Since(r.startTime)
	for _, hitter := range r.clients.listHeavyHitters(limit, now) {
		activity.Clients = append(activity.Clients, &pb.ClientLoad{FileSystemId: hitter.key.fileSystemID,
			Host: hitter.key.host, Uid: hitter.key.uid, RequestsPerSecond: hitter.samplesPerSecond * SamplePeriod})
	}
	for _, hitter := range r.directories.listHeavyHitters(limit, now) {
		activity.Directories = append(activity.Directories, &pb.DirectoryLoad{FileSystemId: hitter.key.fileSystemID,
			Inode: hitter.key.inode, RequestsPerSecond: hitter.samplesPerSecond * SamplePeriod})
	}
	return activity
}
