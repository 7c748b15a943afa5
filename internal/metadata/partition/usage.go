package partition

import (
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// GetRange returns the numbers that the partition owns.
func (p *Partition) GetRange() namespace.Range {
	return namespace.Range{Start: p.assignment.GetStart(), Limit: p.assignment.GetAllocationLimit()}
}

// HasUsageWork reports whether the leader has reports to make. Below version 3, its first command starts the scan.
func (p *Partition) HasUsageWork() bool {
	return p.assignment != nil && !p.isLoading && (p.tables.HasUsageWork() || p.version < pb.CommandVersion_COMMAND_VERSION_3)
}

// HasQuotas reports whether the partition has a quota, or has learned of one above that is reached.
func (p *Partition) HasQuotas() bool { return p.tables.HasQuotas() }

// CountDirectUsageChanges counts the changes of usage that no report has caused. It is local to the replica.
func (p *Partition) CountDirectUsageChanges() uint64 { return p.tables.CountDirectUsageChanges() }

// GetTables returns the tables, regardless of intents. The caller must not change them.
func (p *Partition) GetTables() *namespace.Tables { return p.tables }

// HasPendingRelink reports whether an intent with an index up to maxIndex moves or removes an inode. Its transaction may have committed.
func (p *Partition) HasPendingRelink(maxIndex uint64) bool {
	return p.hasPendingStep(maxIndex, func(step *pb.Step) bool { return removesName(step) || step.LinkDelta < 0 })
}

func (p *Partition) hasPendingStep(maxIndex uint64, matches func(*pb.Step) bool) bool {
	for _, intent := range p.intents {
		if intent.Index <= maxIndex && slices.ContainsFunc(intent.Prepare.Steps, matches) {
			return true
		}
	}
	return false
}

// leavesQuotaDirectory reports whether step takes a local file or a subdirectory from a directory that has a quota.
func (p *Partition) leavesQuotaDirectory(step *pb.Step) bool {
	return p.tables.HasQuota(step.FormerParent) || step.LinkDelta < 0 && p.tables.HasQuota(step.Inode)
}

// CheckUsageRequest returns Done if the partition owns all that request concerns.
func (p *Partition) CheckUsageRequest(request *pb.UsageRequest) Disposition {
	if disposition := p.CheckOwnership(p.assignment.GetStart()); disposition != Done {
		return disposition
	}
	if slices.ContainsFunc(request.Reports, func(report *pb.UsageReport) bool { return !p.Owns(report.Directory) }) ||
		slices.ContainsFunc(request.Claims, func(claim *pb.UsageClaim) bool { return !p.Owns(claim.Inode) }) ||
		slices.ContainsFunc(request.Queries, func(directory uint64) bool { return !p.Owns(directory) }) {
		return Redirect
	}
	return Done
}

func (p *Partition) applyUsage(entry Entry, command *pb.PartitionCommand) Outcome {
	if !isCheckedInTerm(command, entry) {
		return Outcome{Disposition: Outdated}
	}
	if command.UsageSettlement != nil {
		p.tables.ApplyUsageSettlement(p.GetRange(), command.UsageSettlement, entry.Index)
	}
	if command.UsageRequest == nil {
		return Outcome{}
	}
	if disposition := p.CheckUsageRequest(command.UsageRequest); disposition != Done {
		return Outcome{Disposition: disposition}
	}
	disputed := p.tables.ApplyClaims(command.UsageRequest.Claims, func(claim *pb.UsageClaim) bool { return p.isClaimDisputed(entry, claim) })
	for _, claim := range disputed {
		claim.ObservedIndex = entry.Index
	}
	p.tables.ApplyUsageRequest(p.GetRange(), command.UsageRequest)
	return Outcome{DisputedClaims: disputed}
}

// isClaimDisputed reports whether claim would record a name that the inode may have lost, or that an intent is going to record.
func (p *Partition) isClaimDisputed(entry Entry, claim *pb.UsageClaim) bool {
	if p.version < pb.CommandVersion_COMMAND_VERSION_4 {
		return false
	}
	isNew, isCharged := p.tables.IsClaimNew(claim)
	return isNew && (isCharged && !p.checkCommandCondition(entry, &pb.NameCondition{ObservedIndex: claim.ObservedIndex, NameHashes: []uint32{anyNameHash}}, claim.Inode) ||
		p.locks.isHeld(claim.Inode, nil, lockInodeWrite))
}

// RepeatClaims is namespace.Tables.RepeatClaims with the locks of the intents.
func (p *Partition) RepeatClaims(page *pb.UsageSettlement, disputed []*pb.UsageClaim) []*pb.UsageClaim {
	return p.tables.RepeatClaims(page, disputed, func(directory uint64, name []byte) bool { return p.locks.isHeld(directory, name, lockDentryWrite) })
}

func (p *Partition) applyQuotaChange(operation namespace.Operation) Outcome {
	view := p.NewView()
	errno := p.tables.SetQuota(&view, operation)
	return Outcome{Disposition: view.Disposition, Result: namespace.Result{Errno: errno}}
}

// CheckQuotas implements namespace.View. An audit delays the mutation as an intent does.
func (v *View) CheckQuotas(directory uint64, growth namespace.Growth) syscall.Errno {
	errno, awaitsAudit := v.partition.tables.CheckQuotas(directory, growth)
	// An acknowledged removal or move may still be an intent, and a total without reports has had no audit that waits for it.
	if p := v.partition; errno != 0 && p.version >= pb.CommandVersion_COMMAND_VERSION_4 && p.hasPendingStep(growth.ArrivalIndex, p.leavesQuotaDirectory) {
		errno, awaitsAudit = 0, true
	}
	if awaitsAudit && v.Disposition == Done {
		if v.Disposition = Locked; v.partition.version >= pb.CommandVersion_COMMAND_VERSION_4 {
			v.QuotaWait = &QuotaWait{Directory: directory, Growth: growth}
		}
	}
	return errno
}

// QuotaWait is the growth of a mutation that the quotas neither admit nor refuse yet.
type QuotaWait struct {
	Directory uint64
	Growth    namespace.Growth
	// ArrivalSerial belongs to the leader, which sets it when it first examines the wait.
	ArrivalSerial uint64
}
