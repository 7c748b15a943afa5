package history

import (
	"cmp"
	"slices"
	"syscall"
	"time"
)

// A call on a path is not atomic: it looks up one component at a time, each at some instant of the call, and
// then acts on the result. Making each lookup a step would multiply the orders that the search has to try. So
// the state holds every cursor that the walks of the unfinished calls could have reached, and each change of
// the tree extends that set.

// cursor is a point that a call can have reached.
type cursor struct {
	call *call
	// phase is an index into call.walks, or one of the constants below.
	phase int
	// position counts the resolved components, or in phaseActing the actions that have taken effect.
	position int
	node     nodeID
	// number and fileType are those of node when a stat that reports no links, or a link that reports EPERM,
	// found it, and otherwise zero.
	number   uint64
	fileType uint32
}

const (
	// phaseFailed means that a walk can have failed with the recorded errno.
	phaseFailed = 2
	phaseActing = 3
)

func compareCursors(a, b cursor) int {
	return cmp.Or(cmp.Compare(a.call.id, b.call.id), cmp.Compare(a.phase, b.phase), cmp.Compare(a.position, b.position),
		cmp.Compare(a.node, b.node), cmp.Compare(a.number, b.number))
}

func (c cursor) isWalking() bool {
	return c.phase < phaseFailed && c.position < len(c.call.walks[c.phase].components)
}

// isResolvedByServer is true for the last component of an attribute change, which the server may look up when it applies
// the change. The client resolves any other to an inode number before it returns, which the server may check later.
func (c cursor) isResolvedByServer() bool {
	isAttributeChange := slices.Contains([]Kind{KindChmod, KindChown, KindTruncate, KindSetLayout}, c.call.Input.Kind)
	return isAttributeChange && c.position == len(c.call.walks[0].components)-1
}

// advance looks up the next component of a walk.
func (c cursor) advance(t tree) (next cursor, errno syscall.Errno) {
	w := &c.call.walks[c.phase]
	child, errno := t.lookupChild(dentry{c.node, w.components[c.position]}, c.call.Input.IsUnprivileged)
	isLast := c.position == len(w.components)-1
	switch {
	case errno != 0:
		return next, errno
	case c.call.precedesCreation(child.id) && !c.isResolvedByServer():
		return next, syscall.ENOENT
	case child.getType() == syscall.S_IFLNK && (!isLast || w.followsSymlink):
		return next, syscall.ENOENT // every symbolic link of the workload dangles
	case !child.isDirectory() && (!isLast || w.needsDirectory):
		return next, syscall.ENOTDIR
	}
	next = cursor{call: c.call, phase: c.phase, position: c.position + 1, node: child.id}
	if isLast && (c.call.reportsNoLinks() || c.call.Input.Kind == KindLink && c.call.Output.Errno == syscall.EPERM && c.phase == 0) {
		next.number, next.fileType = child.number, child.getType()
	}
	return next, 0
}

// state is immutable.
type state struct {
	tree tree
	// cursors is sorted.
	cursors []cursor
}

// extendCursors adds all that can be reached in the current tree. A cursor sorts before its successors.
func (s *state) extendCursors() {
	for index := 0; index < len(s.cursors); index++ {
		current := s.cursors[index]
		if !current.isWalking() {
			continue
		}
		if next, errno := current.advance(s.tree); errno == 0 {
			s.addCursor(next)
		} else if !current.call.isUnknown() && current.call.Output.Errno == errno {
			s.addCursor(cursor{call: current.call, phase: phaseFailed})
		}
	}
}

func (s *state) addCursor(added cursor) {
	if index, found := slices.BinarySearchFunc(s.cursors, added, compareCursors); !found {
		s.cursors = slices.Insert(s.cursors, index, added)
	}
}

func (s *state) cloneWithout(isRemoved func(cursor) bool) *state {
	return &state{tree: s.tree, cursors: slices.DeleteFunc(slices.Clone(s.cursors), isRemoved)}
}

func (s *state) findBase(w *walk) nodeID {
	if w.base == 0 {
		return rootID
	}
	return s.tree.findNumber(w.base)
}

// listResults returns the nodes at which a walk can have ended.
func (s *state) listResults(c *call, phase int) (results []nodeID) {
	if len(c.walks[phase].components) == 0 {
		return []nodeID{s.findBase(&c.walks[phase])}
	}
	for _, candidate := range s.cursors {
		if candidate.call == c && candidate.phase == phase && !candidate.isWalking() {
			results = append(results, candidate.node)
		}
	}
	return results
}

// model is the sequential specification of one subtree.
type model struct {
	rootNumber     uint64
	minRetention   time.Duration
	hasSystemCalls bool
	// issuedNumbers were reported by creations, so none belongs to a node whose number is not known.
	issuedNumbers map[uint64]bool
	// scratch is the tree that an action changes. Most actions leave it equal to the current one.
	scratch tree
}

// applyStep returns the states that can follow a step, which are none if it cannot take effect in current.
func (m *model) applyStep(current *state, next step) []*state {
	c := next.call
	if next.kind == stepAction {
		return m.applyAction(current, next)
	}
	result := &state{tree: current.tree, cursors: slices.Clone(current.cursors)}
	result.addCursor(cursor{call: c, phase: phaseActing})
	for phase := range c.walks {
		if w := &c.walks[phase]; len(w.components) > 0 {
			result.addCursor(cursor{call: c, phase: phase, node: result.findBase(w)})
		}
	}
	result.extendCursors()
	return []*state{result}
}

func (m *model) applyAction(current *state, next step) (results []*state) {
	c := next.call
	isOwn := func(candidate cursor) bool { return candidate.call == c }
	actingIndex := slices.IndexFunc(current.cursors, func(candidate cursor) bool { return isOwn(candidate) && candidate.phase == phaseActing })
	if c.hasWalk() && actingIndex < 0 {
		return nil
	}
	for _, source := range current.listResults(c, 0) {
		for _, destination := range current.listResults(c, 1) {
			m.scratch = append(m.scratch[:0], current.tree...)
			a := action{model: m, call: c, tree: m.scratch, cursors: current.cursors, index: next.index, source: source, destination: destination}
			if errno := a.execute(); a.hasMismatch || !c.allowsErrno(errno) {
				continue
			}
			result := current.cloneWithout(isOwn)
			if c.hasWalk() && current.cursors[actingIndex].position+1 < c.actionCount {
				// The remaining actions of a listing use the same directory.
				result.addCursor(cursor{call: c, position: len(c.walks[0].components), node: source})
				result.addCursor(cursor{call: c, phase: phaseActing, position: current.cursors[actingIndex].position + 1})
			}
			if !slices.Equal(a.tree, current.tree) {
				result.tree = slices.Clone(a.tree)
				result.extendCursors()
			}
			results = append(results, result)
		}
	}
	if slices.Contains(current.cursors, cursor{call: c, phase: phaseFailed}) || c.isUnknown() && len(results) == 0 {
		results = append(results, current.cloneWithout(isOwn))
	}
	return results
}
