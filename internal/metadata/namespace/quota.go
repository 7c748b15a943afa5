package namespace

import (
	"iter"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A partition enforces the quotas of its own directories from their usage. The reply to a report tells it the state of the
// quotas above, which it stores for the reported directory. It asks again for as long as one is reached.
//
//	tableQuotas:        directory -> Usage: the limits
//	tableReachedQuotas: directory -> pb.QuotaFlag bits: 1 byte
//	tableNearQuotas:    directory -> the same, for those with only QUOTA_FLAG_NEAR

const (
	flagNear          = uint32(pb.QuotaFlag_QUOTA_FLAG_NEAR)
	flagBytesReached  = uint32(pb.QuotaFlag_QUOTA_FLAG_BYTES_REACHED)
	flagInodesReached = uint32(pb.QuotaFlag_QUOTA_FLAG_INODES_REACHED)

	// A quota is near if less than this remains, which is a minute of a large farm's output.
	nearBytes, nearInodeCount = 1 << 40, 10_000_000
)

func (t *Tables) getQuota(directory uint64) Usage {
	key := encodeNumber(directory)
	return decodeUsage(t.getValue(tableQuotas, key[:]))
}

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

func (t *Tables) getQuotaFlags(directory uint64) uint32 {
	key := encodeNumber(directory)
	for _, table := range []int{tableReachedQuotas, tableNearQuotas} {
		if value := t.getValue(table, key[:]); len(value) > 0 {
			return uint32(value[0])
		}
	}
	return 0
}

func (t *Tables) setQuotaFlags(directory uint64, flags uint32) {
	key, value := encodeNumber(directory), []byte{byte(flags)}
	t.writeRow(tableReachedQuotas, key[:], rowValue{value, flags > flagNear})
	t.writeRow(tableNearQuotas, key[:], rowValue{value, flags == flagNear})
}

// FindQuotaFlags returns the pb.QuotaFlag bits that growth would give the quotas of a directory and of its ancestors.
func (t *Tables) FindQuotaFlags(directory uint64, growth Usage) (flags uint32) {
	if !t.HasQuotas() {
		return 0
	}
	classify := func(used, growth, limit, nearDistance uint64, reachedFlag uint32) {
		switch remaining := limit - min(used, limit); {
		case limit != 0 && growth > remaining:
			flags |= reachedFlag | flagNear
		case limit != 0 && remaining < nearDistance:
			flags |= flagNear
		}
	}
	for range maxLocalAncestors {
		if flags |= t.getQuotaFlags(directory); t.getQuota(directory) != (Usage{}) {
			quota, usage := t.getQuota(directory), t.GetUsage(directory)
			classify(usage.Bytes, growth.Bytes, quota.Bytes, nearBytes, flagBytesReached)
			classify(usage.InodeCount, growth.InodeCount, quota.InodeCount, nearInodeCount, flagInodesReached)
		}
		attributes, found := t.GetInode(directory)
		if !found || directory == inode.Root {
			break
		}
		directory = attributes.Parent
	}
	return flags
}

// HasQuotas reports whether the partition has a quota, or has learned of one above that is near.
func (t *Tables) HasQuotas() bool {
	return t.trees[tableQuotas].Len()+t.trees[tableReachedQuotas].Len()+t.trees[tableNearQuotas].Len() > 0
}

// CheckNewInode returns EDQUOT if a quota leaves no space for another inode of size bytes in directory. That includes an
// empty one at a reached limit of bytes, since a new directory would not know that limit at first.
func (t *Tables) CheckNewInode(directory, size uint64) syscall.Errno {
	return errnoUnless(t.FindQuotaFlags(directory, Usage{max(size, 1), 1}) <= flagNear, syscall.EDQUOT)
}

// checkResizes returns EDQUOT if a step would make a file grow beyond a quota.
func (t *Tables) checkResizes(steps []*pb.Step) syscall.Errno {
	for _, step := range steps {
		if step.Kind != pb.StepKind_STEP_KIND_SET_ATTRIBUTES || !t.HasQuotas() {
			continue
		}
		if growth := t.getGrowth(step); growth > 0 && t.FindQuotaFlags(t.getCharge(step.Inode), Usage{Bytes: uint64(growth)})&flagBytesReached != 0 {
			return syscall.EDQUOT
		}
	}
	return 0
}

func (t *Tables) describeUsage(directory uint64, attributes *inode.Attributes, caller *pb.Credentials) *pb.DirectoryUsage {
	described := &pb.DirectoryUsage{Inode: directory, Parent: attributes.Parent}
	if quota := t.getQuota(directory); quota != (Usage{}) {
		described.Quota = &pb.DirectoryQuota{MaxBytes: quota.Bytes, MaxInodes: quota.InodeCount}
	}
	if described.IsHidden = described.Quota == nil && !attributes.Permits(caller, inode.PermissionRead|inode.PermissionExecute); !described.IsHidden {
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
