package client

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// maxSymlinkCount bounds the symbolic links that one path may follow, as on Linux.
	maxSymlinkCount = 40
	// maxStaleCount bounds the lookups of a name that has lost its inode. If each finds another inode, the timeout does.
	maxStaleCount = 100
	// maxWatchRefusalCount is the number of refusals that a name can get without being removed. However slow they are, they end no call.
	maxWatchRefusalCount = 3
)

// symlinkPolicy says how to resolve the last component. It is a set of bits.
type symlinkPolicy uint8

const (
	keepSymlink   symlinkPolicy = 0
	followSymlink symlinkPolicy = 1
	// hintLastDirectory takes a directory from a hint. The next request must read it, or act on a name in it: the check
	// of a mutation's edges precedes its commit.
	hintLastDirectory symlinkPolicy = 2
	// expectDirectory means that any other type is an error, so that a lookup will probably give a hint.
	expectDirectory symlinkPolicy = 4
)

// applyToInode resolves path and calls apply with its inode. It repeats both if the inode is deleted or may have lost
// its name in between. For an empty path, the entry has only the number.
func (o *operation) applyToInode(directory uint64, path string, policy symlinkPolicy, apply func(resolvedInode) error) error {
	if path == "" {
		return apply(newNumberedInode(directory))
	}
	return o.runWithHints(func() error { return o.resolveAndApply(directory, path, policy, apply) })
}

func (o *operation) resolveAndApply(directory uint64, path string, policy symlinkPolicy, apply func(resolvedInode) error) error {
	defer func() { o.needsEntryParent = false }()
	var deadline time.Duration
	var staleInode uint64
	var claim nameClaim
	for staleCount, refusalCount := 0, 0; ; {
		o.symlinkCount = 0
		indexes := o.getIndexSnapshot()
		entry, err := o.resolve(directory, path, policy)
		if err != nil {
			o.releaseName(&claim)
			return err
		}
		switch err = apply(resolvedInode{entry, indexes, o.entryParent}); {
		case errors.Is(err, errIndirect):
			// The first refusal starts a watch. Another may come from a link of the same name in another directory.
			refusalCount++
			o.needsEntryParent = refusalCount > 1
			if o.hasRepetitionTimedOut(&deadline) && refusalCount > maxWatchRefusalCount {
				return newAbandonedError(false, errNameUnstable, nil)
			}
		case errors.Is(err, syscall.ESTALE) && !errors.Is(err, errUnissued) && (staleCount < maxStaleCount || entry.Inode != staleInode):
			staleCount++
			staleInode, o.needsEntryParent = entry.Inode, true
			if o.hasRepetitionTimedOut(&deadline) && staleCount > maxStaleCount {
				return newAbandonedError(false, errNameUnstable, nil)
			}
		default:
			o.releaseName(&claim)
			return err
		}
		if count := staleCount + refusalCount; count >= maxWatchRefusalCount && (!o.defersNameClaim || count >= 3*maxWatchRefusalCount) {
			o.claimName(&claim, o.entryParent, entry.name)
		}
		claim.repetitionTime = o.client.clock.Now()
	}
}

// hasRepetitionTimedOut reports whether deadline has passed. If that is zero, it first starts the client's timeout.
func (o *operation) hasRepetitionTimedOut(deadline *time.Duration) bool {
	now := o.client.clock.Now()
	*deadline = cmp.Or(*deadline, now+o.client.timeout)
	return now >= *deadline
}

// resolve returns the inode of path. It has attributes only if the last lookup returned them.
func (o *operation) resolve(directory uint64, path string, policy symlinkPolicy) (DirEntry, error) {
	parsed, err := parsePath(directory, path)
	if err != nil {
		return DirEntry{}, err
	}
	if parsed.hasTrailingSlash {
		return o.walkToDirectory(parsed.directory, parsed.components, policy)
	}
	return o.walk(parsed.directory, parsed.components, policy)
}

func (o *operation) walkToDirectory(directory uint64, components string, policy symlinkPolicy) (DirEntry, error) {
	entry, err := o.walk(directory, components, policy|followSymlink|expectDirectory)
	if err == nil && !entry.IsDir() {
		return DirEntry{}, syscall.ENOTDIR
	}
	return entry, err
}

