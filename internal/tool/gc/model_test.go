package gc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
)

const (
	modelRetention = 20 * time.Second
	modelStepCount = 150
	maxModelDumps  = 3
)

// modelFiles has the bytes of files, by inode.
type modelFiles map[uint64]string

// modelState is what a file system must be able to read.
type modelState struct {
	files, trash modelFiles
	snapshots    map[string]modelFiles
}

func (s modelState) clone() modelState {
	return modelState{maps.Clone(s.files), maps.Clone(s.trash), maps.Clone(s.snapshots)}
}

// modelDump is restorable by the manual. It stays loaded, so that each step can read it.
type modelDump struct {
	modelState
	encoded   []byte
	loaded    *client.FileSystem
	startTime time.Time
	// holds have existed since before the cut.
	holds []string
}

// spill is the only copy of bytes that a running writer has yet to commit.
type spill struct {
	upload
	data string
}

// model is the file system fileSystemName, with everything that needs its objects.
type model struct {
	*fixture
	modelState
	random *rand.Rand
	// paths has every file that has had a name.
	paths     map[uint64]string
	nameCount int
	// retained are unlinked and open.
	retained modelFiles
	holds    []string
	dumps    []*modelDump
	spills   []spill
	// needsSweep is set once there may be garbage that no queue names.
	needsSweep bool
	// isStored has the keys of the objects after the last step. Objects never change, so verifiedData saves reading them again.
	isStored     map[string]bool
	verifiedData map[client.Extent][]byte
}

func TestRandomOperationsKeepEverythingRestorable(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runModel(t, seed) })
	}
}

func testRandomOperationsInABucket(t *testing.T) { runModel(t, 8) }

func runModel(t *testing.T, seed uint64) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		m := &model{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), paths: map[uint64]string{}, retained: modelFiles{}, verifiedData: map[client.Extent][]byte{}}
		m.modelState = modelState{modelFiles{}, modelFiles{}, map[string]modelFiles{}}
		_, err := f.Admin.SetFileSystem(t.Context(), fileSystemName, &pb.FileSystemSettings{
			ContentsRetentionSeconds: new(uint64(modelRetention / time.Second)), TrashRetentionSeconds: new(uint64(1 << 20)),
		}, false)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		sequences, steps := slices.Clone(routines), m.listSteps()
		for _, name := range slices.Sorted(maps.Keys(steps)) {
			sequences = append(sequences, slices.Repeat([][]string{{name}}, steps[name].weight)...)
		}
		for index := 0; index < modelStepCount; {
			names, _ := pickElement(m, sequences)
			for _, name := range names {
				index++
				t.Logf("step %d: %s", index, name)
				steps[name].run()
				m.requireRestorable()
			}
		}
		m.requireNoGarbage()
	})
}

// routines are an operator's sequences that single draws would rarely produce.
var routines = [][]string{
	{"release a hold", "create a snapshot", "overwrite", "gc", "wait", "dump", "delete a snapshot", "delete a snapshot", "wait", "gc"},
	{"dump with a hold", "grow", "dump", "overwrite all", "gc --retention 0"},
	{"dump", "grow", "delete and load, and adopt", "gc --sweep --retention 0", "find lost objects"},
}

type modelStep struct {
	weight int
	run    func()
}

func (m *model) listSteps() map[string]modelStep {
	return map[string]modelStep{
		"create": {5, m.addFiles}, "overwrite": {12, func() { m.overwriteFiles(4) }}, "overwrite all": {0, func() { m.overwriteFiles(2 * len(m.files)) }},
		"find lost objects": {0, m.requireNoLostObjects}, "unlink": {3, func() { m.unlinkFile(false) }},
		"unlink an open file": {1, func() { m.unlinkFile(true) }}, "purge the trash": {1, m.purgeTrash},
		"spill": {2, m.startSpill}, "commit a spill": {1, m.commitSpill}, "crash a writer": {1, m.abandonUpload},
		"grow": {2, m.addPartition}, "create a snapshot": {4, m.addSnapshot}, "delete a snapshot": {4, m.removeSnapshot},
		"dump": {7, func() { m.addDump(false) }}, "dump with a hold": {2, func() { m.addDump(true) }}, "release a hold": {2, m.releaseHold},
		"wait":                       {9, func() { time.Sleep(modelRetention * 2 / 3) }},
		"gc":                         {14, func() { m.runCollector(Options{}) }},
		"gc --retention 0":           {2, func() { m.runCollector(withExpiry(immediately)) }},
		"gc --sweep":                 {2, func() { m.runCollector(Options{Sweeps: true, DeletesLostContents: m.random.IntN(2) == 0}) }},
		"gc --sweep --retention 0":   {2, func() { m.runCollector(sweepOfLostContents) }},
		"gc --migrate":               {1, m.migrateFiles},
		"gc --deleted-file-system":   {1, m.requireStoreIsKept},
		"open for a loaded dump":     {1, m.requireAdoptionIsRefused},
		"delete and load, and adopt": {1, m.restoreDump},
	}
}

