package bench

import (
	"fmt"
	"math"
	"time"
)

// Metrics describe the whole measurement, or one window of it.
type Metrics struct {
	// TasksPerSecond counts frames, or the operations of another workload, when they complete.
	TasksPerSecond float64 `json:"tasks_per_second"`
	// CreateP99Milliseconds covers the calls that write a frame, or the mutation that another workload times.
	CreateP99Milliseconds float64 `json:"create_p99_ms"`
	ReadP99Milliseconds   float64 `json:"read_p99_ms"`
	// MaxStallMilliseconds is the longest call other than a directory rename or an rmdir.
	MaxStallMilliseconds          float64 `json:"max_stall_ms"`
	MaxDirectoryStallMilliseconds float64 `json:"max_directory_stall_ms"`
	ErrorCount                    uint64  `json:"error_count"`
	WrongAnswerCount              uint64  `json:"wrong_answer_count"`
	ServerCPUMicrosecondsPerTask  float64 `json:"server_cpu_us_per_task"`
	ClientCPUMicrosecondsPerTask  float64 `json:"client_cpu_us_per_task"`
	WindowUsage
}

// Window is one interval of 10 s. The last may be shorter.
type Window struct {
	StartSecond int `json:"start_second"`
	Metrics
}

// OperationMetrics describe one type of call over the whole measurement.
type OperationMetrics struct {
	Name             string  `json:"name"`
	Count            uint64  `json:"count"`
	P50Milliseconds  float64 `json:"p50_ms"`
	P99Milliseconds  float64 `json:"p99_ms"`
	P999Milliseconds float64 `json:"p999_ms"`
	MaxMilliseconds  float64 `json:"max_ms"`
}

func newOperationMetrics(name string, latencies Histogram) OperationMetrics {
	return OperationMetrics{
		Name: name, Count: latencies.getCount(),
		P50Milliseconds: latencies.getQuantileMilliseconds(0.5), P99Milliseconds: latencies.getQuantileMilliseconds(0.99),
		P999Milliseconds: latencies.getQuantileMilliseconds(0.999), MaxMilliseconds: latencies.getMaxMilliseconds(),
	}
}

// Limit compares one figure with its bound.
type Limit struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Bound float64 `json:"bound"`
	Unit  string  `json:"unit,omitempty"`
	// IsMinimum is set if Value must be at least Bound, and not at most.
	IsMinimum bool `json:"is_minimum,omitempty"`
	IsMet     bool `json:"is_met"`
}

// Series has one element per second of the measurement.
type Series struct {
	TasksPerSecond        []uint64  `json:"tasks_per_second"`
	CreateP99Milliseconds []float64 `json:"create_p99_ms"`
	ReadP99Milliseconds   []float64 `json:"read_p99_ms"`
}

// PhaseTime is the time from the start of a phase until the last generator of a shard finished it. That of the
// measurement includes the tasks that were in progress at its end.
type PhaseTime struct {
	Phase     Phase     `json:"phase"`
	StartTime time.Time `json:"start_time"`
	Seconds   float64   `json:"seconds"`
}

