// Package namespace holds the inode and dentry tables of one partition and the POSIX rules.
//
// Each rule is written once, in a Planner. A Planner reads through a View and turns a mutation into an
// errno or a list of steps, which Tables.Apply executes. The view is the partition's own tables when the
// mutation is local, and spans partitions when it is a transaction. The package is pure.
package namespace

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The tables, in the order of a checkpoint. Numbers in keys are big-endian.
const (
	tableInodes       = iota // number -> inode.Attributes
	tableDentries            // parent, name -> inode.Reference
	tableValues              // see values.go
	tableRetained            // number -> id of the client that has the unlinked inode open
	tableDeleted             // number -> nothing; the layout stays in tableValues
	tableExtents             // see extents.go
	tableExtentCounts        // number, object id -> count of its extents, if above 1 or in an object index; see extents.go
	tableRemoved             // number -> inode.Attributes; see removed.go
	tableRemovalOrder        // removal epoch, number -> nothing
	tableGarbage             // number, object id -> nothing; the objects that have lost their last extent
	tableEdgeRecords         // see edgerecords.go
	tableTrashEntries        // see trash.go
	tableTrashInodes
	tableTrashOrder
	tableCharges // see charges.go
	tableExtraLinks
	tableUsage // see usage.go
	tableUsageSources
	tableUsageChanges
	tableUsageSenders
	tableQuotas // see quota.go
	tableQuotaAudits
	tableReachedQuotas
	tableACLs     // see acls.go
	tableUndo     // see undo.go
	tableLockSets // see locksets.go
	tableLockRanges
	tableCount

	// version2TableCount is the number of tables before EnableExtents.
	version2TableCount = tableDeleted + 1
)

const (
	numberSize = 8
	// The nominal sizes count toward SizeBytes.
	nominalInodeSize  = 32
	nominalDentrySize = 12
)

// Tables is the namespace state of one partition. Readers may run concurrently; a writer needs exclusion.
type Tables struct {
	trees     [tableCount]*btree.Tree
	sizeBytes uint64
	// contents is nil before EnableExtents. It is immutable.
	contents *pb.ContentsState
	// edgeChangeCount is local to the replica. See CountEdgeChanges.
	edgeChangeCount uint64
	// snapshots is immutable. It and limit are not stored with the tables.
	snapshots []*pb.StoredSnapshot
	limit     uint64
	sequences
	directChangeCount uint64
	// auditDemands has the directories whose quotas a mutation of version 3 could not decide. It is local to the replica.
	auditDemands sync.Map
	// auditFloors maps the directories of the running audits of version 4 to a *Usage. It is local to the replica too.
	auditFloors sync.Map
	// version is the highest that the log has reached. It is not stored with the tables.
	version pb.CommandVersion
	// trashRetentionSeconds is not stored.
	trashRetentionSeconds uint64
	// isWriting is set while the writer has excluded the readers, so that its reads may update caches.
	isWriting bool
	// cachedNumber, unless it is zero, is the directory that the writer used last, and cachedAttributes is a copy of
	// its inode. A mutation would otherwise look it up two or three times.
	cachedNumber     uint64
	cachedAttributes inode.Attributes
	aclCache         aclCache
	// treeStorage backs trees, so that all roots and lengths load together.
	treeStorage [tableCount]btree.Tree
}

// sequences are the counters that a checkpoint stores from version 3 on.
type sequences struct {
	// trashSequence is that of the newest row that has entered the trash, and usageSequence that of the newest change of usage.
	trashSequence, usageSequence uint64
}

// NewTables returns empty tables.
func NewTables() *Tables {
	tables := &Tables{}
	for index := range tables.trees {
		tables.trees[index] = &tables.treeStorage[index]
	}
	return tables
}

// SetVersion follows each rise of the log's version.
func (t *Tables) SetVersion(version pb.CommandVersion) { t.version = version }

