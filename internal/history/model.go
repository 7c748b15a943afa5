package history

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/anishathalye/porcupine"
)

// A call on a path is not atomic: it makes one lookup per component, and then acts on the result. So the model
// divides a call into steps, each of which must take effect at some instant of the call, and keeps the
// progress of unfinished calls in its state.

// walk is the resolution of a Location.
type walk struct {
	base uint64
	// components are indexes into names.
	components []int
	// lastName is the component that the action handles itself, if the walk stops at the parent.
	lastName       int
	needsDirectory bool
	followsSymlink bool
}

// call is an operation that is prepared for the model.
type call struct {
	*Operation
	// id is also the id of the node that the call creates.
	id nodeID
	// walks resolve Input.Location and Input.Destination, independently of each other.
	walks [2]walk
	// actionCount is the count of steps after the walks.
	actionCount int
}

// actionPhase is the step.phase of an action. A lower phase is an index into call.walks.
const actionPhase = 2

type step struct {
	call         *call
	phase, index int
}

// progress is the state of a call of which some steps have taken effect.
type progress struct {
	id        nodeID
	stepCount [actionPhase + 1]int
	cursors   [2]nodeID
	hasFailed bool
}

type state struct {
	tree tree
	// treeHash caches the hash of tree, or is zero.
	treeHash uint64
	// pending is sorted by id.
	pending []progress
}

func parseWalk(location Location, stopsAtParent bool) (walk, error) {
	parsed := walk{base: location.Base, needsDirectory: stopsAtParent, followsSymlink: stopsAtParent}
	components := strings.FieldsFunc(location.Path, func(character rune) bool { return character == '/' })
	if location.Base == 0 && len(components) > 0 {
		components = components[1:]
	}
	for _, component := range components {
		index := slices.Index(names[:], component)
		if index < 0 {
			return walk{}, fmt.Errorf("path %q has a component that is not one of %q", location.Path, names)
		}
		parsed.components = append(parsed.components, index)
	}
	if stopsAtParent {
		last := len(parsed.components) - 1
		if last < 0 {
			return walk{}, fmt.Errorf("path %q has no last component", location.Path)
		}
		parsed.components, parsed.lastName = parsed.components[:last], parsed.components[last]
	}
	return parsed, nil
}

// newCall prepares the operation that has this index in its subtree.
func newCall(operation *Operation, index int) (prepared *call, err error) {
	prepared = &call{Operation: operation, id: rootID + 1 + nodeID(index), actionCount: 1}
	kind, source := operation.Input.Kind, &prepared.walks[0]
	stopsAtParent := kind.isCreation() || slices.Contains([]Kind{KindUnlink, KindRmdir, KindRename, KindLookup}, kind)
	if *source, err = parseWalk(operation.Input.Location, stopsAtParent); err != nil {
		return nil, err
	}
	source.followsSymlink = source.followsSymlink || kind != KindLstat && kind != KindReadlink && kind != KindLink
	source.needsDirectory = source.needsDirectory || kind == KindList || kind == KindReadPage
	if kind == KindList && operation.Output.IsSuccess() {
		prepared.actionCount = len(names) // a listing observes each name at its own instant
	}
	if kind == KindRename || kind == KindLink {
		prepared.walks[1], err = parseWalk(operation.Input.Destination, true)
	}
	return prepared, err
}

func (c *call) getStepCounts() [actionPhase + 1]int {
	return [...]int{len(c.walks[0].components), len(c.walks[1].components), c.actionCount}
}

func (c *call) getSteps() (steps []step) {
	for phase, count := range c.getStepCounts() {
		for index := range count {
			steps = append(steps, step{c, phase, index})
		}
	}
	return steps
}

func (c *call) isUnknown() bool { return c.Output.Outcome == OutcomeUnknown }

// allowsErrno reports whether the recorded result is consistent with errno, which may be zero.
func (c *call) allowsErrno(errno syscall.Errno) bool { return c.isUnknown() || c.Output.Errno == errno }

// model is the sequential specification of one subtree.
type model struct {
	rootNumber   uint64
	minRetention time.Duration
	// issuedNumbers were reported by creations, so none belongs to a node whose number is not known.
	issuedNumbers map[uint64]bool
	// scratch is the tree that an action changes. Most actions leave it equal to the current one.
	scratch tree
}

