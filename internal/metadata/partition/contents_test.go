package partition

import (
	"flag"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

const (
	fieldSize     = uint32(pb.AttributeField_ATTRIBUTE_FIELD_SIZE)
	fieldLayout   = uint32(pb.AttributeField_ATTRIBUTE_FIELD_LAYOUT)
	fieldGrowOnly = uint32(pb.AttributeField_ATTRIBUTE_FIELD_GROW_ONLY)
	fieldExtents  = uint32(pb.AttributeField_ATTRIBUTE_FIELD_EXTENTS)

	extentWrite   = pb.ExtentChangeKind_EXTENT_CHANGE_KIND_WRITE
	extentAppend  = pb.ExtentChangeKind_EXTENT_CHANGE_KIND_APPEND
	extentPunch   = pb.ExtentChangeKind_EXTENT_CHANGE_KIND_PUNCH_HOLE
	extentReplace = pb.ExtentChangeKind_EXTENT_CHANGE_KIND_REPLACE
)

// propose applies command as a leader of the current cluster version would propose it.
func (f *fixture) propose(command *pb.PartitionCommand) Outcome {
	SetVersion(command, schema.CurrentVersion)
	return f.apply(command)
}

func (f *fixture) mutate(mutation *pb.Mutation) Outcome {
	session := f.newSession()
	session.LowestUnfinishedSequence = session.Sequence
	outcome := f.propose(&pb.PartitionCommand{Session: session, Mutation: mutation})
	require.Equal(f.t, Done, outcome.Disposition)
	return outcome
}

func (f *fixture) createFile(name string, change *pb.AttributeChange) uint64 {
	result := f.mutate(&pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_CREATE, Inode: inode.Root, Name: []byte(name), Mode: syscall.S_IFREG | 0o644, Change: change}).Result
	require.Zero(f.t, result.Errno)
	return result.Inode
}

func (f *fixture) changeExtents(number uint64, change *pb.ExtentChange) Outcome {
	return f.mutate(&pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS, Inode: number, ExtentChange: change})
}

func (f *fixture) writeObject(number, offset, length, objectID uint64) syscall.Errno {
	return f.changeExtents(number, &pb.ExtentChange{Kind: extentWrite, Extents: []*pb.Extent{{Offset: offset, Length: length, ObjectId: objectID, ObjectLength: length}}}).Result.Errno
}

func (f *fixture) setAttributes(number uint64, change *pb.AttributeChange) syscall.Errno {
	return f.mutate(&pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES, Inode: number, Change: change}).Result.Errno
}

func (f *fixture) controlContents(control *pb.ContentsControl) {
	require.Zero(f.t, f.mutate(&pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_CONTROL_CONTENTS, Inode: inode.Root, ContentsControl: control}).Result.Errno)
}

func (f *fixture) execute(read *pb.Read) *pb.Response {
	response, view := &pb.Response{}, f.partition.NewView()
	require.Equal(f.t, Done, view.Read(nil, read, response))
	return response
}

func (f *fixture) readExtents(number uint64) *pb.Response {
	return f.execute(&pb.Read{Kind: pb.ReadKind_READ_KIND_READ_EXTENTS, Inode: number, IncludesRemoved: true})
}

func listObjectIDs(report *pb.GarbageReport) (objectIDs []uint64) {
	for _, object := range report.Objects {
		objectIDs = append(objectIDs, object.ObjectId)
	}
	return objectIDs
}

func (f *fixture) listGarbage() []uint64 {
	return listObjectIDs(f.execute(&pb.Read{Kind: pb.ReadKind_READ_KIND_LIST_GARBAGE, Inode: inode.Root}).Garbage)
}

func (f *fixture) checkReferences(number uint64, objectIDs ...uint64) *pb.Response {
	read := &pb.Read{Kind: pb.ReadKind_READ_KIND_CHECK_REFERENCES, Inode: inode.Root}
	for _, objectID := range objectIDs {
		read.Objects = append(read.Objects, &pb.ObjectReference{Inode: number, ObjectId: objectID})
	}
	return f.execute(read)
}

// deleteRemovedInodes also purges the trash.
func (f *fixture) deleteRemovedInodes() {
	f.propose(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_DELETE_EXPIRED_INODES, PurgedTrashSequence: f.partition.GetTrashCutoff(f.partition.TrashRowCount())})
	f.controlContents(&pb.ContentsControl{ExpireRemovedInodes: true})
	f.propose(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_DELETE_EXPIRED_INODES})
}

