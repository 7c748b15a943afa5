package namespace

import (
	"iter"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A partition enforces the quotas of its own directories from their usage, once an audit has confirmed it. The reply to a report tells it the state of the
// quotas above, which it stores for the reported directory. It asks again for as long as one is reached. From version 4 on, that
// state and the totals refuse only a mutation whose refusal the leader has confirmed (quotacheck.go).
//
//	tableQuotas:        directory -> Usage: the limits
//	tableReachedQuotas: directory -> quotaState

const (
	flagBytesReached  = uint32(pb.QuotaFlag_QUOTA_FLAG_BYTES_REACHED)
	flagInodesReached = uint32(pb.QuotaFlag_QUOTA_FLAG_INODES_REACHED)
	flagHasByteLimit  = uint32(pb.QuotaFlag_QUOTA_FLAG_HAS_BYTE_LIMIT)

	// A quota is near if less than this remains, which is a minute of a large farm's output.
	nearBytes, nearInodeCount = 1 << 40, 10_000_000
)

func (t *Tables) getQuota(directory uint64) Usage {
	key := encodeNumber(directory)
	return decodeUsage(t.getValue(tableQuotas, key[:]))
}

// HasQuota reports whether directory itself has a quota.
func (t *Tables) HasQuota(directory uint64) bool { return t.getQuota(directory) != Usage{} }

// SetQuota executes a mutation of MUTATION_KIND_SET_QUOTA.
func (t *Tables) SetQuota(view View, operation Operation) syscall.Errno {
	attributes, found := view.GetInode(operation.Inode)
	errno := getFirstErrno(errnoUnless(isRoot(operation.Caller), syscall.EPERM), errnoUnless(found, syscall.ESTALE),
		errnoUnless(attributes.IsDirectory(), syscall.ENOTDIR))
	if key := encodeNumber(operation.Inode); errno == 0 {
		t.putUsage(tableQuotas, key[:], Usage{operation.Quota.GetMaxBytes(), operation.Quota.GetMaxInodes()})
	}
	return errno
}

// Growth is what a mutation would add to a directory.
type Growth struct {
	Usage
	// ArrivalIndex is pb.Mutation.ArrivalIndex.
	ArrivalIndex uint64
	// refused is Operation.RefusedGrowth.
	refused *pb.RefusedGrowth
}

// isRefusedBy reports whether the flags of reached limits apply to a growth by u.
func (u Usage) isRefusedBy(flags uint32) bool {
	return flags&flagBytesReached != 0 || flags&flagInodesReached != 0 && u.InodeCount > 0
}

// MinGrowth exceeds only a limit that is reached.
var MinGrowth = Growth{Usage: Usage{1, 1}}

// findReachedFlags returns the flags of the limits that growth would exceed.
func findReachedFlags(quota, usage, growth Usage) (flags uint32) {
	remaining := quota.subtractSaturating(usage)
	if quota.Bytes != 0 && growth.Bytes > remaining.Bytes {
		flags |= flagBytesReached
	}
	if quota.InodeCount != 0 && growth.InodeCount > remaining.InodeCount {
		flags |= flagInodesReached
	}
	return flags
}

// ListAncestors iterates over directory and its ancestors, up to the first one that the partition lacks.
func (t *Tables) ListAncestors(directory uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for remaining := maxLocalAncestors; remaining > 0 && yield(directory); remaining-- {
			attributes, found := t.GetInode(directory)
			if !found || directory == inode.Root {
				return
			}
			directory = attributes.Parent
		}
	}
}

// findOwnFlags returns the flags of the limits of one directory that growth exceeds by its total. Only an exact total is certain.
func (t *Tables) findOwnFlags(directory uint64, growth Usage) (flags uint32, isCertain bool) {
	quota := t.getQuota(directory)
	if quota == (Usage{}) {
		return 0, true
	}
	usage, reach := t.getUsageAndReach(directory)
	flags = findReachedFlags(quota, usage, growth)
	return flags, flags == 0 || reach.Height == 0
}

// FindQuotaFlags returns the pb.QuotaFlag bits of the limits that are reached at a directory and its ancestors, by the last audits
// and replies. awaitsAudit reports that a further limit seems to be reached, and that the leader is going to find out.
// From version 4 on, the flags only make a mutation wait for a check, so the totals suffice.
func (t *Tables) FindQuotaFlags(directory uint64) (flags uint32, awaitsAudit bool) {
	if !t.HasQuotas() {
		return 0, false
	}
	for ancestor := range t.ListAncestors(directory) {
		ownFlags, _ := t.findOwnFlags(ancestor, MinGrowth.Usage)
		if t.version < pb.CommandVersion_COMMAND_VERSION_4 {
			var isUncertain bool
			ownFlags, isUncertain = t.confirmByStoredAudit(ancestor, MinGrowth)
			awaitsAudit = awaitsAudit || isUncertain
		}
		flags |= ownFlags | t.getQuotaState(ancestor).flags&^flagHasByteLimit
	}
	return flags, awaitsAudit
}

// HasQuotas reports whether the partition has a quota, or has learned of one above that is reached.
func (t *Tables) HasQuotas() bool {
	return t.trees[tableQuotas].Len()+t.trees[tableQuotaAudits].Len()+t.trees[tableReachedQuotas].Len() > 0
}

