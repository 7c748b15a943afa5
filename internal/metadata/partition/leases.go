package partition

import (
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// applyLeaseChange applies a command of COMMAND_KIND_CHANGE_LEASES.
func (p *Partition) applyLeaseChange(entry Entry, command *pb.PartitionCommand) {
	switch {
	case command.AddNameFilter != 0:
		p.addNameFilter(command.AddNameFilter)
	case command.DropNameFilters:
		if command.Revoked.GetTerm() == entry.Term {
			p.dropNameFilters(command.Revoked.GetKeys())
			p.releaseWithheldKeys(command.Revoked.GetKeys())
		}
	case command.WithholdKeys:
		p.withholdKeys(entry, command.Revoked)
	case command.WithheldAgeIndex != 0:
		if command.Revoked.GetTerm() == entry.Term {
			p.raiseWithheldAges(command.WithheldAgeIndex, time.Duration(command.WithheldAgeNanoseconds))
		}
	case command.ExpireWithheldIndex != 0:
		p.expireWithheldKeys(command.ExpireWithheldIndex)
	}
}

// checkRevocation tests whether the leader has revoked the leases that steps would invalidate, and if so drops their name filters.
func (p *Partition) checkRevocation(entry Entry, steps []*pb.Step, revoked *pb.Revoked) Outcome {
	// A name can become a directory between propose and apply, and a revocation by the leader of another
	// term says nothing about the grants of this one.
	keys := p.GetLeaseKeys(steps)
	for index, key := range keys {
		// The revoked keys of a batch are usually in the order of its steps.
		if revoked.GetTerm() != entry.Term || !slices.ContainsFunc(revoked.GetKeys()[min(index, len(revoked.GetKeys())):], key.EqualVT) &&
			!slices.ContainsFunc(revoked.GetKeys(), key.EqualVT) {
			return Outcome{Disposition: NeedsRevocation, LeaseKeys: keys}
		}
	}
	p.dropNameFilters(keys)
	p.releaseWithheldKeys(keys)
	return Outcome{}
}

// GetLeaseKeys returns the leasable data that steps would change in the current state. Version 3 has none.
func (p *Partition) GetLeaseKeys(steps []*pb.Step) (keys []*pb.LeaseKey) {
	if p.version >= pb.CommandVersion_COMMAND_VERSION_3 {
		return nil
	}
	for _, step := range steps {
		if key := p.tables.GetLeaseKey(step); key != nil {
			keys = append(keys, key)
		}
		if p.changesNameFilter(step) {
			keys = append(keys, newNameFilterKey(step.Inode))
		}
	}
	return keys
}
