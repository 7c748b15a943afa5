// Package e2e tests the rangefs binary on real processes, sockets and disks.
package e2e

import (
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestMain(m *testing.M) {
	syscall.Umask(0o022)
	harness.Main(m)
}

// The documents are declared here again, so that a change of a JSON key fails a test.
type entry struct {
	Name         string `json:"name"`
	NameBase64   []byte `json:"name_base64"`
	Path         string `json:"path"`
	Inode        uint64 `json:"inode"`
	Type         string `json:"type"`
	Size         uint64 `json:"size"`
	LinkCount    uint64 `json:"nlink"`
	Mode         string `json:"mode"`
	UID          uint32 `json:"uid"`
	GID          uint32 `json:"gid"`
	Device       uint64 `json:"device"`
	ModifyTime   int64  `json:"mtime_ns"`
	Target       string `json:"target"`
	TargetBase64 []byte `json:"target_base64"`
}

func (e entry) getName() string {
	if e.NameBase64 != nil {
		return string(e.NameBase64)
	}
	return e.Name
}

type partitionList struct {
	RouteVersion uint64 `json:"route_version"`
	Partitions   []struct {
		ID         uint64   `json:"id"`
		Start      uint64   `json:"start"`
		End        *uint64  `json:"end"`
		State      string   `json:"state"`
		InodeCount uint64   `json:"inode_count"`
		Leader     *string  `json:"leader"`
		Replicas   []string `json:"replicas"`
	} `json:"partitions"`
}

type status struct {
	Health         string           `json:"health"`
	Problems       []health.Problem `json:"problems"`
	ServerCount    int              `json:"server_count"`
	ClusterVersion schema.Version   `json:"cluster_version"`
}

// member is an element of server list or manager list.
type member struct {
	Name         string `json:"name"`
	IsUp         bool   `json:"up"`
	State        string `json:"state"`
	ReplicaCount int    `json:"replica_count"`
	IsVoter      bool   `json:"voter"`
}

func statEntry(cli harness.CLI, path string) entry {
	cli.T.Helper()
	entries := harness.RunJSON[[]entry](cli, "stat", path)
	require.Len(cli.T, entries, 1)
	return entries[0]
}

func splitLines(output string) []string {
	return strings.FieldsFunc(output, func(character rune) bool { return character == '\n' })
}

func waitForHealth(cli harness.CLI, expected string) (result status) {
	cli.T.Helper()
	harness.WaitUntil(cli.T, "the cluster is "+expected, func() bool {
		result = harness.RunJSON[status](cli, "status")
		return result.Health == expected
	})
	return result
}

// openTerminal returns both ends of a new pseudoterminal.
func openTerminal(t *testing.T) (controller, terminal *os.File) {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skipf("no pseudoterminal: %v", err)
	}
	t.Cleanup(func() { controller.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(controller.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err = os.OpenFile("/dev/pts/"+strconv.Itoa(int(number)), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { terminal.Close() })
	return controller, terminal
}
