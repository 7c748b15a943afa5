package namespace

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestLateUsageReportIsIgnored(t *testing.T) {
	tables := NewTables()
	defer tables.Free()
	tables.EnableExtents()
	tables.CreateRoot(0, 0, 1)
	applyReport := func(sender, sequence, bytes uint64) {
		tables.ApplyUsageRequest(Range{inode.Root, 100}, &pb.UsageRequest{
			Sender: sender, Sequence: sequence, Reports: []*pb.UsageReport{{Directory: inode.Root, Source: sender + 1, Bytes: bytes}},
		})
	}
	applyReport(100, 7, 0) // The subdirectory has moved away.
	applyReport(100, 6, 1000)
	applyReport(200, 1, 5)
	require.Equal(t, Usage{Bytes: 5}, tables.GetUsage(inode.Root))
}

// Two reports that each include a moving file do not prove that both had it at one instant.
func TestAuditSubtractsADecreaseThatAnIncreaseHides(t *testing.T) {
	for releasedBytes, expected := range map[uint64]syscall.Errno{0: syscall.EDQUOT, 550: 0} {
		tables, owned, root := newTablesWithExtents(t), Range{inode.Root, 100}, []uint64{inode.Root}
		tables.CreateRoot(0, 0, 1)
		key := encodeNumber(inode.Root)
		tables.putUsage(tableQuotas, key[:], Usage{Bytes: 1000})
		request := &pb.UsageRequest{Sender: 100, Reports: []*pb.UsageReport{
			{Directory: inode.Root, Source: 101, Bytes: 550, ReleasedBytes: releasedBytes}, {Directory: inode.Root, Source: 102, Bytes: 550},
		}}
		tables.ApplyUsageRequest(owned, request)
		_, awaitsAudit := tables.CheckQuotas(inode.Root, MinGrowth)
		require.True(t, awaitsAudit)
		tables.ApplyUsageSettlement(owned, tables.ListAuditWork(false), 1)
		tables.ApplyUsageRequest(owned, request)
		tables.ApplyUsageSettlement(owned, &pb.UsageSettlement{FinishedAudits: root}, 2)
		errno, awaitsAudit := tables.CheckQuotas(inode.Root, MinGrowth)
		require.Equal(t, expected, errno)
		require.False(t, awaitsAudit)
	}
}

func TestRefusalNeedsAnAuditOfTheSameGrowth(t *testing.T) {
	tables, owned := newTablesWithExtents(t), Range{inode.Root, 100}
	tables.SetVersion(pb.CommandVersion_COMMAND_VERSION_4)
	tables.CreateRoot(0, 0, 1)
	key := encodeNumber(inode.Root)
	tables.putUsage(tableQuotas, key[:], Usage{Bytes: 1000})
	request := &pb.UsageRequest{Sender: 100, Reports: []*pb.UsageReport{{Directory: inode.Root, Source: 101, Bytes: 1000, ReleasedBytes: 100}}}
	tables.ApplyUsageRequest(owned, request)
	tables.StartAudit(inode.Root)
	tables.ApplyUsageRequest(owned, request)
	bound, found := tables.EndAudit(inode.Root)
	require.True(t, found)
	findings := Findings{GetAudit: func(uint64) *Finding { return &Finding{Bound: bound} }}
	require.Equal(t, Decision{Audits: []uint64{inode.Root}}, tables.DecideGrowth(inode.Root, Usage{Bytes: 100}, findings))
	require.Equal(t, Decision{IsRefused: true}, tables.DecideGrowth(inode.Root, Usage{Bytes: 101}, findings))

	for refused, expected := range map[*pb.RefusedGrowth]syscall.Errno{
		nil: 0, {Directory: inode.Root, Bytes: 101}: syscall.EDQUOT, {Directory: inode.Root, Bytes: 102}: 0, {Directory: 2, Bytes: 101}: 0,
	} {
		errno, awaitsAudit := tables.CheckQuotas(inode.Root, Growth{Usage: Usage{Bytes: 101}, refused: refused})
		require.Equal(t, []any{expected, expected == 0}, []any{errno, awaitsAudit}, refused)
	}
}

