package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// releasedCommits has the last commit of each cluster version that a rolling upgrade can start from.
var releasedCommits = map[schema.Version]string{
	schema.Version2: "1bb32ed1dd5249f2a35edb989e5b9cb3aa0614ac",
	schema.Version3: "65ef5a257cd0cff9b178603b1e2eb413601ba26b",
}

// releaseBuilds maps a commit to the function that builds it once.
var releaseBuilds sync.Map

// buildRelease builds commit in the directory that Main removes.
func buildRelease(commit string) (string, error) {
	sourceDirectory, path := filepath.Join(buildDirectory, "source-"+commit), filepath.Join(buildDirectory, "rangefs-"+commit)
	archivePath := sourceDirectory + ".tar"
	if err := os.Mkdir(sourceDirectory, 0o755); err != nil {
		return "", err
	}
	for _, arguments := range [][]string{
		{"git", "-C", getModuleDirectory(), "archive", "--output", archivePath, commit, ".", ":!test", ":!journal", ":!docs"},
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
}

// GetBinaryOfVersion returns the path of a binary of the release with that cluster version, which it builds once from the git history.
// It calls SkipOutsideCI if the history lacks that commit.
func GetBinaryOfVersion(t testing.TB, version schema.Version) string {
	t.Helper()
	GetBinary(t)
	commit := releasedCommits[version]
	if output, err := exec.Command("git", "-C", getModuleDirectory(), "cat-file", "-e", commit).CombinedOutput(); err != nil {
		SkipOutsideCI(t, "the test needs commit %s in the git history: %v: %s", commit, err, output)
	}
	build, _ := releaseBuilds.LoadOrStore(commit, sync.OnceValues(func() (string, error) { return buildRelease(commit) }))
	path, err := build.(func() (string, error))()
	require.NoError(t, err)
	return path
}

// GetReleasedBinary is GetBinaryOfVersion for cluster version 2.
func GetReleasedBinary(t testing.TB) string {
	t.Helper()
	return GetBinaryOfVersion(t, schema.Version2)
}

// WithBinary returns a CLI whose commands and mounts run the binary at path.
func (c CLI) WithBinary(path string) CLI {
	c.executable = path
	return c
}

// WithReleasedBinary returns a CLI whose commands and mounts run the binary of GetReleasedBinary.
func (c CLI) WithReleasedBinary() CLI {
	c.T.Helper()
	return c.WithBinary(GetReleasedBinary(c.T))
}

// UpgradeNode stops a node with SIGTERM, starts it with the current binary, and waits until the cluster is ready.
// Every later start of a node uses that binary too.
func (c *Cluster) UpgradeNode(name string) {
	c.T.Helper()
	require.NoError(c.T, c.Terminate(name))
	c.SetExecutable(GetBinary(c.T))
	c.RestartNodes(name)
}
