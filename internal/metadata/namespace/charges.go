package namespace

import (
	"encoding/binary"
	"math"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Each linked inode that is no directory is charged to one directory that has a name for it:
//
//	tableCharges:    number -> varint: number - directory | uvarint, unless zero: the charge epoch, or guessedEpoch
//	tableExtraLinks: number, directory -> uvarint: its further names there | uvarint, unless zero: the latest charge epoch with one
//
// An inode from before version 3 or from a dump has no row until the scan of usagescan.go has claimed it. A claim replaces
// only a charge of an earlier epoch. It may be older than a rename, so one that contradicts these tables has to prove that it is not.

// guessedEpoch marks the charge of an inode whose remaining names no claim has told. It stands for no name, so the first name that
// becomes known replaces it.
const guessedEpoch = math.MaxUint32

func (t *Tables) isChargeConfirmed(number uint64) bool {
	return t.hasChargeEpoch(number, t.contents.ChargeEpoch)
}

func (t *Tables) hasChargeEpoch(number, expected uint64) bool {
	key := encodeNumber(number)
	row := t.getValue(tableCharges, key[:])
	_, size := binary.Varint(row)
	epoch, _ := binary.Uvarint(row[size:])
	return size > 0 && epoch == expected
}

func (t *Tables) putCharge(number, directory, epoch uint64) {
	var buffer [2 * binary.MaxVarintLen64]byte
	key, row := encodeNumber(number), binary.AppendVarint(buffer[:0], int64(number-directory))
	if epoch != 0 {
		row = binary.AppendUvarint(row, epoch)
	}
	t.writeRow(tableCharges, key[:], rowValue{row, directory != 0})
}

// getCharge returns zero for an inode that is not charged.
func (t *Tables) getCharge(number uint64) (directory uint64) {
	key := encodeNumber(number)
	if distance, size := binary.Varint(t.getValue(tableCharges, key[:])); size > 0 {
		return number - uint64(distance)
	}
	return 0
}

// moveCharge charges an inode to directory instead of former. Each may be zero.
func (t *Tables) moveCharge(number, size, former, directory uint64) {
	if former == directory {
		return
	}
	t.putCharge(number, directory, t.contents.ChargeEpoch)
	t.changeDirectUsage(former, Usage{}, Usage{size, 1})
	t.changeDirectUsage(directory, Usage{size, 1}, Usage{})
}

// chargeCreation follows a step of STEP_KIND_CREATE_INODE.
func (t *Tables) chargeCreation(step *pb.Step) {
	var attributes inode.Attributes
	if t.contents != nil && attributes.Decode(step.Attributes) == nil && !attributes.IsDirectory() {
		t.moveCharge(step.Inode, attributes.Size, 0, step.NewParent)
	}
}

// chargeSubdirectories follows a step of STEP_KIND_TOUCH_DIRECTORY.
func (t *Tables) chargeSubdirectories(step *pb.Step) {
	if t.contents == nil || step.LinkDelta == 0 {
		return
	}
	released := Usage{InodeCount: uint64(max(-step.LinkDelta, 0))}
	if step.LinkDelta < 0 {
		t.releaseFromAudit(step.Inode, released)
	}
	t.markUsageChange(step.Inode, 0, released)
	t.directChangeCount++
}

// chargeResize precedes a step of STEP_KIND_SET_ATTRIBUTES.
func (t *Tables) chargeResize(step *pb.Step) {
	if growth := t.getGrowth(step); growth != 0 {
		t.changeDirectUsage(t.getCharge(step.Inode), Usage{Bytes: uint64(max(growth, 0))}, Usage{Bytes: uint64(max(-growth, 0))})
	}
}

// getGrowth returns what a step of STEP_KIND_SET_ATTRIBUTES adds to the size of its inode, from version 3 on.
func (t *Tables) getGrowth(step *pb.Step) int64 {
	var next inode.Attributes
	if t.contents == nil || next.Decode(step.Attributes) != nil || next.IsDirectory() {
		return 0
	}
	current, _ := t.GetInode(step.Inode)
	return int64(next.Size - current.Size)
}

// chargeRelink handles a step of STEP_KIND_RELINK_INODE. attributes has the new link count and the former parent.
func (t *Tables) chargeRelink(step *pb.Step, attributes *inode.Attributes) {
	if t.contents == nil {
		return
	}
	number := step.Inode
	if attributes.IsDirectory() {
		if step.Child != attributes.Parent {
			t.markUsageChange(number, attributes.Parent, maxUsage)
		}
		if step.Child != attributes.Parent || step.RestoresInode {
			t.markUsageChange(number, 0, Usage{})
		}
		return
	}
	former := t.getCharge(number)
	directory := former
	switch {
	case attributes.LinkCount == 0:
		directory = 0
	case attributes.LinkCount == 1 && step.NewParent != 0:
		directory = step.NewParent
	case step.NewParent != 0 && t.hasChargeEpoch(number, guessedEpoch):
		directory = step.NewParent
		t.putCharge(number, former, t.contents.ChargeEpoch)
	case step.NewParent != 0 && step.NewParent == step.FormerParent && t.version >= pb.CommandVersion_COMMAND_VERSION_4:
		// A scan misses a name that moves behind its position.
		t.applyClaim(&pb.UsageClaim{Inode: number, Directory: step.NewParent})
		return
	case former == 0 && step.NewParent == 0 && step.FormerParent != 0 && t.version >= pb.CommandVersion_COMMAND_VERSION_4:
		// The first claim of an inode needs no proof, but it may now be that of the removed name. The root is above every name.
		t.moveCharge(number, attributes.Size, 0, inode.Root)
		t.putCharge(number, inode.Root, guessedEpoch)
		return
	default:
		if step.NewParent != 0 {
			t.addExtraLinks(number, step.NewParent, 1)
		}
		if step.FormerParent != 0 && !t.addExtraLinks(number, step.FormerParent, -1) && step.FormerParent == former || former == 0 && step.NewParent != 0 {
			if directory = t.takeExtraLink(number); directory == 0 && t.version < pb.CommandVersion_COMMAND_VERSION_4 {
				directory = inode.Root
			} else if directory == 0 {
				directory = former
				t.putCharge(number, former, guessedEpoch)
			}
		}
	}
	for attributes.LinkCount <= 1 && t.takeExtraLink(number) != 0 {
		// Only a claim that has raced with an unlink leaves such a row.
	}
	t.moveCharge(number, attributes.Size, former, directory)
}

func decodeExtraLinks(row []byte) (count, epoch uint64) {
	count, size := binary.Uvarint(row)
	epoch, _ = binary.Uvarint(row[size:])
	return count, epoch
}

func (t *Tables) getExtraLinks(number, directory uint64) (count, epoch uint64) {
	key := encodePair(number, directory)
	return decodeExtraLinks(t.getValue(tableExtraLinks, key[:]))
}

func (t *Tables) putExtraLinks(number, directory, count, epoch uint64) {
	key, row := encodePair(number, directory), binary.AppendUvarint(nil, count)
	if epoch != 0 {
		row = binary.AppendUvarint(row, epoch)
	}
	t.writeRow(tableExtraLinks, key[:], rowValue{row, count > 0})
}

// addExtraLinks reports false, and changes nothing, if the count would become negative.
func (t *Tables) addExtraLinks(number, directory uint64, delta int64) bool {
	count, epoch := t.getExtraLinks(number, directory)
	if int64(count)+delta < 0 {
		return false
	}
	if delta > 0 {
		epoch = t.contents.ChargeEpoch
	}
	t.putExtraLinks(number, directory, count+uint64(delta), epoch)
	return true
}

// takeExtraLink removes one further name of an inode, and returns its directory. That is zero if none is known.
// A row of an earlier epoch comes last: either a recovery has lost its name, or the scan has not found it yet.
func (t *Tables) takeExtraLink(number uint64) (directory uint64) {
	key := encodeNumber(number)
	var cursor btree.Cursor
	for cursor.Seek(t.trees[tableExtraLinks], key[:]); isAtPrefix(&cursor, key[:]); cursor.Next() {
		directory = decodeNumber(cursor.Key()[numberSize:])
		if _, epoch := decodeExtraLinks(cursor.Value()); epoch == t.contents.ChargeEpoch {
			break
		}
	}
	if directory != 0 {
		t.addExtraLinks(number, directory, -1)
	}
	return directory
}

// IsClaimNew reports whether claim would give its inode a name that the tables lack, and whether they know another.
func (t *Tables) IsClaimNew(claim *pb.UsageClaim) (isNew, isCharged bool) {
	attributes, _ := t.GetInode(claim.Inode)
	charged := t.getCharge(claim.Inode)
	if attributes.LinkCount == 0 || attributes.IsDirectory() || charged == 0 {
		return attributes.LinkCount > 0 && !attributes.IsDirectory(), false
	}
	knownCount, _ := t.getExtraLinks(claim.Inode, claim.Directory)
	if charged == claim.Directory {
		knownCount++
	}
	if !t.isChargeConfirmed(claim.Inode) {
		return knownCount == 0, true
	}
	return isNameUnknown(claim, attributes.LinkCount, knownCount), true
}

func isNameUnknown(claim *pb.UsageClaim, linkCount uint32, knownCount uint64) bool {
	return linkCount > 1 && knownCount <= uint64(min(claim.EarlierNameCount, linkCount-1))
}

// ApplyClaims returns the claims for which isDisputed is true, instead of applying them.
func (t *Tables) ApplyClaims(claims []*pb.UsageClaim, isDisputed func(*pb.UsageClaim) bool) (disputed []*pb.UsageClaim) {
	for _, claim := range claims {
		if isDisputed(claim) {
			disputed = append(disputed, claim)
		} else {
			t.applyClaim(claim)
		}
	}
	return disputed
}

// applyClaim may be repeated.
func (t *Tables) applyClaim(claim *pb.UsageClaim) {
	attributes, _ := t.GetInode(claim.Inode)
	charged := t.getCharge(claim.Inode)
	knownCount, epoch := t.getExtraLinks(claim.Inode, claim.Directory)
	if knownCount > 0 && epoch != t.contents.ChargeEpoch {
		t.putExtraLinks(claim.Inode, claim.Directory, knownCount, t.contents.ChargeEpoch)
	}
	if charged == claim.Directory {
		knownCount++
	}
	switch {
	case attributes.LinkCount == 0:
	case attributes.IsDirectory():
		t.markUsageChange(claim.Inode, 0, Usage{})
	case charged == 0:
		t.moveCharge(claim.Inode, attributes.Size, 0, claim.Directory)
	case !t.isChargeConfirmed(claim.Inode):
		if charged != claim.Directory && t.addExtraLinks(claim.Inode, claim.Directory, -1) { // The two names exchange their roles.
			count, epoch := t.getExtraLinks(claim.Inode, charged)
			t.putExtraLinks(claim.Inode, charged, count+1, epoch)
		}
		t.putCharge(claim.Inode, claim.Directory, t.contents.ChargeEpoch)
		t.moveCharge(claim.Inode, attributes.Size, charged, claim.Directory)
		t.markUsageChange(claim.Directory, 0, Usage{})
	case isNameUnknown(claim, attributes.LinkCount, knownCount):
		t.addExtraLinks(claim.Inode, claim.Directory, 1)
	default:
		t.markUsageChange(charged, 0, Usage{}) // The scan follows a reset of the recipients.
	}
}