// byteSource says where one byte of a file is stored. The zero value is a hole.
type byteSource struct{ objectID, objectOffset uint64 }

// extentModel is a file as an array of bytes.
type extentModel struct {
	*fixture
	number    uint64
	sources   []byteSource
	objectIDs []uint64
}

// drawObject returns up to three extents of a new object from start on, with gaps of up to maxGap.
func (m *extentModel) drawObject(t *rapid.T, start, maxGap uint64) (extents []*pb.Extent) {
	m.objectIDs = append(m.objectIDs, uint64(len(m.objectIDs)+1))
	var objectOffset uint64
	for _, length := range rapid.SliceOfN(rapid.Uint64Range(1, 12), 1, 3).Draw(t, "lengths") {
		start += rapid.Uint64Range(0, maxGap).Draw(t, "gap")
		extents = append(extents, &pb.Extent{Offset: start, Length: length, ObjectId: uint64(len(m.objectIDs)), ObjectOffset: objectOffset, ObjectLength: 40})
		start, objectOffset = start+length, objectOffset+length
	}
	return extents
}

func storeSources(sources []byteSource, base uint64, extents []*pb.Extent) []byteSource {
	for _, extent := range extents {
		sources = append(sources, make([]byteSource, max(0, int(base+extent.Offset+extent.Length)-len(sources)))...)
		for index := range extent.Length {
			sources[base+extent.Offset+index] = byteSource{extent.ObjectId, extent.ObjectOffset + index}
		}
	}
	return sources
}

func (m *extentModel) check(t *rapid.T) {
	response := m.readExtents(m.number)
	var attributes inode.Attributes
	require.NoError(t, attributes.Decode(response.Attributes))
	require.True(t, slices.Equal(m.sources, storeSources(make([]byteSource, attributes.Size), 0, response.Contents.Extents)))
	require.NoError(t, m.partition.tables.VerifyExtents(m.number))
	var unreferenced []uint64
	for _, objectID := range m.objectIDs {
		if !slices.ContainsFunc(m.sources, func(source byteSource) bool { return source.objectID == objectID }) {
			unreferenced = append(unreferenced, objectID)
		}
	}
	require.Equal(t, unreferenced, m.listGarbage())
	require.Equal(t, unreferenced, listObjectIDs(m.checkReferences(m.number, m.objectIDs...).Garbage))
}

// TestMain fixes rapid's seed; -rapid.seed overrides it, and 0 selects a random one.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}

