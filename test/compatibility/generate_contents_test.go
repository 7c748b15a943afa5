package compatibility

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

var contentsFixtureName = flag.String("add-contents-fixture", "", "write what a mount stores to testdata/`NAME`.contents.tar.gz")

// buildPattern returns compressible bytes in which every 512-byte block names label and its offset.
func buildPattern(label string, size int) (data []byte) {
	for len(data) < size {
		line := fmt.Appendf(nil, "%s@%d;", label, len(data))
		data = append(data, bytes.Repeat(line, 512/len(line)+1)[:512]...)
	}
	return data[:size]
}

// writeSampleFiles fills directory. truncate changes the size of a file without the mount.
func writeSampleFiles(t *testing.T, directory string, truncate func(name string, size int64) error) {
	getPath := func(name string) string { return filepath.Join(directory, name) }
	write := func(name string, offset int64, size int) {
		file, err := os.OpenFile(getPath(name), os.O_WRONLY|os.O_CREATE, 0o644)
		require.NoError(t, err)
		_, err = file.WriteAt(buildPattern(fmt.Sprint(name, offset), size), offset)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.NoError(t, os.MkdirAll(getPath("shots/010"), 0o755))
	write("small", 0, 6)
	write("shots/010/multi-block", 0, 1<<20+12345)
	write("overwritten", 0, 200_000)
	write("overwritten", 65_000, 5000)
	write("sparse", 0, 100)
	write("sparse", 20<<20+1, 4096)
	require.NoError(t, os.Truncate(getPath("sparse"), 33<<20))
	write("hard-linked", 0, 5000)
	require.NoError(t, os.Link(getPath("hard-linked"), getPath("shots/010/hard-link")))
	write("never-written", 0, 0)
	write("never-written-extended", 0, 0)
	require.NoError(t, os.Truncate(getPath("never-written-extended"), 10_000))
	write("never-written-api-extended", 0, 0)
	require.NoError(t, truncate("never-written-api-extended", 10_000))
	write("replaced", 0, 3000)
	write("replacement", 0, 2000)
	require.NoError(t, os.Rename(getPath("replacement"), getPath("replaced")))
	for name, sizes := range map[string][]int64{"truncated": {1000}, "emptied": {0}, "extended": {150_000}, "truncated-extended": {1000, 150_000}} {
		write(name, 0, 100_000)
		write("api-"+name, 0, 100_000)
		for _, size := range sizes {
			require.NoError(t, os.Truncate(getPath(name), size))
			require.NoError(t, truncate("api-"+name, size))
		}
	}
}

// TestGenerateContentsFixture runs the binary in RANGEFS_TEST_BINARY, or the current one. The listing comes from the
// same calls on a local directory.
func TestGenerateContentsFixture(t *testing.T) {
	if *contentsFixtureName == "" {
		t.Skip("the test only writes the archive of -add-contents-fixture")
	}
	ctx, fixture, model := t.Context(), contentsFixture{directory: t.TempDir()}, t.TempDir()
	cluster := harness.StartCluster(t, localcluster.Config{Directory: fixture.getPath(clusterName)})
	cluster.RequireSuccess("fs", "create", fileSystemName, "--partition-threshold", "8", "--range-size", "32")
	fileSystem, err := cluster.Dial(client.Config{}).OpenFileSystem(ctx, fileSystemName)
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(fixture.getPath(storageName), 0o755))
	mount := cluster.StartMount(fileSystemName, "--data-dir", fixture.getPath(storageName))
	writeSampleFiles(t, mount.Directory, func(name string, size int64) error { return fileSystem.Truncate(ctx, name, size) })
	writeSampleFiles(t, model, func(name string, size int64) error { return os.Truncate(filepath.Join(model, name), size) })
	require.NoError(t, os.WriteFile(mount.Path("deleted"), buildPattern("deleted", 700), 0o644))
	require.Zero(t, mount.Stop(syscall.SIGTERM))
	// Without a mount, the inode stays in the queue of deleted inodes.
	require.NoError(t, fileSystem.Unlink(ctx, "deleted"))
	imported := filepath.Join(model, "imported")
	require.NoError(t, os.Mkdir(imported, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(imported, "frame"), buildPattern("imported", 7000), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(imported, "empty"), nil, 0o644))
	cluster.RequireSuccess("import", imported, fileSystemName+":/imported")

	require.NoError(t, fs.WalkDir(os.DirFS(model), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(model, name))
		require.NoError(t, err)
		info, err := fileSystem.Stat(ctx, name)
		file := listedFile{Path: name, Size: int64(len(data)), IsImported: name == "imported/frame", HasLayout: info.Attributes.HasLayout}
		if !file.IsImported {
			file.SHA256 = hashBytes(data)
		}
		fixture.files = append(fixture.files, file)
		return err
	}))
	listing, err := json.MarshalIndent(fixture.files, "", "\t")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(fixture.getPath(listingName), listing, 0o644))
	cluster.RequireSuccess("dump", fileSystemName, fixture.getPath(dumpName))
	require.NoError(t, cluster.Stop())

	archivePath := filepath.Join(t.TempDir(), "archive.tar.gz")
	runProgram(t, "tar", "--create", "--gzip", "--sparse", "--format=posix", "--exclude=logs", "--file", archivePath, "--directory", fixture.directory, ".")
	archive, err := os.ReadFile(archivePath)
	require.NoError(t, err)
	writeFixture(t, filepath.Join("testdata", *contentsFixtureName+".contents.tar.gz"), archive)
}