// applyStep returns the state after a step, or nil if the step cannot take effect in current.
func (m *model) applyStep(current *state, next step) *state {
	c := next.call
	position, isStarted := slices.BinarySearchFunc(current.pending, c.id, func(p progress, id nodeID) int { return cmp.Compare(p.id, id) })
	p := progress{id: c.id}
	if isStarted {
		p = current.pending[position]
	}
	counts := c.getStepCounts()
	result := state{tree: current.tree, treeHash: current.treeHash}
	switch {
	case next.phase != actionPhase && next.index != p.stepCount[next.phase]:
		return nil
	case next.phase == actionPhase && (p.stepCount[0] != counts[0] || p.stepCount[1] != counts[1]):
		return nil
	case p.hasFailed:
	case next.phase == actionPhase:
		m.scratch = append(m.scratch[:0], current.tree...)
		a := action{model: m, call: c, tree: m.scratch, index: next.index}
		a.source, a.destination = p.getCursor(c, 0, a.tree), p.getCursor(c, 1, a.tree)
		if errno := a.execute(); a.hasMismatch || !c.allowsErrno(errno) {
			return nil
		}
		if !slices.Equal(a.tree, current.tree) {
			result.tree, result.treeHash = slices.Clone(a.tree), 0
		}
	default:
		if errno := p.advanceCursor(c, next.phase, current.tree); errno != 0 {
			if !c.allowsErrno(errno) {
				return nil
			}
			p.hasFailed, p.cursors = true, [2]nodeID{}
		}
	}
	p.stepCount[next.phase]++
	result.pending = append(result.pending, current.pending[:position]...)
	if p.stepCount != counts {
		result.pending = append(result.pending, p)
	}
	if isStarted {
		position++
	}
	result.pending = append(result.pending, current.pending[position:]...)
	return &result
}

func (p *progress) getCursor(c *call, phase int, t tree) nodeID {
	switch base := c.walks[phase].base; {
	case p.stepCount[phase] > 0:
		return p.cursors[phase]
	case base == 0:
		return rootID
	default:
		return t.findNumber(base)
	}
}

// advanceCursor looks up the next component of a walk.
func (p *progress) advanceCursor(c *call, phase int, t tree) syscall.Errno {
	w, index := &c.walks[phase], p.stepCount[phase]
	child, errno := t.lookupChild(dentry{p.getCursor(c, phase, t), w.components[index]}, c.Input.IsUnprivileged)
	isLast := index == len(w.components)-1
	switch {
	case errno != 0:
		return errno
	case child.getType() == syscall.S_IFLNK && (!isLast || w.followsSymlink):
		return syscall.ENOENT // every symbolic link of the workload dangles
	case !child.isDirectory() && (!isLast || w.needsDirectory):
		return syscall.ENOTDIR
	}
	p.cursors[phase] = child.id
	return 0
}

func (m *model) getSpecification() porcupine.Model {
	seed := maphash.MakeSeed()
	return porcupine.Model{
		Init: func() any { return &state{tree: newTree(m.rootNumber)} },
		Step: func(current, input, _ any) (bool, any) {
			next := m.applyStep(current.(*state), input.(step))
			return next != nil, next
		},
		Equal: func(first, second any) bool {
			a, b := first.(*state), second.(*state)
			return slices.Equal(a.pending, b.pending) && slices.Equal(a.tree, b.tree)
		},
		Hash: func(value any) uint64 {
			current := value.(*state)
			if current.treeHash == 0 {
				for _, n := range current.tree {
					current.treeHash += maphash.Comparable(seed, n)
				}
			}
			hash := current.treeHash
			for _, p := range current.pending {
				hash += maphash.Comparable(seed, p)
			}
			return hash
		},
	}
}

// convertOperations returns the steps of all operations that have or may have taken effect.
func convertOperations(operations []*Operation) (converted []porcupine.Operation, err error) {
	for index, operation := range operations {
		if operation.Output.Outcome != OutcomeDone && operation.Output.Outcome != OutcomeUnknown {
			continue
		}
		c, err := newCall(operation, index)
		if err != nil {
			return nil, err
		}
		returnOrder := operation.ReturnOrder
		if c.isUnknown() {
			returnOrder = math.MaxInt64 // taking effect last is the same as never
		}
		for _, next := range c.getSteps() {
			converted = append(converted, porcupine.Operation{Input: next, Call: operation.CallOrder, Return: returnOrder})
		}
	}
	return converted, nil
}
