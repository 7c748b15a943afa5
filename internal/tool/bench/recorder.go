package bench

import (
	"log"
	"sync"
	"sync/atomic"
	"time"
)

// maxLoggedProblemCount bounds the lines that one generator writes to its problemLog.
const maxLoggedProblemCount = 100

// operation is the type of a call.
type operation uint8

const (
	operationCreate operation = iota
	operationSetSize
	operationRename
	operationStat
	operationList
	operationUnlink
	operationMkdir
	operationRenameDirectory
	operationRmdir
	operationCount
)

func (o operation) String() string {
	return [...]string{"create", "set_size", "rename", "stat", "list", "unlink", "mkdir", "rename_directory", "rmdir"}[o]
}

// latencyClass groups the operations that share a histogram in each window.
type latencyClass uint8

const (
	// classWrite: the calls that write a frame, or the mutation that the workload times.
	classWrite latencyClass = iota
	classRead
	// classDirectoryChange: the calls that may wait for revocations, and so do not count as stalls.
	classDirectoryChange
	classOther
	classCount
)

func (w *workload) getLatencyClass(o operation) latencyClass {
	switch {
	case o == operationStat || o == operationList:
		return classRead
	case o == operationRenameDirectory || o == operationRmdir:
		return classDirectoryChange
	case o == w.operation || (w.name == workloadFrames && o <= operationRename):
		return classWrite
	default:
		return classOther
	}
}

type secondRecord struct {
	latencies                               [classCount]atomicHistogram
	taskCount, errorCount, wrongAnswerCount atomic.Uint64
}

// recorder collects the results of one generator's tasks. Times are relative to the generator's epoch.
type recorder struct {
	classes [operationCount]latencyClass
	// start is the start of the measurement. It changes only while no task runs.
	start      time.Duration
	operations [operationCount]atomicHistogram
	seconds    []secondRecord

	createdCount, skippedTaskCount, refillCount, verifiedCount atomic.Uint64
	inodes                                                     concurrentInodeSet

	problemMutex sync.Mutex
	problems     Problems
	// problemLog, if set, receives errors and wrong answers as they occur. The report has only a few, without their times.
	problemLog *log.Logger
}

func newRecorder(settings *Settings, w *workload) *recorder {
	r := &recorder{start: never, seconds: make([]secondRecord, settings.getSecondCount())}
	for o := range operationCount {
		r.classes[o] = w.getLatencyClass(o)
	}
	return r
}

// getSecond returns the record of an instant, or nil outside the measurement.
func (r *recorder) getSecond(instant time.Duration) *secondRecord {
	if index := int((instant - r.start) / time.Second); instant >= r.start && index < len(r.seconds) {
		return &r.seconds[index]
	}
	return nil
}

// recordCall adds a call to the second in which it started. The calls that complete the last tasks
// after the end belong to the last second.
func (r *recorder) recordCall(o operation, start, end time.Duration) {
	if start < r.start {
		return
	}
	second := r.getSecond(start)
	if second == nil {
		second = &r.seconds[len(r.seconds)-1]
	}
	r.operations[o].record(end - start)
	second.latencies[r.classes[o]].record(end - start)
}

// recordTask adds a task to the second in which it ended.
func (r *recorder) recordTask(end time.Duration) {
	if second := r.getSecond(end); second != nil {
		second.taskCount.Add(1)
	}
}

func (r *recorder) recordError(instant time.Duration, description string) {
	if second := r.getSecond(instant); second != nil {
		second.errorCount.Add(1)
	}
	r.problemMutex.Lock()
	defer r.problemMutex.Unlock()
	r.problems.addError(description)
	r.logProblem("error", r.problems.ErrorCount, description)
}

func (r *recorder) recordWrongAnswer(instant time.Duration, description string) {
	if second := r.getSecond(instant); second != nil {
		second.wrongAnswerCount.Add(1)
	}
	r.problemMutex.Lock()
	defer r.problemMutex.Unlock()
	r.problems.addWrongAnswer(description)
	r.logProblem("wrong answer", r.problems.WrongAnswerCount, description)
}

func (r *recorder) logProblem(kind string, number uint64, description string) {
	if r.problemLog != nil && number <= maxLoggedProblemCount {
		r.problemLog.Printf("%s %d: %s", kind, number, description)
	}
}

// buildMeasurement returns what has been recorded. No task may run concurrently.
func (r *recorder) buildMeasurement(settings *Settings) *Measurement {
	m := newMeasurement(settings)
	m.Problems = r.problems
	m.Inodes = r.inodes.collect()
	m.CreatedCount = r.createdCount.Load()
	m.SkippedTaskCount = r.skippedTaskCount.Load()
	m.RefillCount = r.refillCount.Load()
	m.VerifiedCount = r.verifiedCount.Load()
	for o := range operationCount {
		m.Operations[o] = r.operations[o].load()
	}
	for index := range r.seconds {
		second := &r.seconds[index]
		window := &m.Windows[index/int(windowDuration/time.Second)]
		for class := range classCount {
			window.Latencies[class].merge(second.latencies[class].load())
		}
		window.ErrorCount += second.errorCount.Load()
		window.WrongAnswerCount += second.wrongAnswerCount.Load()
		m.SecondTaskCounts[index] = second.taskCount.Load()
		m.SecondWrites[index] = second.latencies[classWrite].load()
		m.SecondReads[index] = second.latencies[classRead].load()
	}
	return m
}
