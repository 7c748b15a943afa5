package compatibility

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// The members of a contents archive, besides dumpName.
const (
	// clusterName is the directory of a stopped localcluster.
	clusterName = "cluster"
	// storageName is the --data-dir of the mount.
	storageName = "storage"
	// listingName holds a list of listedFile.
	listingName = "listing.json"
)

// listedFile is what a regular file of a contents archive must read as.
type listedFile struct {
	Path   string `json:"path"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	// IsImported marks a non-empty file whose bytes were never stored. It has no SHA256.
	IsImported bool `json:"is_imported,omitempty"`
	// HasLayout is false for a file that no mount has written and that is not marked as imported.
	HasLayout bool `json:"has_layout"`
}

// contentsFixture is an extracted contents archive.
type contentsFixture struct {
	directory string
	files     []listedFile
}

func (f contentsFixture) getPath(member string) string { return filepath.Join(f.directory, member) }

func hashBytes(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func runProgram(t *testing.T, name string, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// runInNamespaces runs the test alone in a process with its own loopback interface and /dev/shm, since an archive
// fixes the ports and the ids of its stores. It returns false in that process.
func runInNamespaces(t *testing.T) bool {
	const variable = "RANGEFS_TEST_CHILD"
	if os.Getenv(variable) != "" {
		require.NoError(t, unix.Mount("tmpfs", "/dev/shm", "tmpfs", 0, ""))
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
		require.NoError(t, err)
		defer unix.Close(socket)
		request, err := unix.NewIfreq("lo")
		require.NoError(t, err)
		request.SetUint16(unix.IFF_UP)
		require.NoError(t, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
		return false
	}
	harness.SkipWithoutFUSE(t)
	harness.SkipWithoutNamespace(t, "--net")
	t.Parallel()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), "unshare", "--net", "--mount", os.Args[0], "-test.v", "-test.timeout=10m", "-test.run="+pattern)
	command.Env = append(os.Environ(), variable+"=1", "RANGEFS_TEST_BINARY="+harness.GetBinary(t))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
	return true
}

func forEachContentsArchive(t *testing.T, check func(*testing.T, contentsFixture)) {
	paths, err := filepath.Glob("testdata/*.contents.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, archivePath := range paths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			if runInNamespaces(t) {
				return
			}
			fixture := contentsFixture{directory: t.TempDir()}
			// tar restores holes, and the modification times that the layouts record.
			runProgram(t, "tar", "--extract", "--file", archivePath, "--directory", fixture.directory)
			listing, err := os.ReadFile(fixture.getPath(listingName))
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(listing, &fixture.files))
			require.NotEmpty(t, fixture.files)
			check(t, fixture)
		})
	}
}

var adoptionTokenPattern = regexp.MustCompile(`--adopt-data-dir (\S+)`)

// upgradeContents takes the steps that the documentation requires for the fixture's storage.
func (f contentsFixture) upgradeContents(cluster *harness.Cluster, flags ...string) {
	arguments := append([]string{"fs", "upgrade-contents", fileSystemName, "--data-dir", f.getPath(storageName), "--assume-sparse-files"}, flags...)
	// Release d5f92b9 recorded no owner, so the directory of a loaded file system has to be adopted.
	if match := adoptionTokenPattern.FindStringSubmatch(cluster.Run(arguments...).Stderr); match != nil && len(flags) > 0 {
		arguments = append(arguments, "--adopt-data-dir", match[1])
	}
	cluster.RequireSuccess(arguments...)
}

// requireFiles reads every listed file below mountPoint.
func (f contentsFixture) requireFiles(t *testing.T, mountPoint string) {
	for _, file := range f.files {
		path := filepath.Join(mountPoint, file.Path)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, file.Size, info.Size(), file.Path)
		data, err := os.ReadFile(path)
		if file.IsImported && file.HasLayout {
			require.ErrorIs(t, err, syscall.EIO, file.Path)
			continue
		}
		require.NoError(t, err)
		if file.IsImported {
			// Release d5f92b9 did not mark such a file, so it equals a sparse one.
			file.SHA256 = hashBytes(make([]byte, file.Size))
		}
		require.Equal(t, file.SHA256, hashBytes(data), file.Path)
	}
}

// requireWritable changes a range of each stored file, and expects its other bytes to stay.
func (f contentsFixture) requireWritable(t *testing.T, mountPoint string) {
	for _, file := range f.files {
		if file.IsImported {
			continue
		}
		path := filepath.Join(mountPoint, file.Path)
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		opened, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		offset := len(expected) / 2
		copiedCount := copy(expected[offset:], "changed")
		expected = append(expected, "changed"[copiedCount:]...)
		_, err = opened.WriteAt([]byte("changed"), int64(offset))
		require.NoError(t, err)
		require.NoError(t, opened.Close())
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, hashBytes(expected), hashBytes(actual), file.Path)
	}
}

// requireOnlyImportsAreReported runs fsck, which must name the files without contents and no other.
func (f contentsFixture) requireOnlyImportsAreReported(t *testing.T, cluster *harness.Cluster) {
	var report fsck.Report
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("fsck", fileSystemName, "--data-dir", f.getPath(storageName), "--json").Stdout), &report))
	var expected, actual []string
	for _, file := range f.files {
		if file.IsImported && file.HasLayout {
			expected = append(expected, fmt.Sprintf("%q: it was imported, and its contents have not been copied", filepath.Join("/", file.Path)))
		}
	}
	for _, problem := range report.Problems {
		actual = append(actual, problem.Message)
	}
	require.ElementsMatch(t, expected, actual)
	require.Empty(t, report.Errors)
	require.Empty(t, report.UncheckedContents)
}

// hasObjects is false for the versions whose contents need an upgrade.
func (f contentsFixture) hasObjects(t *testing.T) bool {
	paths, err := filepath.Glob(filepath.Join(f.getPath(storageName), "*", "objects"))
	require.NoError(t, err)
	return len(paths) > 0
}

func (f contentsFixture) requireContents(t *testing.T, cluster *harness.Cluster, upgradeFlags ...string) {
	if !f.hasObjects(t) {
		f.upgradeContents(cluster, upgradeFlags...)
	}
	f.requireOnlyImportsAreReported(t, cluster)
	mount := cluster.StartMount(fileSystemName, "--data-dir", f.getPath(storageName))
	f.requireFiles(t, mount.Directory)
	if len(upgradeFlags) > 0 { // The other test writes to files that still have their content file.
		cluster.RequireSuccess("gc", fileSystemName, "--migrate", "--retention", "0")
		f.requireFiles(t, mount.Directory)
		require.Contains(t, cluster.Run("gc", fileSystemName, "--migrate").Stderr, " 0 files")
	}
	f.requireWritable(t, mount.Directory)
	f.requireOnlyImportsAreReported(t, cluster)
}

func TestStoredContentsOpenInTheirCluster(t *testing.T) {
	forEachContentsArchive(t, func(t *testing.T, fixture contentsFixture) {
		fixture.requireContents(t, harness.StartCluster(t, localcluster.Config{Directory: fixture.getPath(clusterName)}))
	})
}

func TestStoredContentsOpenAfterALoad(t *testing.T) {
	forEachContentsArchive(t, func(t *testing.T, fixture contentsFixture) {
		cluster := harness.StartCluster(t, localcluster.Config{})
		cluster.RequireSuccess("load", fileSystemName, fixture.getPath(dumpName))
		if fixture.hasObjects(t) {
			// The file system of the other cluster may still exist, so the first writer needs a token.
			arguments := []string{"gc", fileSystemName, "--data-dir", fixture.getPath(storageName)}
			refusal := cluster.RequireFailure(1, "may still exist", arguments...).Stderr
			cluster.RequireSuccess(append(arguments, "--adopt-data-dir", adoptionTokenPattern.FindStringSubmatch(refusal)[1])...)
			fixture.requireContents(t, cluster)
			return
		}
		require.Contains(t, cluster.Run("fs", "upgrade-contents", fileSystemName, "--data-dir", fixture.getPath(storageName)).Stderr, "--accept-unverified-contents")
		fixture.requireContents(t, cluster, "--accept-unverified-contents")
	})
}
