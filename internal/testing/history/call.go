package history

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
)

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
	// reads are those of a snapshot.
	reads []*call
	// subtree has the operations of the subtree, if the outcome is unknown.
	subtree []*Operation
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
	for _, read := range operation.Output.Reads {
		part, err := newCall(&Operation{Input: read.Input, Output: read.Output}, index)
		if err != nil {
			return nil, err
		}
		prepared.reads = append(prepared.reads, part)
	}
	if kind == KindRename || kind == KindLink {
		prepared.walks[1], err = parseWalk(operation.Input.Destination, true)
	}
	return prepared, err
}

func (c *call) isUnknown() bool { return c.Output.Outcome == OutcomeUnknown }

// precedesCreation reports whether the call, with an unknown outcome, returned before the creation of a node began.
func (c *call) precedesCreation(id nodeID) bool {
	return c.subtree != nil && id > rootID && c.subtree[id-rootID-1].CallOrder > c.ReturnOrder
}

// allowsErrno reports whether the recorded result is consistent with errno, which may be zero.
func (c *call) allowsErrno(errno syscall.Errno) bool { return c.isUnknown() || c.Output.Errno == errno }

// hasWalk reports whether the call observes the tree before its action.
func (c *call) hasWalk() bool {
	return len(c.walks[0].components)+len(c.walks[1].components) > 0
}

func (c *call) reportsNoLinks() bool {
	return c.Output.Attributes.Mode != 0 && c.Output.Attributes.LinkCount == 0
}

type stepKind uint8

const (
	// stepBegin is pinned to the instant at which the walks of a call can start.
	stepBegin stepKind = iota
	stepAction
)

// step is an atomic part of a call. It takes effect between callOrder and returnOrder.
type step struct {
	call *call
	kind stepKind
	// index numbers the actions of a call.
	index                  int
	callOrder, returnOrder int64
}

func (c *call) getSteps() (steps []step) {
	addStep := func(kind stepKind, index int, callOrder, returnOrder int64) {
		steps = append(steps, step{c, kind, index, callOrder, returnOrder})
	}
	if c.hasWalk() {
		addStep(stepBegin, 0, c.CallOrder, c.CallOrder)
	}
	if !c.isUnknown() {
		for index := range c.actionCount {
			addStep(stepAction, index, c.CallOrder, c.ReturnOrder)
		}
		return append(steps, c.getEntrySteps()...)
	}
	// Taking effect last is the same as never. The walks may be as late, since a server checks the client's hints.
	addStep(stepAction, 0, c.CallOrder, math.MaxInt64)
	return steps
}

// getEntrySteps returns a stat by number for each entry that a listing returned with attributes.
func (c *call) getEntrySteps() (steps []step) {
	for _, entry := range c.Output.Entries {
		if entry.Attributes != (Attributes{}) {
			operation := *c.Operation
			operation.Input = Input{Kind: KindStat, Location: Location{Base: entry.Inode}}
			operation.Output = Output{Outcome: OutcomeDone, Inode: entry.Inode, Attributes: entry.Attributes}
			stat := call{Operation: &operation, id: -c.id, walks: [2]walk{{base: entry.Inode}}, actionCount: 1}
			steps = append(steps, stat.getSteps()...)
		}
	}
	return steps
}

// convertOperations returns the steps of all operations that have or may have taken effect.
func convertOperations(operations []*Operation) (steps []step, err error) {
	for index, operation := range operations {
		if operation.Output.Outcome != OutcomeDone && operation.Output.Outcome != OutcomeUnknown {
			continue
		}
		c, err := newCall(operation, index)
		if err != nil {
			return nil, err
		}
		if c.isUnknown() {
			c.subtree = operations
		}
		steps = append(steps, c.getSteps()...)
	}
	return steps, nil
}
