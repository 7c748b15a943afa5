package bench

import (
	"encoding/json"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func drawLatency(random *rand.Rand) time.Duration {
	return time.Duration(math.Exp(random.NormFloat64()) * float64(time.Millisecond))
}

func TestMergedQuantilesAreCloseUpperBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var samples []time.Duration
	var merged Histogram
	for range 3 {
		var recorded atomicHistogram
		for range 10_000 {
			samples = append(samples, drawLatency(random))
			recorded.record(samples[len(samples)-1])
		}
		text, err := recorded.load().compact(1).MarshalText()
		require.NoError(t, err)
		var decoded Histogram
		require.NoError(t, decoded.UnmarshalText(text))
		merged.merge(decoded)
	}
	slices.Sort(samples)
	for _, quantile := range []float64{0.9, 0.99, 0.999, 1} {
		exact := float64(samples[int(math.Ceil(quantile*float64(len(samples))))-1].Microseconds()) / 1000
		require.GreaterOrEqual(t, merged.getQuantileMilliseconds(quantile), exact)
		require.InEpsilon(t, exact, merged.getQuantileMilliseconds(quantile), 1.0/32)
	}
	require.Equal(t, bucketCount-1, getBucketIndex(maxMicroseconds))
	require.EqualValues(t, maxMicroseconds, getBucketBound(bucketCount-1))
}

func TestInodeDigest(t *testing.T) {
	for name, test := range map[string]struct {
		missing                   []uint64
		duplicate                 uint64
		duplicateCount, undecided int
	}{
		"distinct":               {},
		"duplicate":              {duplicate: 9000, duplicateCount: 1},
		"duplicate beside gap":   {missing: []uint64{9001}, duplicate: 9000, duplicateCount: 1},
		"gap without duplicate":  {missing: []uint64{9001}},
		"duplicate and two gaps": {missing: []uint64{9001, 9005}, duplicate: 9000, duplicateCount: 1},
		"two gaps":               {missing: []uint64{9001, 9005}, undecided: blockSize - 2},
	} {
		shards := []InodeSet{{}, {}, {}}
		for number := uint64(100); number < 3*blockSize; number++ {
			if !slices.Contains(test.missing, number) {
				shards[number%3].add(5, number)
			}
			if number == test.duplicate {
				shards[(number+1)%3].add(5, number)
			}
		}
		merged := InodeDigest{}
		for _, shard := range shards {
			text, err := shard.computeDigest().MarshalText()
			require.NoError(t, err)
			var decoded InodeDigest
			require.NoError(t, decoded.UnmarshalText(text))
			merged.merge(decoded)
		}
		duplicateCount := 0
		undecided := merged.check(func(fileSystem int, first, last uint64) {
			duplicateCount++
			require.Equal(t, []uint64{5, blockSize, 2*blockSize - 1}, []uint64{uint64(fileSystem), first, last})
		})
		require.Equal(t, test.duplicateCount, duplicateCount, name)
		require.EqualValues(t, test.undecided, undecided, name)
	}
}

// One of 20 shards of a 10-minute run that allocates 100 million inode numbers.
func TestShardReportIsCompact(t *testing.T) {
	t.Parallel()
	settings := Settings{Workload: workloadFrames, Duration: 10 * time.Minute}
	r := newRecorder(&settings, findWorkload(workloadFrames))
	r.start = 0
	random := rand.New(rand.NewPCG(1, 1))
	for instant := time.Duration(0); instant < settings.Duration; instant += time.Millisecond {
		r.recordCall(operationCreate, instant, instant+drawLatency(random))
		r.recordCall(operationStat, instant, instant+drawLatency(random))
	}
	m := r.buildMeasurement(&settings)
	for number := uint64(2); number < 100_000_000; number += 1 + random.Uint64N(400) {
		m.Inodes.add(0, number)
	}
	report := newReport(&settings, m)
	m.compact()
	report.Measurement, report.Series = m, nil
	encoded, err := json.MarshalIndent(report, "", "  ")
	require.NoError(t, err)
	t.Logf("report size: %d bytes", len(encoded))
	require.Less(t, len(encoded), 500_000)
	require.NotEmpty(t, m.InodeDigest)
}

func TestUsageOfDeadAndRestartedNodes(t *testing.T) {
	sampler := &usageSampler{previous: map[string]*pb.ProcessUsage{}, start: time.Unix(0, 100)}
	accumulate := func(first, second *pb.ProcessUsage) WindowUsage {
		window, _ := sampler.accumulate([]nodeSample{{clusterNode{"a", true}, first}, {clusterNode{"b", true}, second}})
		return window
	}
	getUsage := func(startTime int64, count uint64) *pb.ProcessUsage {
		return &pb.ProcessUsage{StartTime: startTime, CpuNanoseconds: count * 1e9, RequestCount: count, ResidentBytes: 10}
	}
	accumulate(getUsage(1, 50), getUsage(1, 70))
	require.Equal(t, WindowUsage{ServerCPUSeconds: 4, RequestCount: 4, ServerRSSBytes: 20, MaxServerRSSBytes: 10, BusiestServerRatio: 1.5},
		accumulate(getUsage(1, 53), getUsage(1, 71)))
	require.Equal(t, WindowUsage{ServerCPUSeconds: 2, RequestCount: 2, ServerRSSBytes: 10, MaxServerRSSBytes: 10, BusiestServerRatio: 1, UnreachableNodeCount: 1},
		accumulate(getUsage(1, 55), nil))
	require.EqualValues(t, 1+80, accumulate(getUsage(1, 56), getUsage(200, 80)).ServerCPUSeconds)
}

func TestInodeSetRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	set := InodeSet{}
	for range 50_000 {
		set.add(random.IntN(2), 1<<59+random.Uint64N(2*blockSize))
	}
	text, err := set.MarshalText()
	require.NoError(t, err)
	var decoded InodeSet
	require.NoError(t, decoded.UnmarshalText(text))
	require.Equal(t, set, decoded)
}

func FuzzDecoders(f *testing.F) {
	f.Add([]byte{1, 3, 2, 0})
	f.Add([]byte{1, 3, 2, 1, 9})
	f.Add([]byte{200, 1, 15, 9, 8})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		text := encodeText(encoded)
		var histogram Histogram
		if histogram.UnmarshalText(text) == nil {
			require.LessOrEqual(t, histogram.getQuantileMilliseconds(0.99), histogram.getMaxMilliseconds())
		}
		var set InodeSet
		if set.UnmarshalText(text) == nil {
			require.Zero(t, set.computeDigest().check(nil))
		}
		var digest InodeDigest
		if digest.UnmarshalText(text) == nil {
			digest.merge(set.computeDigest())
			digest.check(func(_ int, first, last uint64) { require.LessOrEqual(t, first, last+1) })
		}
	})
}

func TestProblemLogHasTheFirstErrorsAndWrongAnswers(t *testing.T) {
	var output strings.Builder
	r := newRecorder(&Settings{Duration: time.Second}, findWorkload(workloadFrames))
	r.problemLog = log.New(&output, "", 0)
	for range 2 * maxLoggedProblemCount {
		r.recordError(0, "timeout")
	}
	r.recordWrongAnswer(0, "lost file")
	require.Equal(t, maxLoggedProblemCount+1, strings.Count(output.String(), "\n"))
	require.Contains(t, output.String(), "error 1: timeout\n")
	require.Contains(t, output.String(), "wrong answer 1: lost file\n")
}