func TestExtentsEqualAnArrayOfBytes(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		m := &extentModel{fixture: newFixture(t, 100, 0)}
		if rapid.Bool().Draw(r, "disablesTrash") {
			m.disableTrash()
		}
		m.number = m.createFile("file", &pb.AttributeChange{Fields: fieldExtents})
		emptySize, offsets := m.partition.tables.SizeBytes(), rapid.Uint64Range(0, 80)
		// change returns what a change of the extents has replaced.
		change := func(t *rapid.T, action func() syscall.Errno) (hasNewVersion, hasNewTruncationID bool) {
			before := m.readExtents(m.number).Contents
			require.Zero(t, action())
			after := m.readExtents(m.number).Contents
			return before.Version != after.Version, before.TruncationId != after.TruncationId
		}
		requireChange := func(t *rapid.T, expectNewVersion, expectNewTruncationID bool, extentChange *pb.ExtentChange) {
			hasNewVersion, hasNewTruncationID := change(t, func() syscall.Errno { return m.changeExtents(m.number, extentChange).Result.Errno })
			require.Equal(t, []bool{expectNewVersion, expectNewTruncationID}, []bool{hasNewVersion, hasNewTruncationID})
		}
		r.Repeat(map[string]func(*rapid.T){
			"": m.check,
			"write": func(t *rapid.T) {
				extents := m.drawObject(t, offsets.Draw(t, "offset"), 5)
				requireChange(t, true, false, &pb.ExtentChange{Kind: extentWrite, Extents: extents})
				m.sources = storeSources(m.sources, 0, extents)
			},
			"append": func(t *rapid.T) {
				extents := m.drawObject(t, 0, 0)
				requireChange(t, true, false, &pb.ExtentChange{Kind: extentAppend, Extents: extents})
				m.sources = storeSources(m.sources, uint64(len(m.sources)), extents)
			},
			"punch": func(t *rapid.T) {
				start := offsets.Draw(t, "start")
				end := start + 1 + offsets.Draw(t, "length")
				requireChange(t, true, true, &pb.ExtentChange{Kind: extentPunch, Start: start, End: end})
				clear(m.sources[min(int(start), len(m.sources)):min(int(end), len(m.sources))])
			},
			"truncate": func(t *rapid.T) {
				size := offsets.Draw(t, "size")
				hasNewVersion, hasNewTruncationID := change(t, func() syscall.Errno {
					return m.setAttributes(m.number, &pb.AttributeChange{Fields: fieldSize, Size: size})
				})
				require.True(t, hasNewVersion && hasNewTruncationID)
				m.sources = append(m.sources, make([]byteSource, size)...)[:size]
			},
			"grow": func(t *rapid.T) {
				size := offsets.Draw(t, "size")
				hasNewVersion, hasNewTruncationID := change(t, func() syscall.Errno {
					return m.setAttributes(m.number, &pb.AttributeChange{Fields: fieldSize | fieldGrowOnly, Size: size})
				})
				require.Equal(t, []bool{int(size) > len(m.sources), false}, []bool{hasNewVersion, hasNewTruncationID})
				m.sources = append(m.sources, make([]byteSource, max(0, int(size)-len(m.sources)))...)
			},
			"replace": func(t *rapid.T) {
				start := offsets.Draw(t, "start")
				extents := m.drawObject(t, start, 3)
				end := extents[len(extents)-1].Offset + extents[len(extents)-1].Length + rapid.Uint64Range(0, 9).Draw(t, "tail")
				if int(end) > len(m.sources) {
					m.objectIDs = m.objectIDs[:len(m.objectIDs)-1]
					return
				}
				before := m.execute(&pb.Read{Kind: pb.ReadKind_READ_KIND_READ_EXTENTS, Inode: m.number, StartOffset: start, EndOffset: end})
				requireChange(t, false, false, &pb.ExtentChange{Kind: extentReplace, Start: start, End: end, Extents: extents, ExpectedExtents: before.Contents.Extents})
				require.Equal(t, before.Attributes, m.readExtents(m.number).Attributes)
				clear(m.sources[start:end])
				m.sources = storeSources(m.sources, 0, extents)
			},
		})

		require.Zero(t, m.mutate(m.newUnlink("file").Mutation).Result.Errno)
		m.deleteRemovedInodes()
		require.ElementsMatch(r, m.objectIDs, m.listGarbage())
		m.controlContents(&pb.ContentsControl{Acknowledged: m.execute(&pb.Read{Kind: pb.ReadKind_READ_KIND_LIST_GARBAGE, Inode: inode.Root}).Garbage.Objects})
		m.createFile("file", &pb.AttributeChange{Fields: fieldExtents})
		require.Equal(r, emptySize, m.partition.tables.SizeBytes())
	})
}

