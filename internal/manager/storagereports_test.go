package manager

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestStorageFailuresEndExpireAndAreBounded(t *testing.T) {
	var failures storageFailures
	record := func(client, text string, now time.Duration) {
		failures.recordReport(&pb.StorageReport{FileSystem: "show", Client: client, Error: text}, now)
	}
	record("ended", "no space", 0)
	record("stopped", "no space", 0)
	record("failing", "\x1bno space\n", time.Second)
	record("ended", "", time.Second)
	require.Len(t, failures.listReports(time.Second), 2)
	reports := failures.listReports(storageFailureLifetime + time.Second)
	require.Len(t, reports, 1)
	require.Equal(t, "failing: no space", reports[0].Client+": "+reports[0].Error)

	for index := range 2 * maxStorageFailures {
		record(fmt.Sprint(index), "no space", time.Hour)
	}
	require.Len(t, failures.listReports(time.Hour), maxStorageFailures)
}