// walk alternates between hints and lookups, each of which resolves the components of one partition.
func (o *operation) walk(directory uint64, components string, policy symlinkPolicy) (DirEntry, error) {
	var deadline time.Duration
	var staleLink uint64
	hasUnusedHint := false
	for {
		_, name := splitLast(components)
		o.entryParent = 0
		if components == "" {
			return DirEntry{Inode: directory, Attributes: Attributes{Mode: syscall.S_IFDIR}, name: name}, nil
		}
		if found, isAssumed := o.assumeEdge(directory, components, policy); isAssumed {
			_, components, _ = strings.Cut(components, "/")
			if hasUnusedHint = false; found.target == "" {
				directory = found.child
				continue
			}
			entry, err := o.resolveTarget(directory, found.target, getTargetPolicy(policy, components))
			if err != nil || components == "" {
				return entry, err
			}
			if !entry.IsDir() {
				return DirEntry{}, syscall.ENOTDIR
			}
			directory = entry.Inode
			continue
		}
		if o.needsEntryParent {
			if parent, _ := splitLast(components); parent != "" {
				o.needsEntryParent = false
				entry, err := o.walkToDirectory(directory, parent, hintLastDirectory)
				if o.needsEntryParent = true; err != nil {
					return DirEntry{}, err
				}
				directory, components = entry.Inode, name
			}
			o.entryParent = directory
		}
		maxHintCount := 0
		if !hasUnusedHint { // Otherwise it was evicted, and another could be too.
			maxHintCount = o.countAssumableEdges(directory, components, policy)
		}
		step, err := o.lookupOrShare(directory, components, maxHintCount)
		if err != nil {
			return DirEntry{}, err
		}
		if hasUnusedHint = step.isHint; step.isHint {
			continue
		}
		entry := step.entry
		entry.name = name
		resolved, rest := splitAfter(components, step.resolvedCount)
		if entry.Attributes.Type() == inode.TypeSymlink && (rest != "" || policy&followSymlink != 0) {
			if parent, _ := splitLast(resolved); parent != "" {
				// The target is relative to the directory of the link, which the response does not name.
				if entry, err = o.walkToDirectory(directory, parent, hintLastDirectory); err != nil {
					return DirEntry{}, err
				}
				directory, components = entry.Inode, components[len(parent)+1:]
				continue
			}
			symlinkCount := o.symlinkCount
			entry, err = o.resolveSymlink(directory, resolved, step, getTargetPolicy(policy, rest))
			if errors.Is(err, syscall.ESTALE) && !o.isDeleted.Load() {
				// The link was deleted after the lookup. symlinkCount bounds only the repetitions with the same link.
				if step.entry.Inode != staleLink {
					staleLink, o.symlinkCount = step.entry.Inode, symlinkCount
					if o.hasRepetitionTimedOut(&deadline) {
						return DirEntry{}, newAbandonedError(false, errNameUnstable, nil)
					}
				}
				continue
			}
			if err != nil {
				return DirEntry{}, err
			}
		}
		if rest == "" {
			o.entryTarget = step.target
			return entry, nil
		}
		if !entry.IsDir() {
			return DirEntry{}, syscall.ENOTDIR
		}
		directory, components = entry.Inode, rest
	}
}

// lookupStep is the result of one lookup request.
type lookupStep struct {
	entry         DirEntry
	resolvedCount uint32
	// target is set if entry is a symbolic link in the same partition.
	target []byte
	// isHint means that the request has only added hints, and has not checked the assumed edges.
	isHint bool
}

func (o *operation) lookup(directory uint64, components string, maxHintCount int) (lookupStep, error) {
	if components = trimAtLongName(components); components == "" {
		return lookupStep{}, o.failAfterSearch(directory, syscall.ENAMETOOLONG)
	}
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	o.setLookup(x, directory, components)
	x.read.MaxHintCount = uint32(maxHintCount)
	assumed := o.edges
	entry, err := o.executeForEntry(x, 0)
	if err == nil && x.response.IsHint {
		if maxHintCount == 0 {
			return lookupStep{}, errMalformedResponse
		}
		o.edges = assumed
		return lookupStep{isHint: true}, nil
	}
	if err == nil && (entry.Inode == 0 || x.response.ResolvedCount == 0) {
		err = errMalformedResponse
	}
	return lookupStep{entry: entry, resolvedCount: x.response.ResolvedCount, target: x.response.Value}, err
}

