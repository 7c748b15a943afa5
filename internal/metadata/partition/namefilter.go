package partition

import (
	"maps"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Only logs of cluster versions 1 and 2 have name filters. A directory with one has no name outside the filter, and no intent that would add one. A command
// that adds a name needs the revocation of the filter, and drops it. The filters are replicated, so a new
// leader knows which directories wait for the leases of its predecessor. See journal/absent-names.md.

// maxNameFilters bounds the name filters of one partition.
const maxNameFilters = 256

// HasNameFilters reports whether any directory has a name filter.
func (p *Partition) HasNameFilters() bool { return len(p.nameFilters) > 0 }

func newNameFilterKey(directory uint64) *pb.LeaseKey {
	return &pb.LeaseKey{Parent: directory, Name: []byte(inode.NameFilterKey)}
}

// PlanNameFilter returns the name filter that a command would add now, or the empty string.
func (p *Partition) PlanNameFilter(directory uint64) inode.NameFilter {
	if p.nameFilters[directory] != "" || len(p.nameFilters) >= maxNameFilters ||
		p.CheckOwnership(directory) != Done || p.locks.isHeld(directory, nil, lockEntriesWrite) {
		return ""
	}
	return p.tables.BuildNameFilter(directory)
}

func (p *Partition) addNameFilter(directory uint64) {
	if filter := p.PlanNameFilter(directory); filter != "" {
		putInMap(&p.nameFilters, directory, filter)
	}
}

// changesNameFilter reports whether step may add a name to a directory that has a filter.
func (p *Partition) changesNameFilter(step *pb.Step) bool {
	return step.Kind == pb.StepKind_STEP_KIND_SET_DENTRY && step.Child != 0 && p.nameFilters[step.Inode] != ""
}

// dropNameFilters drops the filters among keys, whose leases have been revoked in the current term.
func (p *Partition) dropNameFilters(keys []*pb.LeaseKey) {
	for _, key := range keys {
		if string(key.Name) == inode.NameFilterKey {
			deleteFromMap(&p.nameFilters, key.Parent)
		}
	}
}

func (p *Partition) encodeNameFilters() (stored []*pb.StoredNameFilter) {
	for _, directory := range slices.Sorted(maps.Keys(p.nameFilters)) {
		stored = append(stored, &pb.StoredNameFilter{Directory: directory, Filter: []byte(p.nameFilters[directory])})
	}
	return stored
}

func (p *Partition) restoreNameFilters(stored []*pb.StoredNameFilter) {
	for _, record := range stored {
		putInMap(&p.nameFilters, record.Directory, inode.NameFilter(record.Filter))
	}
}
