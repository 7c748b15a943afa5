package virtual

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

var disablesPathCache = flag.Bool("without-path-cache", false, "resolve every path at the servers in TestPathCosts")

const topDirectory = "/studio/show"

// pathTree is a file system with one file in each of its leaf directories, which have depth 5.
type pathTree struct {
	t       *testing.T
	cluster *testcluster.Cluster
	meter   *meter
	files   []string
}

func (p *pathTree) open() *client.FileSystem {
	connection, _ := p.cluster.Dial(client.Config{DisablePathCache: *disablesPathCache})
	fileSystem, err := connection.OpenFileSystem(p.t.Context(), "show")
	require.NoError(p.t, err)
	return fileSystem
}

// measure logs and returns the round trips of run.
func (p *pathTree) measure(name string, run func()) (roundTrips float64) {
	p.meter.takeCounts()
	start := time.Now()
	run()
	roundTrips = float64(time.Since(start)) / float64(*roundTrip)
	byKind := map[string]int{}
	for key, count := range p.meter.takeCounts() {
		byKind[key.kind] += count
	}
	p.t.Logf("%s: %.1f round trips, %v", name, roundTrips, byKind)
	return roundTrips
}

// visit calls action for each entry below directory, by its absolute path.
func (p *pathTree) visit(fileSystem *client.FileSystem, directory string, action func(path string)) {
	entries, err := fileSystem.ReadDir(p.t.Context(), directory)
	require.NoError(p.t, err)
	for _, entry := range entries {
		path := directory + "/" + entry.Name()
		if action(path); entry.IsDir() {
			p.visit(fileSystem, path, action)
		}
	}
}

// startReaders stats random files from each client until stop, which returns the round trips of the longest call.
func (p *pathTree) startReaders(readers []*client.FileSystem) (stop func() float64) {
	ctx, cancel := context.WithCancel(p.t.Context())
	var group sync.WaitGroup
	var mutex sync.Mutex
	var longest time.Duration
	for _, reader := range readers {
		group.Go(func() {
			for ctx.Err() == nil {
				start := time.Now()
				_, err := reader.Stat(p.t.Context(), p.files[rand.N(len(p.files))])
				assert.NoError(p.t, err)
				mutex.Lock()
				longest = max(longest, time.Since(start))
				mutex.Unlock()
			}
		})
	}
	return func() float64 {
		cancel()
		group.Wait()
		return float64(longest) / float64(*roundTrip)
	}
}

// TestPathCosts measures the calls for which the path cache is cold, or must be revoked.
func TestPathCosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, p := t.Context(), &pathTree{t: t, meter: newMeter()}
		p.cluster = startCluster(t, p.meter, testcluster.Config{ServerCount: *serverCount})
		creator, _ := p.cluster.Dial(client.Config{})
		builder, err := creator.CreateFileSystem(ctx, "show", client.FileSystemOptions{OpenPartitions: *serverCount, PartitionThreshold: 12})
		require.NoError(t, err)
		for index := range 64 {
			directory := fmt.Sprintf("%s/sequence%d/shot%d/layer%d", topDirectory, index/16, index/4, index)
			_, err := builder.MkdirAll(ctx, directory, 0o755)
			require.NoError(t, err)
			p.files = append(p.files, directory+"/frame")
			_, err = builder.Create(ctx, p.files[index], 0o644)
			require.NoError(t, err)
		}
		time.Sleep(3 * time.Minute) // Every record is released.

		stat := func(fileSystem *client.FileSystem, path string) {
			_, err := fileSystem.Stat(ctx, path)
			assert.NoError(t, err)
		}
		cold := p.open()
		for _, name := range []string{"first stat", "second stat", "third stat"} {
			p.measure(name, func() { stat(cold, p.files[63]) })
		}
		p.measure("find", func() { p.visit(cold, topDirectory, func(string) {}) })
		p.measure("find with stat", func() { p.visit(cold, topDirectory, func(path string) { stat(cold, path) }) })
		p.measure("chmod -R", func() {
			p.visit(cold, topDirectory, func(path string) { require.NoError(t, cold.Chmod(ctx, path, 0o775)) })
		})

		readers := make([]*client.FileSystem, *clientCount)
		for index := range readers {
			readers[index] = p.open()
		}
		stop := p.startReaders(readers)
		p.measure("clients start together", func() { time.Sleep(200 * *roundTrip) })
		t.Logf("longest stat of a starting client: %.1f round trips", stop())
		stop = p.startReaders(readers)
		time.Sleep(400 * *roundTrip)
		stop()
		stop = p.startReaders(readers)
		for _, mode := range []fs.FileMode{0o775, 0o755} {
			require.Less(t, p.measure("chmod of the top directory", func() { require.NoError(t, cold.Chmod(ctx, topDirectory, mode)) }), 25.0)
			time.Sleep(20 * *roundTrip)
		}
		longest := stop()
		t.Logf("longest stat beside that chmod: %.1f round trips", longest)
		require.Less(t, longest, 30.0)
	})
}
