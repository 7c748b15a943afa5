package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// MemoryCgroup is a memory cgroup below that of the test process, whose limits therefore still apply.
type MemoryCgroup struct {
	t          testing.TB
	directory  string
	isVersion2 bool
}

// NewMemoryCgroup creates a cgroup that is removed when the test ends, so its processes must have exited by then. It fails without
// write access to the cgroup of the test process, and with cgroup v2 unless that has the memory controller enabled for its children.
func NewMemoryCgroup(t testing.TB, limitBytes int) (*MemoryCgroup, error) {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	cgroup, root, limitFile := &MemoryCgroup{t: t}, "/sys/fs/cgroup/memory", "memory.limit_in_bytes"
	match := regexp.MustCompile(`(?m)^\d+:memory:(.*)$`).FindSubmatch(memberships)
	if match == nil {
		cgroup.isVersion2, root, limitFile = true, "/sys/fs/cgroup", "memory.max"
		if match = regexp.MustCompile(`(?m)^0::(.*)$`).FindSubmatch(memberships); match == nil {
			return nil, fmt.Errorf("/proc/self/cgroup names no memory cgroup: %q", memberships)
		}
	}
	if cgroup.directory, err = os.MkdirTemp(filepath.Join(root, string(match[1])), "rangefs-test-"); err != nil {
		return nil, err
	}
	t.Cleanup(func() { assert.NoError(t, os.Remove(cgroup.directory)) })
	return cgroup, os.WriteFile(filepath.Join(cgroup.directory, limitFile), []byte(strconv.Itoa(limitBytes)), 0)
}

// GetProcessFile returns the file to which a process writes its id to enter the cgroup.
func (c *MemoryCgroup) GetProcessFile() string { return filepath.Join(c.directory, "cgroup.procs") }

// GetKillCount returns the number of processes that the kernel has killed at the limit.
func (c *MemoryCgroup) GetKillCount() int {
	eventFile := "memory.oom_control"
	if c.isVersion2 {
		eventFile = "memory.events"
	}
	events, err := os.ReadFile(filepath.Join(c.directory, eventFile))
	require.NoError(c.t, err)
	count, err := strconv.Atoi(string(regexp.MustCompile(`(?m)^oom_kill (\d+)$`).FindSubmatch(events)[1]))
	require.NoError(c.t, err)
	return count
}