func TestRefusedExtentChangeHasNoEffect(t *testing.T) {
	f := newFixture(t, 100, 0)
	number := f.createFile("file", nil)
	require.Zero(t, f.writeObject(number, 0, 10, 1))
	require.Zero(t, f.writeObject(number, 20, 10, 2))
	merged := f.readExtents(number).Contents
	require.Zero(t, f.writeObject(number, 12, 2, 3))
	before := f.readExtents(number)
	newExtents := func(offset, length, objectID, objectLength uint64) []*pb.Extent {
		return []*pb.Extent{{Offset: offset, Length: length, ObjectId: objectID, ObjectLength: objectLength}}
	}
	valid := newExtents(0, 30, 9, 30)
	for name, test := range map[string]struct {
		change   *pb.ExtentChange
		expected syscall.Errno
	}{
		"former version":           {&pb.ExtentChange{Kind: extentWrite, Extents: valid, ExpectedVersion: &merged.Version}, syscall.EUCLEAN},
		"version without a layout": {&pb.ExtentChange{Kind: extentWrite, Extents: valid, ExpectedVersion: new(uint64)}, syscall.EUCLEAN},
		"write into a merged hole": {&pb.ExtentChange{Kind: extentReplace, End: 30, Extents: valid, ExpectedExtents: merged.Extents}, syscall.EUCLEAN},
		"replacement past the end": {&pb.ExtentChange{Kind: extentReplace, End: 31, Extents: valid, ExpectedExtents: before.Contents.Extents}, syscall.EUCLEAN},
		"missing extent":           {&pb.ExtentChange{Kind: extentReplace, End: 30, Extents: valid, ExpectedExtents: slices.Concat(before.Contents.Extents, valid)}, syscall.EUCLEAN},
		"other upload epoch":       {&pb.ExtentChange{Kind: extentWrite, Extents: valid, UploadEpoch: 5}, syscall.EKEYEXPIRED},
		"content file":             {&pb.ExtentChange{Kind: extentWrite, Extents: newExtents(0, 5, 0, 5)}, syscall.EINVAL},
		"past the object":          {&pb.ExtentChange{Kind: extentWrite, Extents: newExtents(0, 6, 9, 5)}, syscall.EINVAL},
		"overlap":                  {&pb.ExtentChange{Kind: extentWrite, Extents: slices.Concat(valid, valid)}, syscall.EINVAL},
		"gap in an append":         {&pb.ExtentChange{Kind: extentAppend, Extents: newExtents(1, 5, 9, 5)}, syscall.EINVAL},
		"past the largest size":    {&pb.ExtentChange{Kind: extentWrite, Extents: newExtents(1<<63-3, 5, 9, 5)}, syscall.EFBIG},
		"no kind":                  {&pb.ExtentChange{Extents: valid}, syscall.EINVAL},
	} {
		require.Equal(t, test.expected, f.changeExtents(number, test.change).Result.Errno, name)
	}
	require.Equal(t, syscall.EBUSY, f.setAttributes(number, &pb.AttributeChange{Fields: fieldLayout, Layout: []byte(inode.StoreLayout)}))
	require.Equal(t, syscall.EISDIR, f.writeObject(inode.Root, 0, 1, 9))
	require.Equal(t, syscall.EACCES, f.propose(&pb.PartitionCommand{Session: f.newSession(), Credentials: &pb.Credentials{Uid: 5}, Mutation: &pb.Mutation{
		Kind: pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS, Inode: number, ExtentChange: &pb.ExtentChange{Kind: extentWrite, Extents: valid},
	}}).Result.Errno)
	require.True(t, before.EqualVT(f.readExtents(number)))
	require.Empty(t, f.listGarbage())
	require.Empty(t, f.execute(&pb.Read{Kind: pb.ReadKind_READ_KIND_READ_EXTENTS, Inode: number, StartOffset: 10, EndOffset: 12}).Contents.Extents, "a hole")

	foreign := f.createFile("imported", &pb.AttributeChange{Fields: fieldLayout | fieldSize, Layout: []byte("other"), Size: 5})
	require.Equal(t, syscall.EMEDIUMTYPE, f.writeObject(foreign, 0, 1, 9))
	require.Equal(t, syscall.EINVAL, f.setAttributes(foreign, &pb.AttributeChange{Fields: fieldLayout, Layout: f.partition.tables.GetLayout(number)}))
	require.Zero(t, f.setAttributes(foreign, &pb.AttributeChange{Fields: fieldSize | fieldExtents}))
	require.Zero(t, f.writeObject(foreign, 0, 1, 9))
}

func TestRepeatedAppendGetsItsStoredResult(t *testing.T) {
	f := newFixture(t, 100, 0)
	number := f.createFile("file", &pb.AttributeChange{Fields: fieldExtents})
	initial := f.readExtents(number).Contents
	command := &pb.PartitionCommand{Session: f.newSession(), Mutation: &pb.Mutation{
		Kind: pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS, Inode: number,
		ExtentChange: &pb.ExtentChange{Kind: extentAppend, Extents: []*pb.Extent{{Length: 4, ObjectId: 1, ObjectLength: 4}}},
	}}
	first, second := f.propose(command).Result, f.propose(command).Result
	require.True(t, first.Encode().EqualVT(second.Encode()))
	require.EqualValues(t, 4, second.Attributes.Size)
	require.Equal(t, initial.Version, second.Contents.PreviousVersion)
	require.Equal(t, f.readExtents(number).Contents.Version, second.Contents.Version)
}

