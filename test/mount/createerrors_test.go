package mount

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// The root's partition is full, so the open of each new file needs a read of another partition, which the block can refuse.
func TestRefusedCreateHasNoEffect(t *testing.T) {
	f := startFixture(t, "--partition-threshold", "2")
	first := f.mount()
	runScript(t, `cd "$1"; touch $(seq 40)`, first.Directory)
	var createdCount, failedCount atomic.Int64
	var refusedNames sync.Map
	var creators []func() error
	for index, m := range []*harness.Mount{first, f.mount(), f.mount()} {
		count := 0
		creators = append(creators, func() error {
			count++
			name := fmt.Sprint(index, "-", count)
			descriptor, err := unix.Open(m.Path(name), os.O_CREATE|os.O_EXCL|unix.O_CLOEXEC, 0o644)
			if err == nil {
				createdCount.Add(1)
				return unix.Close(descriptor)
			}
			if failedCount.Add(1); errors.Is(err, unix.EACCES) {
				refusedNames.Store(name, nil)
			}
			return ignoreErrnos(err, unix.EACCES, unix.EIO)
		})
	}
	stop := sync.OnceFunc(startLoops(t, creators...))
	defer stop()
	for range 6 {
		for index, counter := range []*atomic.Int64{&failedCount, &createdCount} {
			f.RequireSuccess("client", []string{"block", "unblock"}[index], "127.0.0.1")
			before := counter.Load()
			harness.WaitUntil(t, "the rule has its effect", func() bool { return counter.Load() > before+10 })
		}
	}
	stop()
	for _, name := range listNames(t, f.mount().Directory) {
		_, isRefused := refusedNames.Load(name)
		require.False(t, isRefused, "%s exists, although its create gave EACCES", name)
	}
}