func (o *operation) setLookup(x *exchange, directory uint64, components string) {
	o.client.counters.cacheMisses.Add(1)
	x.setRead(pb.ReadKind_READ_KIND_LOOKUP, directory, components)
}

// getTargetPolicy returns the policy for the target of a symbolic link, after which a path with policy continues with rest.
func getTargetPolicy(policy symlinkPolicy, rest string) symlinkPolicy {
	if rest != "" {
		return followSymlink | hintLastDirectory | expectDirectory
	}
	return policy
}

func (o *operation) resolveSymlink(directory uint64, name string, link lookupStep, policy symlinkPolicy) (DirEntry, error) {
	if len(link.target) == 0 && o.symlinkCount < maxSymlinkCount {
		var err error
		if link.target, err = o.readTarget(resolvedInode{DirEntry: DirEntry{Inode: link.entry.Inode, name: name}, parent: directory}); err != nil {
			o.symlinkCount++
			return DirEntry{}, err
		}
		if o.checksEdges.Load() && len(link.target) > 0 {
			o.hints.put(directory, name, hint{child: link.entry.Inode, target: string(link.target)})
		}
	}
	return o.resolveTarget(directory, string(link.target), policy)
}

func (o *operation) resolveTarget(directory uint64, target string, policy symlinkPolicy) (DirEntry, error) {
	if o.symlinkCount++; o.symlinkCount > maxSymlinkCount {
		return DirEntry{}, syscall.ELOOP
	}
	return o.resolve(directory, target, policy)
}

// checkSearch fails unless directory is a directory that the caller may search.
func (o *operation) checkSearch(directory uint64) error {
	_, err := o.readValue(pb.ReadKind_READ_KIND_LOOKUP, directory, ".")
	return err
}

// failAfterSearch returns err, unless the check that Linux makes before it looks at a name fails first.
func (o *operation) failAfterSearch(directory uint64, err error) error {
	if searchError := o.checkSearch(directory); searchError != nil {
		return searchError
	}
	return err
}

// lastComponent is the name that a mutation acts on. The server checks search permission on directory.
type lastComponent struct {
	directory uint64
	// name is empty for the root.
	name             string
	hasTrailingSlash bool
}

// isSpecial reports whether the component names no dentry.
func (l lastComponent) isSpecial() bool { return l.name == "" || l.name == "." || l.name == ".." }

// isOrdinary reports whether the server alone decides the result.
func (l lastComponent) isOrdinary() bool {
	return !l.isSpecial() && !l.hasTrailingSlash && len(l.name) <= inode.MaxNameLength
}

// resolvedParent records that components lead from start to directory.
type resolvedParent struct {
	start      uint64
	components string
	directory  uint64
	// edges were assumed on the way. Each request of a batch needs them, since it does not wait for the check of another.
	edges assumedEdges
}

// resolveParent resolves all but the last component of path.
func (o *operation) resolveParent(directory uint64, path string) (lastComponent, error) {
	parsed, err := parsePath(directory, path)
	if err != nil {
		return lastComponent{}, err
	}
	parent, name := splitLast(parsed.components)
	if !o.reuseParent(parsed.directory, parent) {
		o.symlinkCount = 0
		entry, err := o.walkToDirectory(parsed.directory, parent, hintLastDirectory)
		if err != nil {
			return lastComponent{}, err
		}
		o.lastParent = resolvedParent{parsed.directory, parent, entry.Inode, assumedEdges{slices.Clip(o.edges.encoded), o.edges.count}}
	}
	return lastComponent{directory: o.lastParent.directory, name: name, hasTrailingSlash: parsed.hasTrailingSlash}, nil
}

// reuseParent reports whether lastParent is the directory of components, and if so assumes its edges.
func (o *operation) reuseParent(start uint64, components string) bool {
	last := &o.lastParent
	switch {
	case last.start != start || last.components != components:
		return false
	case last.edges.count > 0 && o.usesHints && o.edges.count == 0:
		o.edges = last.edges
	}
	return last.edges.count == 0 || bytes.Equal(o.edges.encoded, last.edges.encoded)
}

// lookupLast returns the inode of a component that is not special, without following a symbolic link.
func (o *operation) lookupLast(last lastComponent) (DirEntry, error) {
	return o.walk(last.directory, last.name, keepSymlink)
}