func TestRemovedFileStaysReadableAndReferenced(t *testing.T) {
	f := newFixture(t, 100, 0)
	f.disableTrash() // The trash would outlast the five session epochs.
	number := f.createFile("file", nil)
	require.Zero(t, f.writeObject(number, 0, 10, 1))
	require.Zero(t, f.mutate(f.newUnlink("file").Mutation).Result.Errno)
	require.EqualValues(t, 1, f.partition.InodeCount())
	require.Equal(t, syscall.ESTALE, f.writeObject(number, 0, 10, 2))
	require.EqualValues(t, syscall.ESTALE, f.execute(&pb.Read{Kind: pb.ReadKind_READ_KIND_GET_ATTRIBUTES, Inode: number}).Errno)
	require.Empty(t, f.execute(&pb.Read{Kind: pb.ReadKind_READ_KIND_LIST_DELETED, Inode: inode.Root}).Deleted)
	for range 5 {
		f.propose(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_DELETE_EXPIRED_INODES})
		require.Len(t, f.readExtents(number).Contents.Extents, 1)
		require.Empty(t, f.checkReferences(number, 1).Garbage.Objects)
		f.ageSessions(1)
	}
	require.True(t, f.partition.HasExpiredInodes(0))
	f.propose(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_DELETE_EXPIRED_INODES})
	require.EqualValues(t, syscall.ESTALE, f.readExtents(number).Errno)
	require.Equal(t, []uint64{1}, f.listGarbage())
	require.False(t, f.partition.HasRemovedInodes())
}

func TestReferencesAreKeptUnlessKnownToBeAbsent(t *testing.T) {
	f := newFixture(t, 100, 0)
	number := f.createFile("file", nil)
	require.Zero(t, f.writeObject(number, 0, 10, 1))
	unlink := f.newUnlink("file").Mutation
	unlink.RetainInode = number
	f.mutate(unlink)
	f.deleteRemovedInodes()
	require.Equal(t, []uint64{2}, listObjectIDs(f.checkReferences(number, 0, 1, 2).Garbage), "a retained inode, and a content file before the upgrade")
	require.Empty(t, f.checkReferences(5000, 2).Garbage.Objects, "an inode of another partition")

	f.controlContents(&pb.ContentsControl{AddHold: []byte("backup")})
	require.EqualValues(t, syscall.EBUSY, f.checkReferences(number, 2).Errno)
	f.controlContents(&pb.ContentsControl{ReleaseHold: []byte("backup"), ReplaceUploadEpoch: true})
	require.Zero(t, f.checkReferences(number, 2).Errno)
	require.Equal(t, syscall.EKEYEXPIRED, f.writeObject(number, 0, 10, 2))

	epoch := f.readExtents(number).Contents.UploadEpoch
	f.propose(&pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: 2, Start: inode.Root, UncheckedRecoveryVersion: 2}})
	require.EqualValues(t, syscall.EUCLEAN, f.checkReferences(number, 2).Errno)
	require.NotEqual(t, epoch, f.readExtents(number).Contents.UploadEpoch)
}

func TestContentFileBecomesAnExtentAfterTheUpgrade(t *testing.T) {
	f := newFixture(t, 100, 0)
	commit := &pb.AttributeChange{Fields: fieldLayout | fieldSize, Layout: []byte(inode.StoreLayout), Size: 100}
	written, emptied, deleted := f.createFile("written", commit), f.createFile("emptied", commit), f.createFile("deleted", commit)
	for _, size := range []uint64{60, 200} {
		require.Zero(t, f.setAttributes(written, &pb.AttributeChange{Fields: fieldSize | uint32(pb.AttributeField_ATTRIBUTE_FIELD_RECORD_DISCARDED), Size: size}))
	}
	require.True(t, (&pb.Extent{Length: 60}).EqualVT(f.readExtents(written).Contents.Extents[0]))
	require.Equal(t, syscall.EROFS, f.writeObject(written, 10, 10, 1))

	f.controlContents(&pb.ContentsControl{Upgrade: true})
	require.Equal(t, syscall.EBUSY, f.setAttributes(written, commit))
	require.Equal(t, syscall.EROFS, f.setAttributes(f.createFile("new", nil), commit))
	require.Zero(t, f.writeObject(written, 10, 10, 1))
	var extents []inode.Extent
	for _, extent := range f.readExtents(written).Contents.Extents {
		extents = append(extents, inode.DecodeExtent(extent))
	}
	require.Equal(t, []inode.Extent{{Length: 10}, {Offset: 10, Length: 10, ObjectID: 1, ObjectLength: 10}, {Offset: 20, Length: 40, ObjectOffset: 20}}, extents)
	require.NoError(t, f.partition.tables.VerifyExtents(written))
	require.Empty(t, f.partition.tables.GetXattr(written, []byte(inode.DiscardedXattr)))

	require.Zero(t, f.setAttributes(emptied, &pb.AttributeChange{Fields: fieldSize}))
	f.mutate(f.newUnlink("deleted").Mutation)
	require.Empty(t, f.checkReferences(deleted, 0).Garbage.Objects)
	f.deleteRemovedInodes()
	require.Equal(t, []uint64{0, 0}, f.listGarbage())
	require.Empty(t, f.checkReferences(written, 0).Garbage.Objects)
	require.Len(t, f.checkReferences(deleted, 0).Garbage.Objects, 1)
}