// HasNearQuota reports whether a quota of the partition could be reached before the next regular reports.
func (t *Tables) HasNearQuota() bool {
	for key, quota := range t.listRows(tableQuotas) {
		if directory := decodeNumber(key); t.GetEncodedInode(directory) != nil &&
			findReachedFlags(decodeUsage(quota), t.GetUsage(directory), Usage{nearBytes, nearInodeCount}) != 0 {
			return true
		}
	}
	return false
}

// CheckQuotas returns EDQUOT if a quota leaves no space for growth in directory. Without that errno, awaitsAudit means that
// the caller must ask again.
func (t *Tables) CheckQuotas(directory uint64, growth Growth) (errno syscall.Errno, awaitsAudit bool) {
	if !t.HasQuotas() {
		return 0, false
	}
	if t.version >= pb.CommandVersion_COMMAND_VERSION_4 {
		decision := t.DecideGrowth(directory, growth.Usage, Findings{})
		// The plan may have changed since the leader has confirmed the refusal.
		if decision.IsRefused || decision.IsPending() && growth.refused != nil && directory == growth.refused.Directory && growth.Bytes >= growth.refused.Bytes {
			return syscall.EDQUOT, false
		}
		return 0, decision.IsPending()
	}
	for ancestor := range t.ListAncestors(directory) {
		flags, isUncertain := t.confirmByStoredAudit(ancestor, growth)
		if growth.isRefusedBy(flags | t.getQuotaState(ancestor).flags) {
			return syscall.EDQUOT, false
		}
		awaitsAudit = awaitsAudit || isUncertain
	}
	return 0, awaitsAudit
}

// getCreationGrowth counts an empty inode as one byte. So a reached limit of bytes refuses a new directory, which would not
// know that limit at first.
func (p *Planner) getCreationGrowth(size uint64) Growth {
	return Growth{Usage{max(size, 1), 1}, p.operation.ArrivalIndex, p.operation.RefusedGrowth}
}

// checkResizes returns EDQUOT if a step would make a file grow beyond a quota.
func (p *Planner) checkResizes(view LocalView) syscall.Errno {
	t := view.GetTables()
	for _, step := range p.Steps {
		if step.Kind != pb.StepKind_STEP_KIND_SET_ATTRIBUTES || !t.HasQuotas() {
			continue
		}
		if growth := t.getGrowth(step); growth > 0 {
			return view.CheckQuotas(t.getCharge(step.Inode), Growth{Usage{Bytes: uint64(growth)}, p.operation.ArrivalIndex, p.operation.RefusedGrowth})
		}
	}
	return 0
}

func (t *Tables) describeUsage(directory uint64, attributes *inode.Attributes, caller *pb.Credentials) *pb.DirectoryUsage {
	described := &pb.DirectoryUsage{Inode: directory, Parent: attributes.Parent}
	if quota := t.getQuota(directory); quota != (Usage{}) {
		described.Quota = &pb.DirectoryQuota{MaxBytes: quota.Bytes, MaxInodes: quota.InodeCount}
	}
	mayWalk := attributes.Permits(caller, inode.PermissionRead) && attributes.Permits(caller, inode.PermissionExecute)
	if described.IsHidden = described.Quota == nil && !mayWalk; !described.IsHidden {
		usage := t.GetUsage(directory)
		described.Bytes, described.InodeCount = usage.Bytes, usage.InodeCount
	}
	return described
}

// Quotas iterates over the directories with a quota, from the number start on. It omits those in the trash.
func (t *Tables) Quotas(start uint64) iter.Seq[*pb.DirectoryUsage] {
	return func(yield func(*pb.DirectoryUsage) bool) {
		var cursor btree.Cursor
		key := encodeNumber(start)
		for cursor.Seek(t.trees[tableQuotas], key[:]); cursor.Valid(); cursor.Next() {
			directory := decodeNumber(cursor.Key())
			if attributes, found := t.GetInode(directory); found && !yield(t.describeUsage(directory, &attributes, nil)) {
				return
			}
		}
	}
}

func (t *Tables) readUsage(view ReadView, caller *pb.Credentials, read *pb.Read, response *pb.Response) syscall.Errno {
	if read.Kind == pb.ReadKind_READ_KIND_LIST_QUOTAS {
		for usage := range t.Quotas(read.Inode) {
			if response.HasMore = len(response.Usages) == getPageLimit(read); response.HasMore {
				break
			}
			response.Usages = append(response.Usages, usage)
		}
		return 0
	}
	attributes, found := view.GetInode(read.Inode)
	errno := getFirstErrno(errnoUnless(t.contents != nil, syscall.EOPNOTSUPP), errnoUnless(found, syscall.ESTALE))
	if errno == 0 && attributes.IsDirectory() {
		response.Usages = append(response.Usages, t.describeUsage(read.Inode, &attributes, caller))
	} else if errno == 0 {
		response.Usages = append(response.Usages, &pb.DirectoryUsage{Inode: read.Inode, Parent: t.getCharge(read.Inode), IsFile: true})
	}
	return errno
}
