package contents_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// startSeparatePartitions returns a directory whose partition keeps its majority without rootServers.
func startSeparatePartitions(t *testing.T) (f *fixture, directory string, rootServers []*testcluster.Node) {
	f = &fixture{Cluster: testcluster.Start(t, testcluster.Config{ServerCount: 8}), t: t, ctx: t.Context(), store: object.NewMemory()}
	creator, _ := f.Dial(client.Config{})
	root, err := creator.CreateFileSystem(f.ctx, fileSystemName, client.FileSystemOptions{OpenPartitions: 8})
	require.NoError(t, err)
	directory, rootServers, err = f.CreateDirectoryApartFromRoot(f.ctx, root)
	require.NoError(t, err)
	return f, directory, rootServers
}

func TestLostPartitionLeavesBufferSpaceForOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const bound, length, frameCount = 16 << 20, 256 << 10, 20
		f, directory, rootServers := startSeparatePartitions(t)
		m, text := f.addMachine(contents.Config{MaxBufferedBytes: bound}), generateText(1, length)
		var lostFiles []*contents.File
		for index := range 4 {
			file, err := m.OpenFile(f.ctx, fmt.Sprint("/cache", index), os.O_RDWR|os.O_CREATE, 0o644)
			require.NoError(t, err)
			lostFiles = append(lostFiles, file)
		}
		healthy, err := m.OpenFile(f.ctx, directory+"/frame", os.O_RDWR|os.O_CREATE, 0o644)
		require.NoError(t, err)
		for _, server := range rootServers {
			server.Kill()
		}
		time.Sleep(5 * time.Second)
		for _, file := range lostFiles {
			for offset := int64(0); offset < 2*bound && file.WriteAt(f.withTimeout(time.Second), []byte(text), offset) == nil; offset += length {
			}
		}
		require.InDelta(t, bound-length, m.Statistics().BufferedBytes, length, "the files of one partition have the bound together")
		result := make(chan error, 1)
		go func() { result <- lostFiles[0].WriteAt(f.ctx, []byte(text), bound) }() // Its wait must not delay the later writes.
		synctest.Wait()
		for index := range int64(frameCount) {
			require.NoError(t, healthy.WriteAt(f.withTimeout(time.Second), []byte(text), index*length))
		}
		require.NoError(t, healthy.Sync(f.withTimeout(time.Second)))
		require.True(t, strings.Repeat(text, frameCount) == f.read(healthy, 0, frameCount*length))
		require.Empty(t, result)
		for _, server := range rootServers {
			server.Start()
		}
		require.NoError(t, errors.Join(<-result, m.Close(f.ctx)))
		require.Zero(t, m.Statistics().BufferedBytes)
	})
}

// appendBesideLostPartition makes several appends of partCount parts, and returns the timeout of a part.
// They share the reserve, so each part is spilled to its own object.
func appendBesideLostPartition(t *testing.T, partCount int) error {
	const bound, partLength, logCount = 16 << 20, 64 << 10, 12
	f, directory, rootServers := startSeparatePartitions(t)
	m, part := f.addMachine(contents.Config{MaxBufferedBytes: bound}), []byte(generateText(1, partLength))
	lost := f.open(m)
	var logs []*contents.File
	for index := range logCount {
		log, err := m.OpenFile(f.ctx, fmt.Sprint(directory, "/log", index), os.O_RDWR|os.O_CREATE, 0o644)
		require.NoError(t, err)
		logs = append(logs, log)
	}
	for _, server := range rootServers {
		server.Kill()
	}
	time.Sleep(5 * time.Second)
	for offset := int64(0); offset < 2*bound && lost.WriteAt(f.withTimeout(time.Second), part, offset) == nil; offset += partLength {
	}
	var expected []byte
	for index := range partCount {
		part[0], part[1] = byte(index), byte(index>>8)
		expected = append(expected, part...)
		for _, log := range logs {
			if err := log.AppendPart(f.withTimeout(time.Minute), part); err != nil {
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.Zero(t, m.Statistics().CommitCount)
				return err
			}
		}
	}
	for _, log := range logs {
		require.NoError(t, errors.Join(log.Append(f.ctx, nil), log.Sync(f.withTimeout(time.Minute))))
		require.True(t, string(expected) == f.read(log, 0, partCount*partLength+1))
	}
	require.EqualValues(t, logCount, m.Statistics().CommitCount, "each append takes one commit")
	return nil
}

func TestLargeAppendsCompleteBesideALostPartition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { require.NoError(t, appendBesideLostPartition(t, 600)) })
}

func TestAppendWithMoreSpillsThanExtentsIsWhole(t *testing.T) {
	const partLength, partCount = 10_000, 2500
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m, text := f.addMachine(contents.Config{}), generateText(1, partLength*partCount)
		log := f.open(m)
		for part := range slices.Chunk([]byte(text), partLength) {
			require.NoError(t, log.AppendPart(f.ctx, part))
			log.Spill()
		}
		require.NoError(t, errors.Join(log.Append(f.ctx, nil), log.Sync(f.ctx)))
		require.EqualValues(t, 1, m.Statistics().CommitCount)
		require.True(t, text == f.readCommitted())
	})
}

// In a mount, each of these waits holds one of the kernel's background requests, and no signal ends it.
func TestKnownBugWriteBackWaitsForLostPartition(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const bound, length = 16 << 20, 1 << 20
		m := f.addMachine(contents.Config{MaxBufferedBytes: bound})
		file, page := f.open(m), []byte(generateText(1, length))
		f.truncate(file, 2*bound)
		f.dropRequests(m)
		var violation error
		for offset := int64(0); offset < 2*bound && violation == nil; offset += length {
			violation = file.WriteChanges(f.withTimeout(time.Minute), page, nil, offset)
		}
		knownbug.RequireFailure(t, "write-back-of-lost-partition-blocks-mappings", violation)
	})
}
