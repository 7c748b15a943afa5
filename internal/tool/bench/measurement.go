package bench

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	measurementVersion = 1
	// maxExampleCount bounds the descriptions that are kept of errors, and those of wrong answers.
	maxExampleCount = 10
	// maxExactInodeBytes is the size above which a shard's report has an InodeDigest and no InodeSet.
	maxExactInodeBytes = 160 << 10
	// seriesGroupSize reduces the 1 s histograms of a shard's report to 8 buckets per power of two.
	seriesGroupSize = 4
)

// Problems counts the errors and wrong answers of all phases, and describes the first few.
type Problems struct {
	ErrorCount       uint64   `json:"error_count"`
	WrongAnswerCount uint64   `json:"wrong_answer_count"`
	Errors           []string `json:"errors,omitempty"`
	WrongAnswers     []string `json:"wrong_answers,omitempty"`
}

func appendExamples(examples []string, added ...string) []string {
	return append(examples, added[:min(len(added), max(maxExampleCount-len(examples), 0))]...)
}

func (p *Problems) addError(description string) {
	p.ErrorCount++
	p.Errors = appendExamples(p.Errors, description)
}

func (p *Problems) addWrongAnswer(description string) {
	p.WrongAnswerCount++
	p.WrongAnswers = appendExamples(p.WrongAnswers, description)
}

// WindowMeasurement holds the clients' results for one window.
type WindowMeasurement struct {
	Latencies        [classCount]Histogram `json:"latencies"`
	ErrorCount       uint64                `json:"error_count,omitempty"`
	WrongAnswerCount uint64                `json:"wrong_answer_count,omitempty"`
	ClientCPUTime    time.Duration         `json:"client_cpu_ns"`
}

// Measurement is the mergeable result of a generator, a shard or a run.
type Measurement struct {
	Version      int   `json:"version"`
	ShardIndexes []int `json:"shard_indexes"`
	Problems
	ProcessCount         int    `json:"process_count"`
	ActiveDirectoryCount int    `json:"active_directory_count"`
	PrefilledCount       uint64 `json:"prefilled_count"`
	CreatedCount         uint64 `json:"created_count"`
	SkippedTaskCount     uint64 `json:"skipped_task_count"`
	RefillCount          uint64 `json:"refill_count"`
	VerifiedCount        uint64 `json:"verified_count"`

	Operations       [operationCount]Histogram `json:"operations"`
	Windows          []WindowMeasurement       `json:"windows"`
	SecondTaskCounts []uint64                  `json:"second_task_counts"`
	SecondWrites     []Histogram               `json:"second_writes"`
	SecondReads      []Histogram               `json:"second_reads"`

	// Each allocated inode number is in Inodes or in InodeDigest.
	Inodes      InodeSet      `json:"inodes,omitempty"`
	InodeDigest InodeDigest   `json:"inode_digest,omitempty"`
	Usage       *ClusterUsage `json:"usage,omitempty"`
}

func newMeasurement(settings *Settings) *Measurement {
	return &Measurement{
		Version:          measurementVersion,
		Windows:          make([]WindowMeasurement, settings.getWindowCount()),
		SecondTaskCounts: make([]uint64, settings.getSecondCount()),
		SecondWrites:     make([]Histogram, settings.getSecondCount()),
		SecondReads:      make([]Histogram, settings.getSecondCount()),
		Inodes:           InodeSet{},
		InodeDigest:      InodeDigest{},
	}
}