func pickElement[Element any](m *model, elements []Element) (element Element, found bool) {
	if len(elements) == 0 {
		return element, false
	}
	return elements[m.random.IntN(len(elements))], true
}

// pickFile orders the files by path, since their numbers depend on the placement.
func (m *model) pickFile() (uint64, bool) {
	return pickElement(m, slices.SortedFunc(maps.Keys(m.files), func(a, b uint64) int { return cmp.Compare(m.paths[a], m.paths[b]) }))
}

func (m *model) drawName() string {
	m.nameCount++
	return fmt.Sprint("name", m.nameCount)
}

func (m *model) drawData() string {
	return fmt.Sprintf("%016x", m.random.Uint64())[:8+4*m.random.IntN(3)]
}

func (m *model) addFiles() {
	for range 3 {
		directory, data := m.drawName(), m.drawData()
		_, err := m.fileSystem.Mkdir(m.t.Context(), directory, 0o755)
		require.NoError(m.t, err)
		number := m.createFile(m.t, directory+"/file", data)
		m.files[number], m.paths[number] = data, directory+"/file"
	}
}

func (m *model) recordWrite(number uint64, data string) {
	m.files[number] = data + m.files[number][min(len(data), len(m.files[number])):]
}

func (m *model) overwriteFiles(count int) {
	for range count {
		if number, found := m.pickFile(); found {
			data := m.drawData()
			m.overwrite(m.t, data, number)
			m.recordWrite(number, data)
		}
	}
}

func (m *model) unlinkFile(isOpen bool) {
	number, found := m.pickFile()
	if !found || slices.ContainsFunc(m.spills, func(s spill) bool { return s.number == number }) {
		return
	}
	directory, err := m.fileSystem.Stat(m.t.Context(), path.Dir(m.paths[number]))
	require.NoError(m.t, err)
	if isOpen {
		m.retained[number], err = m.files[number], m.fileSystem.UnlinkAndRetain(m.t.Context(), directory.Inode, "file", number)
	} else {
		m.trash[number], err = m.files[number], m.fileSystem.Unlink(m.t.Context(), m.paths[number])
	}
	require.NoError(m.t, err)
	delete(m.files, number)
}

func (m *model) purgeTrash() {
	require.NoError(m.t, m.fileSystem.PurgeTrash(m.t.Context()))
	clear(m.trash)
}

func (m *model) startSpill() {
	if number, found := m.pickFile(); found {
		u, err := m.startUpload(m.t.Context(), number)
		require.NoError(m.t, err)
		data := m.drawData()
		id, err := object.WriteSpilled(m.t.Context(), m.store, number, []byte(data))
		require.NoError(m.t, err)
		u.change.Extents = []client.Extent{{Length: uint64(len(data)), ObjectID: id, ObjectLength: uint64(len(data))}}
		m.spills = append(m.spills, spill{u, data})
	}
}

func (m *model) commitSpill() {
	if len(m.spills) == 0 {
		return
	}
	s := m.spills[0]
	err := m.commit(m.t.Context(), s.upload)
	if errors.Is(err, syscall.EKEYEXPIRED) {
		err = errors.Join(m.write(m.t.Context(), s.number, s.data), m.store.DeleteObject(m.t.Context(), object.FormatKey(s.number, s.change.Extents[0].ObjectID)))
	}
	require.NoError(m.t, err)
	m.recordWrite(s.number, s.data)
	m.spills = m.spills[1:]
}

func (m *model) abandonUpload() {
	if number, found := m.pickFile(); found {
		require.NoError(m.t, m.putData(m.t.Context(), &upload{number: number}, "abandoned"))
		m.needsSweep = true
	}
}

func (m *model) addPartition() {
	if count := len(m.listPartitions()); count < 8 {
		m.addPartitions(count + 1)
		time.Sleep(2 * time.Second)
		m.addFiles()
		m.addFiles()
	}
}

func (m *model) addSnapshot() {
	if name := m.drawName(); len(m.snapshots) < 2 {
		m.takeSnapshot(name)
		m.snapshots[name] = maps.Clone(m.files)
	}
}

