package simulation

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/history"
)

var (
	firstSeed        = flag.Uint64("first-seed", 1, "the first seed to run")
	seedCount        = flag.Uint64("seed-count", 28, "the count of consecutive seeds to run")
	faultNames       = flag.String("faults", "", "comma-separated kinds of fault; by default each seed chooses")
	failureDirectory = flag.String("failure-directory", filepath.Join(os.TempDir(), "rangefs-simulation"), "where a failed seed saves its log and history")
	isDebug          = flag.Bool("debug", false, "log at the debug level")
)

// minMutationCount rejects a seed in which almost nothing succeeded.
const minMutationCount = 10

func getSelectedFaultNames() []string {
	return strings.FieldsFunc(*faultNames, func(character rune) bool { return character == ',' })
}

func TestSimulation(t *testing.T) {
	for _, name := range getSelectedFaultNames() {
		require.True(t, slices.ContainsFunc(getFaultKinds(), func(kind faultKind) bool { return kind.name == name }), "-faults: unknown kind %q", name)
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
		})
	}
}

// These seeds do not use the path cache.
func TestWithoutPathCache(t *testing.T) {
	for seed := uint64(61); seed <= 68; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
		})
	}
}

func runSeed(t *testing.T, seed uint64) {
	var log bytes.Buffer
	var w *world
	var virtualTime time.Duration
	// The checks are deferred, so they also run if the bubble fails, and outside it, so that their timeout is real.
	defer func() {
		var recorded *history.History
		if w != nil {
			recorded = w.workload.GetHistory()
			checkRecords(t, seed, w, recorded, log.Bytes(), virtualTime)
		}
		if t.Failed() {
			saveFailure(t, seed, log.Bytes(), recorded)
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		defer func(startTime time.Time) { virtualTime = time.Since(startTime) }(time.Now())
		w = startWorld(t, seed, &log)
		w.run()
	})
}

func checkRecords(t *testing.T, seed uint64, w *world, recorded *history.History, log []byte, virtualTime time.Duration) {
	report := history.Check(recorded)
	for _, violation := range report.Violations {
		if violation.Property != history.PropertyFinalState || !t.Failed() {
			t.Error(violation)
		}
	}
	for _, problem := range w.routes.problems {
		t.Error(problem)
	}
	for _, problem := range w.replicas.problems {
		t.Error(problem)
	}
	if w.replicas.comparisonCount == 0 {
		t.Error("no log index was compared between replicas")
	}
	for _, match := range regexp.MustCompile(`msg="quarantined the store[^\n]* node=(\S+)[^\n]*`).FindAllSubmatch(log, -1) {
		if !w.rolledBackNodes[string(match[1])] {
			t.Errorf("a store that lost no synced write was quarantined: %s", match[0])
		}
	}
	if report.MutationCount < minMutationCount {
		t.Errorf("only %d mutations succeeded, expected at least %d", report.MutationCount, minMutationCount)
	}
	faultCount := 0
	for _, count := range w.faultCounts {
		faultCount += count
	}
	if w.batches != nil {
		report.Add(w.batches.GetStatistics())
	}
	t.Logf("result seed=%d acknowledged=%d mutations=%d unavailable=%d unknown=%d caps=%d route_versions=%d faults=%d frame_faults=%d virtual_seconds=%.0f %v",
		seed, report.AcknowledgedCount, report.MutationCount, report.UnavailableCount, report.UnknownCount,
		len(w.routes.latest.Entries())-1, w.routes.latest.Version(), faultCount, w.frames.faultCount.Load(), virtualTime.Seconds(), w.faultCounts)
}

func saveFailure(t *testing.T, seed uint64, log []byte, recorded *history.History) {
	require.NoError(t, os.MkdirAll(*failureDirectory, 0o755))
	prefix := filepath.Join(*failureDirectory, fmt.Sprintf("seed-%d", seed))
	require.NoError(t, os.WriteFile(prefix+".log", log, 0o644))
	if recorded != nil {
		var encoded bytes.Buffer
		require.NoError(t, recorded.Write(&encoded))
		require.NoError(t, os.WriteFile(prefix+".json", encoded.Bytes(), 0o644))
	}
	t.Logf("saved %s.log and %s.json", prefix, prefix)
}
