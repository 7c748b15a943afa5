package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// treeChanger makes random changes below root. Many of them fail, such as a link to a directory.
type treeChanger struct {
	t      *testing.T
	root   string
	random *rand.Rand
	// changeCount gives each written file another modification time.
	changeCount int64
}

func (c *treeChanger) drawPath() string {
	var directories []string
	_ = filepath.WalkDir(c.root, func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.IsDir() {
			directories = append(directories, path)
		}
		return nil
	})
	return filepath.Join(directories[c.random.IntN(len(directories))], string(rune('a'+c.random.IntN(5))))
}

func (c *treeChanger) changeTree(count int) {
	for range count {
		path, other := c.drawPath(), c.drawPath()
		info, err := os.Lstat(path)
		isFile := err == nil && info.Mode().IsRegular()
		c.changeCount++
		switch kind := c.random.IntN(16); {
		case kind < 5 && (isFile || err != nil):
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
			require.NoError(c.t, err)
			_, err = file.WriteAt([]byte(fmt.Sprint(c.changeCount)), c.random.Int64N(2)*c.random.Int64N(1<<20))
			require.NoError(c.t, errors.Join(err, file.Close(), os.Chtimes(path, time.Time{}, time.Unix(c.changeCount, 7))))
		case kind < 8:
			_ = os.Mkdir(path, 0o750)
		case kind < 10:
			_ = os.Link(path, other)
		case kind == 10:
			_ = errors.Join(os.Symlink(fmt.Sprint("absent", c.changeCount), path), unix.Mkfifo(other, 0o600))
		case kind == 11:
			_ = os.Rename(path, other)
		case kind == 12:
			_ = os.RemoveAll(path)
		case kind == 13 && (isFile || err == nil && info.IsDir()):
			_ = errors.Join(os.Chmod(path, 0o700|fs.FileMode(c.random.IntN(0o100))), os.Chown(path, c.random.IntN(3), c.random.IntN(3)))
		case kind == 14:
			_ = unix.Lsetxattr(path, []string{"system.posix_acl_access", "system.posix_acl_default"}[c.random.IntN(2)], encodeGroupACL(c.t, 7), 0)
		default:
			_ = errors.Join(unix.Lsetxattr(path, "user.artist", []byte(other[len(other)-1:]), 0), unix.Lremovexattr(other, "user.artist"))
		}
	}
}

// runDisturbedSync calls disturb once the command has begun its first change. It accepts any result.
func runDisturbedSync(c *harness.Cluster, arguments []string, disturb func(*os.Process)) {
	command := c.NewCommand(append(arguments, "--verbose")...)
	output, err := command.StdoutPipe()
	require.NoError(c.T, errors.Join(err, command.Start()))
	if bufio.NewScanner(output).Scan() {
		disturb(command.Process)
	}
	_, _ = io.Copy(io.Discard, output)
	_ = command.Wait()
}

func TestSyncEqualsRsync(t *testing.T) {
	const roundCount = 6
	t.Parallel()
	if _, err := exec.LookPath("rsync"); err != nil {
		harness.SkipOutsideCI(t, "the test needs rsync")
	}
	c, dataDirectory := startSyncCluster(t)
	mount, parent := c.StartMount("show", "--data-dir", dataDirectory), t.TempDir()
	source, exported := t.TempDir(), filepath.Join(parent, "exported")
	mountTemporaryVolume(t, source+"/volume")
	require.NoError(t, os.WriteFile(parent+"/neighbor", nil, 0o644))
	changer := &treeChanger{t: t, root: source, random: rand.New(rand.NewPCG(1, 2))}
	// Each copy is the source of the next one.
	chain := []string{source, "show:/first", "show:/second", mount.Path("third"), exported}
	for round := range roundCount {
		changer.changeTree(120)
		for index, destination := range chain[1:] {
			arguments := []string{"sync", "--delete", chain[index], destination}
			switch disturbance := (round + index) % 3; {
			case disturbance == 0 && index == 0:
				runDisturbedSync(c, arguments, func(*os.Process) { changer.changeTree(40) })
			case disturbance != 2:
				runDisturbedSync(c, arguments, func(process *os.Process) {
					_ = process.Signal([]syscall.Signal{syscall.SIGINT, syscall.SIGKILL}[round%2])
				})
			}
			c.RequireSuccess(arguments...)
		}
		for flag, actual := range map[string]string{"--archive": exported, "--one-file-system": filepath.Join(parent, "partial")} {
			reference := filepath.Join(t.TempDir(), "reference")
			output, err := exec.CommandContext(t.Context(), "rsync", "-aHAXS", "--modify-window=-1", flag, source+"/", reference).CombinedOutput()
			require.NoError(t, err, "%s", output)
			if actual != exported {
				c.RequireSuccess("sync", "--delete", flag, source, actual)
			}
			expected := describeContents(t, reference)
			require.Greater(t, len(expected), 5)
			require.Equal(t, expected, describeContents(t, actual), "round %d, %s", round, strings.TrimPrefix(flag, "--"))
		}
	}
	require.FileExists(t, parent+"/neighbor")
}