// merge adds other to m, which newMeasurement created with the same settings.
func (m *Measurement) merge(other *Measurement, settings *Settings) error {
	if other.Version != measurementVersion {
		return fmt.Errorf("measurement has version %d, expected %d", other.Version, measurementVersion)
	}
	secondCount := len(m.SecondTaskCounts)
	if len(other.Windows) != len(m.Windows) || len(other.SecondTaskCounts) != secondCount ||
		len(other.SecondWrites) != secondCount || len(other.SecondReads) != secondCount {
		return fmt.Errorf("measurement does not cover the duration %s", settings.Duration)
	}
	for _, index := range other.ShardIndexes {
		if index < 0 || index >= settings.ShardCount || slices.Contains(m.ShardIndexes, index) {
			return fmt.Errorf("shard %d/%d is repeated or invalid", index, settings.ShardCount)
		}
		m.ShardIndexes = append(m.ShardIndexes, index)
	}
	m.ErrorCount += other.ErrorCount
	m.WrongAnswerCount += other.WrongAnswerCount
	m.Errors = appendExamples(m.Errors, other.Errors...)
	m.WrongAnswers = appendExamples(m.WrongAnswers, other.WrongAnswers...)
	m.ProcessCount += other.ProcessCount
	m.ActiveDirectoryCount += other.ActiveDirectoryCount
	m.PrefilledCount += other.PrefilledCount
	m.CreatedCount += other.CreatedCount
	m.SkippedTaskCount += other.SkippedTaskCount
	m.RefillCount += other.RefillCount
	m.VerifiedCount += other.VerifiedCount
	for o := range m.Operations {
		m.Operations[o].merge(other.Operations[o])
	}
	for index := range m.Windows {
		m.Windows[index].merge(&other.Windows[index])
	}
	for index := range secondCount {
		m.SecondTaskCounts[index] += other.SecondTaskCounts[index]
		m.SecondWrites[index].merge(other.SecondWrites[index])
		m.SecondReads[index].merge(other.SecondReads[index])
	}
	m.Inodes.merge(other.Inodes, func(fileSystem int, number uint64) {
		m.addWrongAnswer(fmt.Sprintf("file system %s issued inode number %d to two load generators", settings.getFileSystemName(fileSystem), number))
	})
	m.InodeDigest.merge(other.InodeDigest)
	if other.Usage != nil {
		m.Usage = other.Usage
	}
	return nil
}

func (w *WindowMeasurement) merge(other *WindowMeasurement) {
	for class := range w.Latencies {
		w.Latencies[class].merge(other.Latencies[class])
	}
	w.ErrorCount += other.ErrorCount
	w.WrongAnswerCount += other.WrongAnswerCount
	w.ClientCPUTime += other.ClientCPUTime
}

// compact shrinks the measurement of a shard for its report. No quantile decreases.
func (m *Measurement) compact() {
	for index := range m.Windows {
		latencies := &m.Windows[index].Latencies
		latencies[classWrite], latencies[classRead] = latencies[classWrite].compact(1), latencies[classRead].compact(1)
		// Only the maximum of the other classes is reported.
		latencies[classDirectoryChange].counts, latencies[classOther].counts = nil, nil
	}
	for index := range m.SecondWrites {
		m.SecondWrites[index] = m.SecondWrites[index].compact(seriesGroupSize)
		m.SecondReads[index] = m.SecondReads[index].compact(seriesGroupSize)
	}
	if text, _ := m.Inodes.MarshalText(); len(text) > maxExactInodeBytes {
		m.Inodes, m.InodeDigest = nil, m.Inodes.computeDigest()
	}
}

// Merge combines the reports of the shards of one run. A missing shard is a missed limit, not an error.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no report to merge")
	}
	settings := reports[0].Settings
	if err := settings.validate(); err != nil {
		return nil, fmt.Errorf("report 1 is not a shard's report: %w", err)
	}
	merged := newMeasurement(&settings)
	for index, report := range reports {
		var err error
		switch {
		case report.Measurement == nil:
			err = errors.New("it has no measurement, so it is not from a run with --shard and --json")
		case report.Settings != settings:
			err = fmt.Errorf("its settings %+v differ from those of report 1, %+v", report.Settings, settings)
		default:
			err = merged.merge(report.Measurement, &settings)
		}
		if err != nil {
			return nil, fmt.Errorf("report %d: %w", index+1, err)
		}
	}
	slices.Sort(merged.ShardIndexes)
	var undecidedCount uint64
	if len(merged.InodeDigest) > 0 {
		merged.InodeDigest.merge(merged.Inodes.computeDigest())
		undecidedCount = merged.InodeDigest.check(func(fileSystem int, first, last uint64) {
			merged.addWrongAnswer(fmt.Sprintf("file system %s issued an inode number between %d and %d to two shards", settings.getFileSystemName(fileSystem), first, last))
		})
	}
	report := newReport(&settings, merged)
	report.UndecidedInodeCount = undecidedCount
	report.StartTime = reports[0].StartTime
	report.addLimit("missing shards", float64(settings.ShardCount-len(merged.ShardIndexes)), 0, "")
	return report, nil
}
