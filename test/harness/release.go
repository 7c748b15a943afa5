package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// ReleasedCommit is the last release, which has cluster version 2.
const ReleasedCommit = "1bb32ed1dd5249f2a35edb989e5b9cb3aa0614ac"

// buildReleasedBinary builds ReleasedCommit in the directory that Main removes.
var buildReleasedBinary = sync.OnceValues(func() (string, error) {
	sourceDirectory, path := filepath.Join(buildDirectory, "released-source"), filepath.Join(buildDirectory, "rangefs-released")
	archivePath := sourceDirectory + ".tar"
	if err := os.Mkdir(sourceDirectory, 0o755); err != nil {
		return "", err
	}
	for _, arguments := range [][]string{
		{"git", "-C", getModuleDirectory(), "archive", "--output", archivePath, ReleasedCommit, "go.mod", "go.sum", "client", "cmd", "internal", "proto"},
		{"tar", "-xf", archivePath},
		// With -trimpath, the build cache does not depend on sourceDirectory.
		{"go", "build", "-trimpath", "-buildvcs=false", "-pgo=off", "-o", path, "./cmd/rangefs"},
	} {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Dir = sourceDirectory
		if output, err := command.CombinedOutput(); err != nil {
			return "", fmt.Errorf("run %q: %w\n%s", arguments, err, output)
		}
	}
	return path, nil
})

// GetReleasedBinary returns the path of a binary of ReleasedCommit, which it builds once from the git history.
// It calls SkipOutsideCI if the history lacks that commit.
func GetReleasedBinary(t testing.TB) string {
	t.Helper()
	GetBinary(t)
	if output, err := exec.Command("git", "-C", getModuleDirectory(), "cat-file", "-e", ReleasedCommit).CombinedOutput(); err != nil {
		SkipOutsideCI(t, "the test needs commit %s in the git history: %v: %s", ReleasedCommit, err, output)
	}
	path, err := buildReleasedBinary()
	require.NoError(t, err)
	return path
}

// WithReleasedBinary returns a CLI whose commands and mounts run the binary of GetReleasedBinary.
func (c CLI) WithReleasedBinary() CLI {
	c.T.Helper()
	c.executable = GetReleasedBinary(c.T)
	return c
}

// UpgradeNode stops a node with SIGTERM, starts it with the current binary, and waits until the cluster is ready.
// Every later start of a node uses that binary too.
func (c *Cluster) UpgradeNode(name string) {
	c.T.Helper()
	require.NoError(c.T, c.Terminate(name))
	c.SetExecutable(GetBinary(c.T))
	c.RestartNodes(name)
}
