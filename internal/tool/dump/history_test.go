package dump

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/history"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/snapshots"
)

// usageDelay exceeds the time in which the reports of these tests' trees reach the root.
const usageDelay = 30 * time.Second

var sampleACL = client.ACL{{Tag: inode.TagOwner, Permissions: 6}, {Tag: inode.TagUser, ID: 7, Permissions: 4}, {Tag: inode.TagOwningGroup}, {Tag: inode.TagMask, Permissions: 4}, {Tag: inode.TagOther}}

// runWithSample has a source whose inodes overflow to other partitions.
func runWithSample(t *testing.T, test func(*testing.T, *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, client.FileSystemOptions{PartitionThreshold: 20, RangeSize: 100, OpenPartitions: 3, TrashRetention: 5 * time.Minute})
		testcluster.CreateSample(t, w.source, 3, 110)
		require.NoError(t, w.source.SetACL(t.Context(), "/shots/001/frame.000001.exr", client.AccessACL, sampleACL))
		test(t, w)
	})
}

func (w *world) takeSnapshot(name string) *client.FileSystem {
	config := client.Config{Managers: w.ManagerAddresses, Network: w.Network.Host("admin"), Clock: clock.Virtual{}, Credentials: &client.Credentials{}}
	_, err := snapshots.Create(w.t.Context(), config, "source", name)
	require.NoError(w.t, err)
	snapshot, err := w.source.OpenSnapshot(w.t.Context(), name)
	require.NoError(w.t, err)
	return snapshot
}

func (w *world) requireLoad(name string, data []byte) *client.FileSystem {
	restored, err := w.load(name, bytes.NewReader(data))
	require.NoError(w.t, err)
	return restored
}

// requireSnapshots checks that restored has exactly these snapshots.
func (w *world) requireSnapshots(restored *client.FileSystem, expected ...*client.FileSystem) {
	listed, err := restored.ListSnapshots(w.t.Context())
	require.NoError(w.t, err)
	require.Len(w.t, listed, len(expected))
	for _, original := range expected {
		actual, err := restored.OpenSnapshot(w.t.Context(), original.SnapshotName())
		require.NoError(w.t, err)
		require.Equal(w.t, testcluster.DescribeTree(w.t, original), testcluster.DescribeTree(w.t, actual))
	}
}

func (w *world) removeDirectory(name string) {
	entries, err := w.source.ReadDir(w.t.Context(), name)
	require.NoError(w.t, err)
	for _, entry := range entries {
		require.NoError(w.t, w.source.Unlink(w.t.Context(), name+"/"+entry.Name()))
	}
	require.NoError(w.t, w.source.Rmdir(w.t.Context(), name))
}

func (w *world) requireACL(fileSystem *client.FileSystem) {
	actual, err := fileSystem.GetACL(w.t.Context(), "/shots/001/frame.000001.exr", client.AccessACL)
	require.NoError(w.t, err)
	require.Equal(w.t, sampleACL, actual)
}

// changeTimePattern matches the one attribute that a restore sets.
var changeTimePattern = regexp.MustCompile(`(times=\d+,\d+),\d+`)