// Free releases the memory of the tables and leaves them without rows.
func (t *Tables) Free() {
	for _, tree := range t.trees {
		tree.Free()
	}
	t.sizeBytes, t.cachedNumber, t.aclCache, t.snapshots = 0, 0, aclCache{}, nil
}

// InodeCount returns the number of inodes, retained ones included.
func (t *Tables) InodeCount() uint64 { return uint64(t.trees[tableInodes].Len()) }

// DentryCount returns the number of dentries.
func (t *Tables) DentryCount() uint64 { return uint64(t.trees[tableDentries].Len()) }

// SizeBytes returns the nominal size of the tables, which is equal on all replicas.
func (t *Tables) SizeBytes() uint64 { return t.sizeBytes }

// keyBuffer holds the longest key of any table.
type keyBuffer [numberSize + 2 + inode.MaxNameLength + numberSize]byte

func (b *keyBuffer) encode(number uint64, name []byte) []byte {
	return append(binary.BigEndian.AppendUint64(b[:0], number), name...)
}

func encodeNumber(number uint64) (key [numberSize]byte) {
	binary.BigEndian.PutUint64(key[:], number)
	return key
}

func decodeNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key) }

// SetWriting states whether the caller has exclusive use of the tables. Meanwhile a read makes the following
// change of the same key cheaper.
func (t *Tables) SetWriting(isWriting bool) { t.isWriting = isWriting }

func (t *Tables) getValue(table int, key []byte) (value []byte) {
	if t.isWriting {
		value, _ = t.trees[table].GetForUpdate(key)
	} else {
		value, _ = t.trees[table].Get(key)
	}
	return value
}

// GetEncodedInode returns the encoded attributes of an inode, valid until the next mutation, or nil.
func (t *Tables) GetEncodedInode(number uint64) []byte {
	key := encodeNumber(number)
	return t.getValue(tableInodes, key[:])
}

// GetInode returns the attributes of an inode and whether it exists.
func (t *Tables) GetInode(number uint64) (attributes inode.Attributes, found bool) {
	if number == t.cachedNumber && number != 0 {
		return t.cachedAttributes, true
	}
	encoded := t.GetEncodedInode(number)
	if encoded == nil {
		return attributes, false
	}
	if err := attributes.Decode(encoded); err != nil {
		panic(fmt.Sprintf("inode %d in memory: %v", number, err))
	}
	if t.resolveACLs(&attributes); t.isWriting && attributes.IsDirectory() {
		t.cachedNumber, t.cachedAttributes = number, attributes
	}
	return attributes, true
}

// GetDentry returns the target of a dentry, or the zero Reference.
func (t *Tables) GetDentry(parent uint64, name []byte) inode.Reference {
	var buffer keyBuffer
	return inode.DecodeReference(t.getValue(tableDentries, buffer.encode(parent, name)))
}

// IsEmpty reports whether a directory has no entry.
func (t *Tables) IsEmpty(directory uint64) bool {
	key := encodeNumber(directory)
	var cursor btree.Cursor
	cursor.Seek(t.trees[tableDentries], key[:])
	return !isAtPrefix(&cursor, key[:])
}

func isAtPrefix(cursor *btree.Cursor, prefix []byte) bool {
	return cursor.Valid() && bytes.HasPrefix(cursor.Key(), prefix)
}

func (t *Tables) putInode(number uint64, attributes *inode.Attributes) {
	var buffer [inode.MaxEncodedSize]byte
	t.putEncodedInode(number, attributes.Append(buffer[:0]))
}

func (t *Tables) putEncodedInode(number uint64, encoded []byte) {
	key := encodeNumber(number)
	t.putRow(tableInodes, key[:], encoded)
}

func (t *Tables) setDentry(parent uint64, name []byte, target inode.Reference) {
	var buffer keyBuffer
	var value [binary.MaxVarintLen64]byte
	t.writeRow(tableDentries, buffer.encode(parent, name), rowValue{target.Append(value[:0]), target.Number != 0})
}
