package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
)

// outputDirectory is a directory for frames, with the inode numbers on its path from the root.
type outputDirectory struct {
	path   string
	inodes []uint64
}

// makeOutputDirectories makes directories whose files have paths of depth 7.
func makeOutputDirectories(t *testing.T, fileSystem *client.FileSystem, count int) (directories []outputDirectory) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range count {
		directory := outputDirectory{inodes: []uint64{client.RootInode}}
		for _, name := range []int{random.IntN(8), random.IntN(8), random.IntN(4), random.IntN(4), random.IntN(4), index} {
			directory.path += fmt.Sprint("/", name)
			info, err := fileSystem.MkdirAll(t.Context(), directory.path, 0o755)
			require.NoError(t, err)
			directory.inodes = append(directory.inodes, info.Inode)
		}
		directories = append(directories, directory)
	}
	return directories
}

// writeFrame writes and reads one frame in the directory at path below base.
func writeFrame(ctx context.Context, fileSystem *client.FileSystem, base uint64, path string) error {
	if _, err := fileSystem.CreateAt(ctx, base, path+"/frame.tmp", 0o644); err != nil {
		return err
	}
	_, sizeErr := fileSystem.SetAttrAt(ctx, base, path+"/frame.tmp", client.AttributeChange{Fields: client.FieldSize, Size: 1})
	renameErr := fileSystem.RenameAt(ctx, base, path+"/frame.tmp", base, path+"/frame", client.RenameOptions{})
	_, statErr := fileSystem.StatAt(ctx, base, path+"/frame")
	_, listErr := fileSystem.ReadDirAt(ctx, base, path)
	return errors.Join(sizeErr, renameErr, statErr, listErr)
}

// selectMajority returns a majority of the servers of a partition. It spares the leader, which must stop serving.
func selectMajority(partition *pb.PartitionInfo) []string {
	followers := slices.DeleteFunc(getReplicaNames(partition), func(name string) bool { return name == partition.LeaderName })
	return followers[:len(partition.Replicas)/2+1]
}

func TestMajorityLossAffectsOnlyPathsThroughThePartition(t *testing.T) {
	for _, role := range []string{"tail", "middle", "root"} {
		t.Run(role, func(t *testing.T) {
			s := setup{cluster: testcluster.Config{ServerCount: 12}}
			s.cluster.Manager.DisableBalancing = true
			runWorld(t, s, func(t *testing.T, w *world) { testMajorityLoss(t, w, role) })
		})
	}
}

func testMajorityLoss(t *testing.T, w *world, role string) {
	const directoryCount = 300
	ctx := t.Context()
	directories := makeOutputDirectories(t, w.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 12}), directoryCount)
	fileSystem, partitions := w.openFileSystem("show", shortTimeout), w.listPartitions("show")
	var faultyNodes []string
	if role == "root" {
		faultyNodes = selectMajority(partitions[0])
	} else {
		faultyNodes = selectMajority(partitions[map[string]int{"tail": len(partitions) - 1, "middle": len(partitions) / 2}[role]])
	}
	isDown := func(number uint64) bool { return !hasMajority(findOwner(partitions, number), faultyNodes) }
	var pathSuccessCount, relativeSuccessCount atomic.Int64
	// checkResult requires success if no inode is on a partition without a majority, and otherwise a refusal.
	checkResult := func(err error, inodes ...uint64) {
		if slices.ContainsFunc(inodes, isDown) {
			assert.ErrorIs(t, err, client.ErrUnavailable)
		} else {
			assert.NoError(t, err)
		}
	}
	w.runUnderLoad(load{frames: bench.Settings{Duration: 20 * time.Second}, allowsErrors: true}, func() {
		w.applyToNodes(w.control.Kill, faultyNodes...)
		time.Sleep(2 * time.Second)
		var writers sync.WaitGroup
		for _, directory := range directories {
			writers.Go(func() {
				err := writeFrame(ctx, fileSystem, client.RootInode, directory.path)
				if checkResult(err, directory.inodes...); err == nil {
					pathSuccessCount.Add(1)
				}
				number := directory.inodes[len(directory.inodes)-1]
				_, err = fileSystem.StatAt(ctx, number, "")
				checkResult(err, number)
				if _, err = fileSystem.MkdirAt(ctx, number, "new", 0o755); err == nil {
					relativeSuccessCount.Add(1)
					err = writeFrame(ctx, fileSystem, number, "new")
				}
				checkResult(err, number)
			})
		}
		writers.Wait()
		w.applyToNodes(w.control.Restart, faultyNodes...)
	})
	downCount := len(slices.DeleteFunc(slices.Clone(partitions), func(p *pb.PartitionInfo) bool { return hasMajority(p, faultyNodes) }))
	t.Logf("%d of %d partitions down: of %d frames, %d succeed by full path and %d relative to their directory",
		downCount, len(partitions), directoryCount, pathSuccessCount.Load(), relativeSuccessCount.Load())
	require.Positive(t, relativeSuccessCount.Load())
	require.Less(t, relativeSuccessCount.Load(), int64(directoryCount))
}

// Partitions pass their thresholds during the outage, and a server restarts.
func TestEveryManagerDownForFiveMinutes(t *testing.T) {
	runWorld(t, setup{}, func(t *testing.T, w *world) {
		frames := bench.Settings{Duration: 310 * time.Second, Rate: 10}
		w.runUnderLoad(load{frames: frames, historyOptions: client.FileSystemOptions{PartitionThreshold: 50}}, func() {
			managers, server := w.listManagerNames(), w.listServerNames()[0]
			w.applyToNodes(w.control.Kill, managers...)
			time.Sleep(150 * time.Second)
			w.applyToNodes(w.control.Restart, server)
			time.Sleep(150 * time.Second)
			w.applyToNodes(w.control.Restart, managers...)
		})
	})
}

// The partition has expired a session, the client has no index of it, and the outage outlasts any session.
func TestMutationInFlightHasAResultAfterALongOutage(t *testing.T) {
	skipWithProcesses(t)
	runWorld(t, setup{cluster: testcluster.Config{ServerCount: 3}}, func(t *testing.T, w *world) {
		createFiles(t, w.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1}), client.RootInode, 1)
		time.Sleep(2 * time.Minute)
		fileSystem := w.openFileSystem("show", 10*time.Minute)
		for _, server := range w.virtual.Servers() {
			server.LosePower()
			time.AfterFunc(3*time.Minute, server.Start)
		}
		_, err := fileSystem.Create(t.Context(), "frame", 0o644)
		require.NoError(t, err)
	})
}