func TestLoadedTrashRestoresAndExpires(t *testing.T) {
	runWithSample(t, func(t *testing.T, w *world) {
		ctx := t.Context()
		require.NoError(t, w.source.PurgeTrash(ctx))
		require.NoError(t, w.source.SetQuota(ctx, "/shots/001", client.Quota{MaxInodes: 111}))
		w.removeDirectory("/shots/000")
		time.Sleep(4 * time.Minute)
		w.removeDirectory("/shots/001")
		open, err := w.source.Lstat(ctx, "/shots/002/frame.000000.exr")
		require.NoError(t, err)
		require.NoError(t, w.source.UnlinkAndRetain(ctx, client.RootInode, "/shots/002/frame.000000.exr", open.Inode))
		restored := w.requireLoad("restored", w.writeDump())
		w.RequireConsistent()

		time.Sleep(90 * time.Second)
		var trees []string
		for _, fileSystem := range []*client.FileSystem{w.source, restored} {
			require.ErrorIs(t, fileSystem.RestoreTrash(ctx, "/shots/000", client.RestoreOptions{}), syscall.ENOENT, "it has kept its age")
			require.NoError(t, fileSystem.RestoreTrash(ctx, "/shots", client.RestoreOptions{}))
			w.requireACL(fileSystem)
			time.Sleep(usageDelay)
			require.NoError(t, history.CheckUsage(ctx, fileSystem))
			_, err := fileSystem.Create(ctx, "/shots/001/new", 0o644)
			require.ErrorIs(t, err, syscall.EDQUOT)
			for _, parent := range []string{"/shots", "/shots/002"} { // They have the time of the restore.
				require.NoError(t, fileSystem.Chtimes(ctx, parent, time.Unix(1, 0), time.Unix(1, 0)))
			}
			trees = append(trees, changeTimePattern.ReplaceAllString(strings.Join(testcluster.DescribeContent(t, fileSystem), "\n"), "$1"))
		}
		require.Contains(t, trees[0], "/shots/001/frame.000109.exr")
		require.Contains(t, trees[0], "/shots/002/frame.000000.exr")
		require.Equal(t, trees[0], trees[1])
		w.RequireConsistent()
	})
}

func TestDumpsCarrySnapshots(t *testing.T) {
	runWithSample(t, func(t *testing.T, w *world) {
		ctx := t.Context()
		first := w.takeSnapshot("first")
		w.removeDirectory("/shots/001")
		pending, err := cut.TakeForSnapshot(ctx, w.ConnectAdministrator(), w.source.ID())
		require.NoError(t, err)
		pending.Close()
		require.NoError(t, errors.Join(w.source.RemoveXattr(ctx, "/shared", "user.large"), w.source.Unlink(ctx, "/long-link"), w.source.PurgeTrash(ctx)))
		second := w.takeSnapshot("second")
		require.NoError(t, w.source.Rename(ctx, "/shots/000", "/shots/002/moved"))
		for index := range 200 { // These add partitions.
			_, err := w.source.Create(ctx, fmt.Sprint("/shots/002/later", index), 0o644)
			require.NoError(t, err)
		}
		require.NoError(t, w.source.SetQuota(ctx, "/shots", client.Quota{MaxInodes: 5000}))

		restored := w.requireLoad("restored", w.writeDump())
		require.Equal(t, testcluster.DescribeContent(t, w.source), testcluster.DescribeContent(t, restored))
		require.NoError(t, restored.Unlink(ctx, "/shots/002/frame.000005.exr"))
		w.requireSnapshots(restored, first, second)
		require.NoError(t, restored.DeleteSnapshot(ctx, "second"))
		time.Sleep(2 * time.Minute) // The servers build the snapshot again.
		w.requireSnapshots(restored, first)

		for _, snapshot := range []*client.FileSystem{first, second} {
			loaded := w.requireLoad(snapshot.SnapshotName(), w.writeDumpWith(Options{SnapshotID: snapshot.SnapshotID()}))
			require.Equal(t, testcluster.DescribeTree(t, snapshot), testcluster.DescribeContent(t, loaded))
			w.requireSnapshots(loaded)
			time.Sleep(usageDelay)
			require.NoError(t, history.CheckUsage(ctx, loaded))
			quotas, err := loaded.ListQuotas(ctx)
			require.NoError(t, err)
			require.Len(t, quotas, 1)
			if snapshot == first {
				w.requireACL(loaded)
			}
		}
		w.RequireConsistent()
	})
}

func (w *world) requireProblem(fileSystemName string, kind fsck.Kind, message string) {
	report, err := fsck.Check(w.t.Context(), w.ConnectAdministrator(), fsck.Options{FileSystem: fileSystemName})
	require.NoError(w.t, err)
	require.True(w.t, slices.ContainsFunc(report.Problems, func(problem fsck.Problem) bool {
		return problem.Kind == kind && strings.Contains(problem.Message, message)
	}), "%v", report.Problems)
}