func (m *model) removeSnapshot() {
	if name, found := pickElement(m, slices.Sorted(maps.Keys(m.snapshots))); found {
		m.deleteSnapshot(m.t, name)
		delete(m.snapshots, name)
	}
}

func (m *model) loadDump(name string, input io.Reader) *client.FileSystem {
	_, err := dump.Load(m.t.Context(), m.ConnectAdministrator(), name, input, dump.Options{})
	require.NoError(m.t, err)
	loaded, err := m.client.OpenFileSystem(m.t.Context(), name)
	require.NoError(m.t, err)
	return loaded
}

func (m *model) addDump(addsHold bool) {
	d, options := &modelDump{modelState: m.clone(), startTime: time.Now()}, dump.Options{}
	if addsHold && len(m.holds) == 0 {
		m.holds = append(m.holds, m.drawName())
		options = m.withHold(m.holds[0])
	}
	maps.Copy(d.trash, m.retained)
	if name, found := pickElement(m, slices.Sorted(maps.Keys(m.snapshots))); found && m.random.IntN(3) == 0 {
		options.SnapshotID = m.openSnapshot(m.t, name).fileSystem.SnapshotID()
		d.modelState = modelState{m.snapshots[name], modelFiles{}, map[string]modelFiles{}}
	}
	d.holds, d.encoded = slices.Clone(m.holds), m.writeDump(options)
	d.loaded = m.loadDump(m.drawName(), bytes.NewReader(d.encoded))
	m.dumps = append(m.dumps, d)
	m.dropDumps(func(other *modelDump) bool { return len(m.dumps) > maxModelDumps && other == m.dumps[0] })
}

func (m *model) dropDumps(isDropped func(*modelDump) bool) {
	var kept []*modelDump
	for _, d := range m.dumps {
		if isDropped(d) {
			require.NoError(m.t, m.client.DeleteFileSystem(m.t.Context(), d.loaded.Name()))
		} else {
			kept = append(kept, d)
		}
	}
	m.dumps = kept
}

func (m *model) releaseHold() {
	for _, name := range m.holds {
		require.NoError(m.t, m.getHolds().Release(m.t.Context(), name))
	}
	m.holds = nil
}

// runCollector ends the promise for each dump that has no hold, and is older than the retention of the pass.
func (m *model) runCollector(options Options) {
	_, err := Collect(m.t.Context(), m.store, options)
	if options.Sweeps && len(m.holds) > 0 {
		require.ErrorContains(m.t, err, "stops all deletions")
	} else if options.DeletesLostContents || !errors.Is(err, ErrLostContents) {
		require.NoError(m.t, err)
	}
	m.dropDumps(func(d *modelDump) bool {
		isHeld := slices.ContainsFunc(d.holds, func(name string) bool { return slices.Contains(m.holds, name) })
		return !isHeld && (options.Retention != nil || time.Since(d.startTime) >= modelRetention)
	})
}

func (m *model) migrateFiles() {
	_, err := Migrate(m.t.Context(), m.ConnectAdministrator(), m.store)
	require.NoError(m.t, err)
}

func (m *model) requireStoreIsKept() {
	_, err := storage.DeleteStore(m.t.Context(), m.client, m.directory, fileSystemName)
	require.ErrorContains(m.t, err, "is kept")
}

func (m *model) requireAdoptionIsRefused() {
	if d, found := pickElement(m, m.dumps); found {
		_, err := storage.Open(m.t.Context(), m.client, d.loaded, storage.Config{DataDirectory: m.directory})
		require.ErrorIs(m.t, err, storage.ErrRefused)
	}
}

// callbackReader is empty, and runs at the first read.
type callbackReader func()

func (call callbackReader) Read([]byte) (int, error) {
	call()
	return 0, io.EOF
}

// restoreDump replaces the file system. Only the running load shows that its store is still needed.
func (m *model) restoreDump() {
	d, found := pickElement(m, m.dumps)
	if !found {
		return
	}
	dumps, last := m.dumps, len(d.encoded)-1
	m.dropDumps(func(*modelDump) bool { return true })
	require.NoError(m.t, m.client.DeleteFileSystem(m.t.Context(), fileSystemName))
	var deletionError error
	loaded := m.loadDump(fileSystemName, io.MultiReader(bytes.NewReader(d.encoded[:last]), callbackReader(func() {
		_, deletionError = storage.DeleteStore(m.t.Context(), m.client, m.directory, fileSystemName)
	}), bytes.NewReader(d.encoded[last:])))
	require.ErrorIs(m.t, deletionError, syscall.EBUSY)
	m.requireStoreIsKept()
	m.volume, m.modelState = m.openVolume(m.client, loaded, m.directory), d.clone()
	m.dumps, m.holds, m.spills, m.retained, m.needsSweep = dumps, nil, nil, modelFiles{}, true
	for _, other := range dumps {
		other.loaded = m.loadDump(m.drawName(), bytes.NewReader(other.encoded))
	}
	for entry, err := range loaded.List(m.t.Context(), "/", client.ListOptions{}) { // Later files may have had the same numbers.
		require.NoError(m.t, err)
		if info, err := loaded.Stat(m.t.Context(), entry.Name()+"/file"); err == nil {
			m.paths[info.Inode] = entry.Name() + "/file"
		}
	}
}