// Report is the result of a run or of one shard. Its error and wrong answer counts cover all phases.
type Report struct {
	Metrics
	// TasksPerServerCore is the number of tasks per second of server CPU time.
	TasksPerServerCore  float64  `json:"tasks_per_server_core"`
	P999Milliseconds    float64  `json:"p999_ms"`
	PartitionsAdded     int64    `json:"partitions_added"`
	IsWithinLimits      bool     `json:"within_limits"`
	Limits              []Limit  `json:"limits"`
	ErrorExamples       []string `json:"errors,omitempty"`
	WrongAnswerExamples []string `json:"wrong_answers,omitempty"`

	Settings Settings `json:"settings"`
	// StartTime is the start of the measurement, which follows the warm-up.
	StartTime            time.Time     `json:"start_time"`
	ShardIndexes         []int         `json:"shard_indexes"`
	Local                *LocalCluster `json:"local,omitempty"`
	ServerCount          int           `json:"server_count"`
	ManagerCount         int           `json:"manager_count"`
	ProcessCount         int           `json:"process_count"`
	ActiveDirectoryCount int           `json:"active_directory_count"`
	PrefilledCount       uint64        `json:"prefilled_file_count"`
	// CreatedCount includes the warm-up.
	CreatedCount uint64  `json:"created_file_count"`
	PrefillRatio float64 `json:"prefill_ratio"`
	// VerifiedCount is the number of files that the listings after the load checked.
	VerifiedCount uint64 `json:"verified_file_count"`
	// RefillCount is the number of files that the unlink workload created because the prefill was used up.
	RefillCount uint64 `json:"refill_count,omitempty"`
	// UndecidedInodeCount counts the inode numbers that were checked for duplicates only within their shard.
	UndecidedInodeCount uint64 `json:"undecided_inode_count,omitempty"`

	// Phases is absent from a merged report.
	Phases []PhaseTime `json:"phases,omitempty"`

	Operations []OperationMetrics `json:"operations"`
	Windows    []Window           `json:"windows"`
	// Series is absent from the report of a shard, and Measurement is present only there.
	Series      *Series      `json:"series,omitempty"`
	Measurement *Measurement `json:"measurement,omitempty"`
}

// GetFailure returns an error if the run had an error or a wrong answer. A missed latency limit is no failure.
func (r *Report) GetFailure() error {
	if r.ErrorCount == 0 && r.WrongAnswerCount == 0 {
		return nil
	}
	examples := append(append([]string{}, r.WrongAnswerExamples...), append(r.ErrorExamples, "")...)
	return fmt.Errorf("the run had %d errors and %d wrong answers, such as: %s", r.ErrorCount, r.WrongAnswerCount, examples[0])
}

// divide returns a quotient rounded to three decimals, or zero if divisor is zero.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*1000) / 1000
}

func newMetrics(window *WindowMeasurement, taskCounts []uint64, usage WindowUsage) Metrics {
	var taskCount float64
	for _, count := range taskCounts {
		taskCount += float64(count)
	}
	latencies := &window.Latencies
	usage.ServerCPUSeconds = math.Round(usage.ServerCPUSeconds*1e6) / 1e6
	return Metrics{
		TasksPerSecond:                divide(taskCount, float64(len(taskCounts))),
		CreateP99Milliseconds:         latencies[classWrite].getQuantileMilliseconds(0.99),
		ReadP99Milliseconds:           latencies[classRead].getQuantileMilliseconds(0.99),
		MaxStallMilliseconds:          max(latencies[classWrite].getMaxMilliseconds(), latencies[classRead].getMaxMilliseconds(), latencies[classOther].getMaxMilliseconds()),
		MaxDirectoryStallMilliseconds: latencies[classDirectoryChange].getMaxMilliseconds(),
		ErrorCount:                    window.ErrorCount,
		WrongAnswerCount:              window.WrongAnswerCount,
		ServerCPUMicrosecondsPerTask:  divide(usage.ServerCPUSeconds*1e6, taskCount),
		ClientCPUMicrosecondsPerTask:  divide(window.ClientCPUTime.Seconds()*1e6, taskCount),
		WindowUsage:                   usage,
	}
}