func TestIncompleteSnapshotIsNotDumped(t *testing.T) {
	runWithSample(t, func(t *testing.T, w *world) {
		ctx, snapshot := t.Context(), w.takeSnapshot("first")
		requireRefusal := func() {
			var output bytes.Buffer
			_, err := Write(ctx, w.ConnectAdministrator(), "source", &output, Options{SnapshotID: snapshot.SnapshotID()})
			require.ErrorIs(t, err, errIncompleteSnapshot)
			_, err = decodeDump(output.Bytes())
			require.ErrorIs(t, err, ErrDamaged)
		}
		// The root's partition would take the snapshot's name with its share. Its range has fewer numbers than there are entries.
		entries, err := w.source.ReadDir(ctx, "/shots/002")
		require.NoError(t, err)
		var lastNumber uint64
		for _, entry := range entries {
			lastNumber = max(lastNumber, entry.Inode)
		}
		require.NoError(t, w.source.ControlSnapshot(ctx, lastNumber, &pb.SnapshotControl{Id: snapshot.SnapshotID(), State: pb.SnapshotState_SNAPSHOT_STATE_DELETED}))
		requireRefusal()
		w.requireProblem("source", fsck.KindSnapshot, "names without inodes")
		require.NoError(t, w.source.DeleteSnapshot(ctx, "first"))
		requireRefusal()
		w.RequireConsistent()
	})
}

func TestFsckFindsPlantedFaults(t *testing.T) {
	const recordExtent, recordTrashInode, recordUndo, undoDentry = 7, 12, 13, 1
	runWithSample(t, func(t *testing.T, w *world) {
		ctx, snapshot := t.Context(), w.takeSnapshot("first")
		fifo, err := w.source.Lstat(ctx, "/fifo")
		require.NoError(t, err)
		require.NoError(t, w.source.Unlink(ctx, "/fifo"))
		encodeNumbers := func(numbers ...uint64) []byte {
			encoded, _ := binary.Append(nil, binary.BigEndian, numbers)
			return encoded
		}
		data := w.writeDump()
		for index, fault := range []struct {
			kind    fsck.Kind
			message string
			record  []byte
		}{
			{fsck.KindAccounting, "both exists and is in the trash", encodeRecord(recordTrashInode, client.RootInode, encodeNumbers(1000, 1000), fifo.Attributes.Append(nil))},
			{fsck.KindAccounting, "in the trash: the extent", encodeRecord(recordExtent, fifo.Inode, encodeNumbers(5), append(encodeNumbers(2), 5, 0, 0))},
			{fsck.KindSnapshot, "inodes without names", encodeRecord(recordUndo, client.RootInode, append(encodeNumbers(snapshot.SnapshotID()), undoDentry), []byte("\x06device"))},
		} {
			w.requireLoad(fmt.Sprint("damaged", index), addRootRecords(t, data, fault.record))
			w.requireProblem(fmt.Sprint("damaged", index), fault.kind, fault.message)
		}

		time.Sleep(usageDelay)
		w.reportToRoot(&pb.UsageReport{Directory: client.RootInode, Bytes: 1, InodeCount: 1})
		w.requireProblem("source", fsck.KindAccounting, "rangefs quota recount source")
		require.NoError(t, w.source.RecountUsage(ctx))
		time.Sleep(usageDelay)
		report, err := fsck.Check(ctx, w.ConnectAdministrator(), fsck.Options{FileSystem: "source"})
		require.NoError(t, err)
		require.Empty(t, report.Problems)
	})
}

// reportToRoot sends report as a server whose partition does not exist, and so never corrects it.
func (w *world) reportToRoot(report *pb.UsageReport) {
	pool := w.NewPool("reporter", rpc.RoleServer)
	route, err := w.Admin.GetRoute(w.t.Context(), w.source.ID(), 0)
	require.NoError(w.t, err)
	usage, response := &pb.UsageRequest{Sender: math.MaxUint32, Sequence: 1, Reports: []*pb.UsageReport{report}}, new(pb.Response)
	request := &pb.Request{FileSystemId: w.source.ID(), Transaction: &pb.TransactionRequest{Usage: usage}}
	_, err = router.NewCaller(pool, clock.Virtual{}).Call(w.t.Context(), route.Entries[0], pb.Method_METHOD_TRANSACTION, request, response)
	require.NoError(w.t, err)
	require.Equal(w.t, pb.Status_STATUS_OK, response.Status, response.Message)
}
