package contents_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

const (
	fileSystemName = "show"
	filePath       = "/file"
	// sessionLifetime exceeds the time for which a partition keeps the results of a silent client.
	sessionLifetime = 130 * time.Second
)

// fixture is a cluster with one file system and its store. Its time is virtual.
type fixture struct {
	*testcluster.Cluster
	t     *testing.T
	ctx   context.Context
	store *object.Memory
	// observer is a client that no fault affects.
	observer *machine
}

// machine is one client on its own host.
type machine struct {
	*contents.FileSystem
	metadata *client.FileSystem
	client   *client.Client
	host     string
}

func runWithCluster(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: testcluster.Start(t, testcluster.Config{}), t: t, ctx: t.Context(), store: object.NewMemory()}
		creator, _ := f.Dial(client.Config{})
		_, err := creator.CreateFileSystem(f.ctx, fileSystemName, client.FileSystemOptions{OpenPartitions: 1})
		require.NoError(t, err)
		f.observer = f.addMachine(contents.Config{})
		test(t, f)
	})
}

func (f *fixture) addMachine(config contents.Config) *machine {
	dialed, host := f.Dial(client.Config{Timeout: 5 * time.Second})
	metadata, err := dialed.OpenFileSystem(f.ctx, fileSystemName)
	require.NoError(f.t, err)
	config.Store = f.store
	m := &machine{contents.New(metadata, config), metadata, dialed, host}
	f.t.Cleanup(func() {
		_ = m.Close(f.ctx) // The context has ended, so this discards what a test has left.
	})
	return m
}

// open opens filePath for reading and writing, and creates it if needed.
func (f *fixture) open(m *machine) *contents.File {
	f.t.Helper()
	file, err := m.OpenFile(f.ctx, filePath, os.O_RDWR|os.O_CREATE, 0o644)
	require.NoError(f.t, err)
	return file
}

func (f *fixture) write(file *contents.File, text string, offset int64) {
	f.t.Helper()
	require.NoError(f.t, file.WriteAt(f.ctx, []byte(text), offset))
}

func (f *fixture) commit(file *contents.File, text string, offset int64) {
	f.t.Helper()
	f.write(file, text, offset)
	require.NoError(f.t, file.Sync(f.ctx))
}

func (f *fixture) truncate(file *contents.File, size uint64) {
	f.t.Helper()
	require.NoError(f.t, getError(file.SetAttr(f.ctx, client.AttributeChange{Fields: client.FieldSize, Size: size})))
}

// read returns up to length bytes.
func (f *fixture) read(file *contents.File, offset int64, length int) string {
	f.t.Helper()
	buffer := bytes.Repeat([]byte{'?'}, length)
	count, err := file.ReadAt(f.ctx, buffer, offset)
	if count < length {
		require.Equal(f.t, io.EOF, err)
	}
	return string(buffer[:count])
}

// readCommitted returns the committed bytes of filePath.
func (f *fixture) readCommitted() string {
	f.t.Helper()
	data, err := f.observer.ReadFile(f.ctx, filePath)
	require.NoError(f.t, err)
	return string(data)
}

func (f *fixture) listExtents(number uint64) (extents []client.Extent) {
	for start := uint64(0); ; start = extents[len(extents)-1].End() {
		page, err := f.observer.metadata.ReadExtents(f.ctx, number, start, 0)
		require.NoError(f.t, err)
		if extents = append(extents, page.Extents...); !page.HasMore {
			return extents
		}
	}
}

func (f *fixture) dropRequests(m *machine) {
	for _, server := range f.Servers() {
		f.Network.CutOneWay(m.host, server.Name)
	}
}

func (f *fixture) dropReplies(m *machine) {
	for _, server := range f.Servers() {
		f.Network.CutOneWay(server.Name, m.host)
	}
}

// reconnect ends the cuts of m, and discards what they have held back.
func (f *fixture) reconnect(m *machine) {
	for _, server := range f.Servers() {
		f.Network.ResetConnections(m.host, server.Name)
		f.Network.Heal(m.host, server.Name)
	}
}

// delayRequests makes what m sends within duration arrive at the end of that time.
func (f *fixture) delayRequests(m *machine, duration time.Duration) {
	for _, server := range f.Servers() {
		f.Network.Stall(m.host, server.Name, duration)
	}
}

func (f *fixture) withTimeout(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.ctx, timeout)
	f.t.Cleanup(cancel)
	return ctx
}

// sweep deletes every object that nothing references, as a collector with a retention of zero does.
func (f *fixture) sweep() error {
	var objects []client.ObjectReference
	for info, err := range f.store.ListObjects(f.ctx, object.Prefix) {
		if err != nil {
			return err
		}
		number, id, _ := object.ParseKey(info.Key)
		objects = append(objects, client.ObjectReference{Inode: number, ObjectID: id})
	}
	if len(objects) == 0 {
		return nil
	}
	metadata, partition := f.observer.metadata, objects[0].Inode
	if err := metadata.ControlContents(f.ctx, partition, client.ContentsControl{ReplaceUploadEpoch: true}); err != nil {
		return err
	}
	report, err := metadata.CheckReferences(f.ctx, partition, objects)
	for _, unreferenced := range report.Objects {
		_ = f.store.DeleteObject(f.ctx, object.FormatKey(unreferenced.Inode, unreferenced.ObjectID)) // The next sweep repeats it.
	}
	return err
}

// blockStep makes the next call of the store that reaches step wait until the result is called.
func (f *fixture) blockStep(step object.Step) (resume func()) {
	var isUsed atomic.Bool
	resumed := make(chan struct{})
	f.store.SetFault(func(current object.Step, _ string) error {
		if current == step && !isUsed.Swap(true) {
			<-resumed
		}
		return nil
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	f.t.Cleanup(resume)
	return resume
}

// startSync returns the result of a Sync, once that has done what it can within a second.
func (f *fixture) startSync(file *contents.File) <-chan error {
	result := make(chan error, 1)
	go func() { result <- file.Sync(f.ctx) }()
	time.Sleep(time.Second)
	return result
}

func (m *machine) countRequests(action func()) uint64 {
	before := m.client.Statistics().RequestCount
	action()
	return m.client.Statistics().RequestCount - before
}

func generateText(seed byte, length int) string {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

func getError[Value any](_ Value, err error) error { return err }