func TestImportedFileReadsAsZerosAfterATruncationToZero(t *testing.T) {
	f := newFixture(t, 100, 0)
	number := f.createFile("file", &pb.AttributeChange{Fields: fieldLayout | fieldSize, Layout: []byte(inode.ImportedLayout), Size: 100})
	truncate := func(size uint64) pb.LayoutFormat {
		require.Zero(t, f.setAttributes(number, &pb.AttributeChange{Fields: fieldSize | uint32(pb.AttributeField_ATTRIBUTE_FIELD_RECORD_DISCARDED), Size: size}))
		return f.readExtents(number).Contents.Format
	}
	require.Equal(t, pb.LayoutFormat_LAYOUT_FORMAT_FOREIGN, truncate(50))
	truncate(0)
	require.Equal(t, pb.LayoutFormat_LAYOUT_FORMAT_NONE, truncate(70))
	require.Zero(t, f.writeObject(number, 0, 10, 1))
	require.NoError(t, f.partition.tables.VerifyExtents(number))
}

func TestRestoredPartitionGivesAReissuedNumberAnotherGeneration(t *testing.T) {
	original, restored := newFixture(t, 100, 0), newFixture(t, 100, 0)
	kept := original.createFile("kept", nil)
	restored.partition.Free()
	restored.partition, restored.entry, restored.sequence = original.copyPartition(), original.entry, original.sequence
	lost := original.createFile("lost", nil)
	write := func(number uint64) syscall.Errno {
		return restored.mutate(&pb.Mutation{
			Kind: pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS, Inode: number, Generation: original.readExtents(number).Contents.Generation,
			ExtentChange: &pb.ExtentChange{Kind: extentWrite},
		}).Result.Errno
	}
	restored.entry.Term++
	require.Equal(t, lost, restored.createFile("other", nil))
	require.Equal(t, syscall.ESTALE, write(lost))
	require.EqualValues(t, syscall.ESTALE, restored.execute(&pb.Read{
		Kind: pb.ReadKind_READ_KIND_READ_EXTENTS, Inode: lost, Generation: original.readExtents(lost).Contents.Generation,
	}).Errno)
	require.Zero(t, write(kept))
}

func TestDumpCarriesExtentsButNoRemovedFile(t *testing.T) {
	f := newFixture(t, 100, 0)
	f.disableTrash() // A dump carries the files in the trash.
	number, removed := f.createFile("file", nil), f.createFile("removed", nil)
	require.Zero(t, f.writeObject(number, 0, 30, 1))
	require.Zero(t, f.writeObject(number, 10, 10, 2))
	require.Zero(t, f.writeObject(removed, 0, 10, 3))
	f.mutate(f.newUnlink("removed").Mutation)
	snapshot := f.partition.Snapshot()
	defer snapshot.Release()
	for version, expected := range map[schema.Version]Disposition{schema.Version2: Malformed, schema.Version3: Done} {
		loaded := &fixture{t: t, partition: New()}
		loaded.apply(&pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: 1, Start: inode.Root, AllocationLimit: 100, AwaitsLoad: true}})
		for chunk := range snapshot.Export(nil, nil) {
			command := &pb.PartitionCommand{Load: chunk}
			SetVersion(command, version)
			require.Equal(t, expected, loaded.apply(command).Disposition)
			if expected != Done {
				break
			}
		}
		if expected == Done {
			require.Equal(t, slices.Collect(f.partition.tables.Extents(number)), slices.Collect(loaded.partition.tables.Extents(number)))
			require.NoError(t, loaded.partition.tables.VerifyExtents(number))
			require.NoError(t, loaded.partition.tables.VerifyExtents(removed))
			require.Nil(t, loaded.partition.tables.GetLayout(removed))
		}
		loaded.partition.Free()
	}
}
