package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// Only the paths and the ports differ from the README.
func TestStepsOfTheReadmeWorkWhenPasted(t *testing.T) {
	harness.SkipWithoutFUSE(t)
	t.Parallel()
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	block := regexp.MustCompile("(?s)To try it by hand:\n+```sh\ngo install [^\n]*\n(.*?)```").FindSubmatch(readme)
	require.NotNil(t, block)
	directory, mountPoint, port := t.TempDir(), harness.CreateMountPoint(t), harness.ChooseBasePort(t)
	require.NoError(t, os.Mkdir(filepath.Join(directory, "share"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "share/file"), []byte("synced"), 0o644))
	steps := strings.NewReplacer("/tmp/show1", mountPoint, "/tmp/", directory+"/", "/usr/share", directory+"/share",
		"rangefs dev ", fmt.Sprintf("rangefs dev --base-port %d ", port)).Replace(string(block[1]))
	cli := harness.CLI{T: t}.WithBinary("bash").WithEnvironment("PATH="+filepath.Dir(harness.GetBinary(t))+":"+os.Getenv("PATH"),
		fmt.Sprintf("RANGEFS_MANAGERS=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d", port, port+1, port+2))
	output := cli.RequireSuccess("-ec", `trap 'for job in $(jobs -p | tac); do kill $job; wait $job; done' EXIT
		`+steps+`
		until test -e "$0/share"; do kill -0 $!; sleep 0.1; done; cat "$0/share/file"`, mountPoint)
	require.Contains(t, output, "beauty.0001.exr")
	require.Contains(t, output, "synced")
}
