package mount

import (
	"fmt"
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// findViolation repeats attempt for 3 s, and returns its first error.
func findViolation(attempt func(round int64) error) (violation error) {
	for round, deadline := int64(1), time.Now().Add(3*time.Second); violation == nil && time.Now().Before(deadline); round++ {
		violation = attempt(round)
	}
	return violation
}

func TestKnownBugInodeNumbersExceed32Bits(t *testing.T) {
	m := startFixture(t).mount()
	knownbug.ExpectFailure(t, "inode-numbers-exceed-32-bits", findViolation(func(round int64) error {
		path := m.Path(fmt.Sprint(round))
		require.NoError(t, os.Mkdir(path, 0o755))
		if number := getStatus(t, path).Ino; number > math.MaxUint32 {
			return fmt.Errorf("inode number %d overflows a 32-bit stat", number)
		}
		return nil
	}))
}