func newReport(settings *Settings, m *Measurement) *Report {
	r := &Report{
		ErrorExamples: m.Errors, WrongAnswerExamples: m.WrongAnswers,
		Settings: *settings, ShardIndexes: m.ShardIndexes, ProcessCount: m.ProcessCount, ActiveDirectoryCount: m.ActiveDirectoryCount,
		PrefilledCount: m.PrefilledCount, CreatedCount: m.CreatedCount, VerifiedCount: m.VerifiedCount, RefillCount: m.RefillCount,
		PrefillRatio: divide(float64(m.PrefilledCount), float64(m.CreatedCount)),
		Series:       &Series{TasksPerSecond: m.SecondTaskCounts},
	}
	usage := &ClusterUsage{}
	if m.Usage != nil {
		usage = m.Usage
	}
	var total WindowMeasurement
	for index := range m.Windows {
		var windowUsage WindowUsage
		if index < len(usage.Windows) {
			windowUsage = usage.Windows[index]
		}
		start, end := settings.getWindow(index)
		taskCounts := m.SecondTaskCounts[start/time.Second : end/time.Second]
		r.Windows = append(r.Windows, Window{StartSecond: int(start / time.Second), Metrics: newMetrics(&m.Windows[index], taskCounts, windowUsage)})
		total.merge(&m.Windows[index])
	}
	total.ErrorCount, total.WrongAnswerCount = m.ErrorCount, m.WrongAnswerCount
	r.Metrics = newMetrics(&total, m.SecondTaskCounts, usage.getTotal())
	r.TasksPerServerCore = divide(1e6, r.ServerCPUMicrosecondsPerTask)
	r.ServerCount, r.ManagerCount = usage.ServerCount, usage.ManagerCount
	r.PartitionsAdded = int64(r.GroupCount) - int64(usage.InitialGroupCount)

	var allCalls Histogram
	for o, latencies := range m.Operations {
		allCalls.merge(latencies)
		if latencies.getCount() > 0 {
			r.Operations = append(r.Operations, newOperationMetrics(operation(o).String(), latencies))
		}
	}
	r.P999Milliseconds = allCalls.getQuantileMilliseconds(0.999)
	for second := range m.SecondTaskCounts {
		r.Series.CreateP99Milliseconds = append(r.Series.CreateP99Milliseconds, m.SecondWrites[second].getQuantileMilliseconds(0.99))
		r.Series.ReadP99Milliseconds = append(r.Series.ReadP99Milliseconds, m.SecondReads[second].getQuantileMilliseconds(0.99))
	}
	r.evaluateLimits(m)
	return r
}

// evaluateLimits applies the limits of the main job. Other workloads have no latency limits.
func (r *Report) evaluateLimits(m *Measurement) {
	r.IsWithinLimits = true
	r.addLimit("errors", float64(r.ErrorCount), 0, "")
	r.addLimit("wrong answers", float64(r.WrongAnswerCount), 0, "")
	r.addLimit("skipped tasks", float64(m.SkippedTaskCount), 0, "")
	if r.Settings.Workload == workloadUnlink {
		r.addLimit("files created after the prefill ran out", float64(m.RefillCount), 0, "")
	}
	if r.Settings.Workload != workloadFrames {
		return
	}
	var worstWrite, worstRead float64
	for _, window := range r.Windows {
		worstWrite, worstRead = max(worstWrite, window.CreateP99Milliseconds), max(worstRead, window.ReadP99Milliseconds)
	}
	allowance := float64(4*r.Settings.RoundTrip.Microseconds()) / 1000
	r.addLimit("write p99 of the worst window", worstWrite, 10+allowance, "ms")
	r.addLimit("read p99 of the worst window", worstRead, 5+allowance, "ms")
	r.addLimit("p99.9 of all calls", r.P999Milliseconds, 50+allowance, "ms")
	r.addLimit("mkdir p99", m.Operations[operationMkdir].getQuantileMilliseconds(0.99), 20+allowance, "ms")
	r.addLimit("directory rename p99", m.Operations[operationRenameDirectory].getQuantileMilliseconds(0.99), 100+allowance, "ms")
	r.appendLimit(Limit{Name: "prefill ratio", Value: r.PrefillRatio, Bound: minPrefillRatio, IsMinimum: true, IsMet: r.PrefillRatio >= minPrefillRatio})
}

// addLimit adds an upper bound.
func (r *Report) addLimit(name string, value, bound float64, unit string) {
	r.appendLimit(Limit{Name: name, Value: value, Bound: bound, Unit: unit, IsMet: value <= bound})
}

func (r *Report) appendLimit(limit Limit) {
	r.Limits = append(r.Limits, limit)
	r.IsWithinLimits = r.IsWithinLimits && limit.IsMet
}