func TestAuditReachesOnlyThePartitionsBelow(t *testing.T) {
	const near, distant, unrelated = 1 << 24, 2 << 24, 3 << 24
	tables := newTablesWithExtents(t)
	tables.CreateRoot(0, 0, 1)
	tables.ApplyUsageRequest(Range{inode.Root, near}, &pb.UsageRequest{Sender: near, Reports: []*pb.UsageReport{
		{Directory: inode.Root, Source: near, Bytes: 1, Height: 1, PartitionMask: getPartitionBit(distant)},
	}})
	reach := tables.GetReach([]uint64{inode.Root})
	require.Equal(t, []any{uint64(2), true, true, false}, []any{reach.Height, reach.MayInclude(near), reach.MayInclude(distant), reach.MayInclude(unrelated)})
}

// newScannedTables returns tables of version 4 whose root has three names for inode 2, at the start of a scan.
func newScannedTables(t *testing.T) *Tables {
	tables := newTablesWithExtents(t)
	tables.SetVersion(pb.CommandVersion_COMMAND_VERSION_4)
	tables.CreateRoot(0, 0, 1)
	for _, name := range []string{"a", "b", "c"} {
		tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_SET_DENTRY, Inode: inode.Root, Name: []byte(name), Child: 2, Type: uint32(inode.TypeFile)}, 1)
	}
	tables.StartUsageScan()
	return tables
}

func TestScanCountsNamesAcrossPagesAndLeaders(t *testing.T) {
	tables, counter := newScannedTables(t), new(NameCounter)
	for index := range uint32(3) {
		if index == 2 {
			counter = new(NameCounter)
		}
		page := tables.ListUsageClaims(1, counter)
		require.Equal(t, index, page.Claims[0].EarlierNameCount)
		if index == 0 { // A round that has failed lists its page again.
			require.Zero(t, tables.ListUsageClaims(1, counter).Claims[0].EarlierNameCount)
		}
		tables.advanceUsageScan(page)
	}
	require.False(t, tables.HasUsageScan())
}

func TestPageOfAnEarlierScanDoesNotAdvanceARecount(t *testing.T) {
	tables := newScannedTables(t)
	page := tables.ListUsageClaims(10, new(NameCounter))
	tables.StartUsageScan()
	tables.advanceUsageScan(page)
	require.True(t, tables.HasUsageScan())
}

func TestRecountKeepsEachChargeUntilItsClaim(t *testing.T) {
	const work, publish = 7, 8
	tables := newScannedTables(t)
	file := inode.Attributes{Mode: syscall.S_IFREG, LinkCount: 1, Size: 10}
	tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_CREATE_INODE, Inode: 9, Attributes: file.Append(nil), NewParent: work}, 1)
	tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: 9, LinkDelta: 1, NewParent: publish}, 1)
	tables.forgetUsageReports()
	require.Equal(t, Usage{10, 1}, tables.GetUsage(work), "a recount that fails here")

	// The scan of this partition ends, and the name in work is removed, before another partition claims the second name.
	tables.editContentsState().UsageScan = nil
	tables.applyClaim(&pb.UsageClaim{Inode: 9, Directory: work})
	tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: 9, LinkDelta: -1, FormerParent: work}, 1)
	tables.applyClaim(&pb.UsageClaim{Inode: 9, Directory: publish})
	require.Equal(t, []Usage{{}, {10, 1}}, []Usage{tables.GetUsage(work), tables.GetUsage(publish)})

	// A claim that was read before a rename does not undo it.
	tables.forgetUsageReports()
	tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: 9, NewParent: work, FormerParent: publish}, 1)
	tables.applyClaim(&pb.UsageClaim{Inode: 9, Directory: publish})
	require.Equal(t, []Usage{{10, 1}, {}}, []Usage{tables.GetUsage(work), tables.GetUsage(publish)})
}

func TestRecountRepairsAChargeInAnotherDirectory(t *testing.T) {
	const unrelated = 7
	tables := newScannedTables(t)
	file := inode.Attributes{Mode: syscall.S_IFREG, LinkCount: 3, Size: 10}
	tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_CREATE_INODE, Inode: 2, Attributes: file.Append(nil), NewParent: unrelated}, 1)
	require.Equal(t, Usage{10, 1}, tables.GetUsage(unrelated))
	tables.forgetUsageReports()
	tables.StartUsageScan()
	tables.advanceUsageScan(tables.ListUsageClaims(10, new(NameCounter)))
	require.Equal(t, []Usage{{}, {10, 1}}, []Usage{tables.GetUsage(unrelated), tables.GetUsage(inode.Root)})
	require.NoError(t, tables.VerifyAccounting())
}
