package namespace

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestRecountKeepsALinkThatIsRenamedBehindItsScan(t *testing.T) {
	const number, work, publish = 9, 7, 8
	for _, test := range []struct{ renamed, other uint64 }{{publish, work}, {work, publish}} {
		for _, isClaimedFirst := range []bool{false, true} {
			tables := newScannedTables(t)
			file := inode.Attributes{Mode: syscall.S_IFREG, LinkCount: 1, Size: 10}
			tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_CREATE_INODE, Inode: number, Attributes: file.Append(nil), NewParent: work}, 1)
			tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: number, LinkDelta: 1, NewParent: publish}, 1)
			tables.forgetUsageReports()
			claim := &pb.UsageClaim{Inode: number, Directory: test.other}
			if isClaimedFirst {
				tables.applyClaim(claim)
			}
			for range 2 {
				tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: number, NewParent: test.renamed, FormerParent: test.renamed}, 1)
			}
			tables.applyClaim(claim)
			tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: number, LinkDelta: -1, FormerParent: test.other}, 1)
			require.Equal(t, []Usage{{}, {10, 1}}, []Usage{tables.GetUsage(test.other), tables.GetUsage(test.renamed)}, "%+v, %v", test, isClaimedFirst)
		}
	}
}

func TestRecountKeepsANameThatIsLinkedAndUnlinkedBehindItsScan(t *testing.T) {
	const number, work, publish = 9, 7, 8
	for _, test := range []struct{ relinked, other uint64 }{{publish, work}, {work, publish}} {
		tables := newScannedTables(t)
		relink := func(delta int32, formerParent, newParent uint64) {
			tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: number, LinkDelta: delta, FormerParent: formerParent, NewParent: newParent}, 1)
		}
		file := inode.Attributes{Mode: syscall.S_IFREG, LinkCount: 1, Size: 10}
		tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_CREATE_INODE, Inode: number, Attributes: file.Append(nil), NewParent: work}, 1)
		relink(1, 0, publish)
		tables.forgetUsageReports()
		relink(1, 0, test.relinked)
		relink(-1, test.relinked, 0)
		tables.applyClaim(&pb.UsageClaim{Inode: number, Directory: test.other})
		relink(-1, test.other, 0)
		require.Equal(t, []Usage{{}, {10, 1}}, []Usage{tables.GetUsage(test.other), tables.GetUsage(test.relinked)}, "%+v", test)
	}
}

func TestRecountPrefersAClaimedNameToALostOne(t *testing.T) {
	const number, lost, work, publish = 9, 6, 7, 8
	tables := newScannedTables(t)
	file := inode.Attributes{Mode: syscall.S_IFREG, LinkCount: 1, Size: 10}
	tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_CREATE_INODE, Inode: number, Attributes: file.Append(nil), NewParent: work}, 1)
	tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: number, LinkDelta: 1, NewParent: lost}, 1)
	tables.forgetUsageReports()
	tables.applyClaim(&pb.UsageClaim{Inode: number, Directory: work})
	tables.applyClaim(&pb.UsageClaim{Inode: number, Directory: publish})
	tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: number, LinkDelta: -1, FormerParent: work}, 1)
	require.Equal(t, []Usage{{}, {10, 1}}, []Usage{tables.GetUsage(lost), tables.GetUsage(publish)})
}

// A loaded inode has no charge, and the claim that is on its way may be that of the name which it loses.
func TestFirstClaimAfterAnUnlinkNeedsProof(t *testing.T) {
	const number, removed, kept = 9, 7, 8
	tables := newScannedTables(t)
	file := inode.Attributes{Mode: syscall.S_IFREG, LinkCount: 2, Size: 10}
	tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_CREATE_INODE, Inode: number, Attributes: file.Append(nil)}, 1)
	tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: number, LinkDelta: -1, FormerParent: removed}, 1)
	isNew, isCharged := tables.IsClaimNew(&pb.UsageClaim{Inode: number, Directory: removed})
	require.True(t, isNew && isCharged)
	tables.applyClaim(&pb.UsageClaim{Inode: number, Directory: kept})
	require.Equal(t, []Usage{{}, {10, 1}}, []Usage{tables.GetUsage(inode.Root), tables.GetUsage(kept)})
}

// No claim follows for a name that is made behind the scan, and the guessed directory must not become a further link.
func TestNewNameReplacesAGuessedCharge(t *testing.T) {
	const number, removed, kept = 9, 7, 8
	for _, linked := range []uint64{6, removed, inode.Root} {
		for _, isScanned := range []bool{false, true} {
			tables := newScannedTables(t)
			relink := func(delta int32, formerParent, newParent uint64) {
				tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: number, LinkDelta: delta, FormerParent: formerParent, NewParent: newParent}, 1)
			}
			file := inode.Attributes{Mode: syscall.S_IFREG, LinkCount: 2, Size: 10}
			tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_CREATE_INODE, Inode: number, Attributes: file.Append(nil)}, 1)
			if isScanned {
				tables.applyClaim(&pb.UsageClaim{Inode: number, Directory: removed})
			}
			relink(-1, removed, 0)
			relink(1, 0, linked)
			require.Equal(t, linked, tables.getCharge(number))
			require.True(t, tables.isChargeConfirmed(number))
			tables.applyClaim(&pb.UsageClaim{Inode: number, Directory: linked})
			tables.applyClaim(&pb.UsageClaim{Inode: number, Directory: kept})
			relink(-1, linked, 0)
			require.Equal(t, Usage{10, 1}, tables.GetUsage(kept), "linked %d, isScanned %v", linked, isScanned)
		}
	}
}

// The scan claims all names of one directory at a time, in a random order, after a load or beside a recount.
func TestScanBesideRandomRelinksChargesADirectoryWithAName(t *testing.T) {
	const number, directoryCount = 9, 4
	for seed := range uint64(3000) {
		tables, random := newScannedTables(t), rand.New(rand.NewPCG(seed, 0))
		drawDirectory := func() uint64 { return inode.Root + random.Uint64N(directoryCount) }
		names := []uint64{drawDirectory(), drawDirectory(), drawDirectory()}
		file := inode.Attributes{Mode: syscall.S_IFREG, LinkCount: uint32(len(names)), Size: 10}
		tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_CREATE_INODE, Inode: number, Attributes: file.Append(nil)}, 1)
		relink := func(delta int32) {
			step, index := &pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: number, LinkDelta: delta}, random.IntN(len(names))
			if delta <= 0 {
				step.FormerParent, names = names[index], slices.Delete(slices.Clone(names), index, index+1)
			}
			if delta >= 0 {
				step.NewParent = drawDirectory()
				names = append(names, step.NewParent)
			}
			tables.Apply(step, 1)
		}
		for scanIndex := range 1 + seed%2 {
			if scanIndex > 0 {
				tables.forgetUsageReports()
			}
			for _, offset := range random.Perm(directoryCount) {
				for range random.IntN(3) {
					relink(max(random.Int32N(3)-1, 1-int32(len(names))))
				}
				claim := &pb.UsageClaim{Inode: number, Directory: inode.Root + uint64(offset)}
				for _, directory := range names {
					if directory == claim.Directory {
						tables.applyClaim(claim)
						claim.EarlierNameCount++
					}
				}
			}
		}
		for ; len(names) > 0; relink(-1) {
			require.Contains(t, names, tables.getCharge(number), "seed %d", seed)
		}
	}
}