func (m *model) requireFiles(v volume, expected modelFiles) {
	for number, data := range expected {
		page, err := v.fileSystem.ReadExtents(m.t.Context(), number, 0, 0)
		require.NoError(m.t, err)
		actual := make([]byte, page.Info.Attributes.Size)
		for _, extent := range page.Extents {
			if m.verifiedData[extent] == nil || !m.isStored[object.FormatKey(number, extent.ObjectID)] {
				m.verifiedData[extent] = make([]byte, extent.Length)
				err := object.Read(m.t.Context(), m.store, number, extent, m.verifiedData[extent])
				require.NoError(m.t, err, "inode %d of %s@%s", number, v.fileSystem.Name(), v.fileSystem.SnapshotName())
			}
			copy(actual[extent.Offset:], m.verifiedData[extent])
		}
		require.Equal(m.t, data, string(actual))
	}
}

func (m *model) requireState(v volume, expected modelState) {
	m.requireFiles(v, expected.files)
	m.requireFiles(v, expected.trash)
	for name, files := range expected.snapshots {
		m.requireFiles(v.openSnapshot(m.t, name), files)
	}
}

func (m *model) requireRestorable() {
	m.isStored = map[string]bool{}
	for info, err := range m.store.ListObjects(m.t.Context(), object.Prefix) {
		require.NoError(m.t, err)
		m.isStored[info.Key] = true
	}
	m.requireState(m.volume, m.modelState)
	m.requireFiles(m.volume, m.retained)
	for _, d := range m.dumps {
		m.requireState(volume{d.loaded, m.store}, d.modelState)
	}
	for _, s := range m.spills {
		actual := make([]byte, len(s.data))
		require.NoError(m.t, object.Read(m.t.Context(), m.store, s.number, s.change.Extents[0], actual))
		require.Equal(m.t, s.data, string(actual))
	}
}

// requireNoLostObjects follows a load and a sweep of its lost contents without a retention.
func (m *model) requireNoLostObjects() {
	for key := range m.isStored {
		number, _, _ := object.ParseKey(key)
		isKnown := m.files[number]+m.trash[number] != ""
		for _, files := range m.snapshots {
			isKnown = isKnown || files[number] != ""
		}
		require.True(m.t, isKnown, "the object %s remains", key)
	}
}

// requireNoGarbage ends every reference but those of the linked files, and at last those too.
func (m *model) requireNoGarbage() {
	m.releaseHold()
	for len(m.snapshots)+len(m.spills) > 0 {
		m.removeSnapshot()
		m.commitSpill()
	}
	for number := range m.retained {
		require.NoError(m.t, m.fileSystem.ReleaseInode(m.t.Context(), number))
	}
	m.purgeTrash()
	m.storageClockOffset.Add(int64(spillLifetime))
	m.collect(m.t, Options{ExpiresRemovedFiles: true, Sweeps: m.needsSweep, DeletesLostContents: m.needsSweep})
	time.Sleep(modelRetention)
	require.Zero(m.t, m.collect(m.t, Options{}).WaitingObjectCount)
	isReferenced := map[string]bool{}
	for number := range m.files {
		page, err := m.fileSystem.ReadExtents(m.t.Context(), number, 0, 0)
		require.NoError(m.t, err)
		for _, extent := range page.Extents {
			isReferenced[object.FormatKey(number, extent.ObjectID)] = true
		}
	}
	m.dropDumps(func(*modelDump) bool { return true })
	clear(m.retained)
	m.requireRestorable()
	require.Equal(m.t, isReferenced, m.isStored)

	require.NoError(m.t, m.client.DeleteFileSystem(m.t.Context(), fileSystemName))
	_, err := storage.DeleteStore(m.t.Context(), m.client, m.directory, fileSystemName)
	require.NoError(m.t, err)
}
