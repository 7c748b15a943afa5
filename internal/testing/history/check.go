package history

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Property is something that a history must satisfy.
type Property string

// The properties.
const (
	// PropertyLinearizable also covers: a mutation applies at most once, one that was unavailable does not
	// apply, and each acknowledged one is reflected in the final state.
	PropertyLinearizable Property = "linearizable"
	// PropertyDecided is violated if the linearizability check of a subtree exceeds maxSearchSteps.
	PropertyDecided      Property = "decided"
	PropertyFinalState   Property = "final_state"
	PropertyUniqueInodes Property = "unique_inodes"
	PropertyRouteVersion Property = "route_version"
	PropertyListingOrder Property = "listing_order"
	PropertyValidResult  Property = "valid_result"
)

// Violation is one counterexample to a property.
type Violation struct {
	Property Property `json:"property"`
	Subtree  string   `json:"subtree"`
	Message  string   `json:"message"`
}

// String formats the violation.
func (v Violation) String() string {
	return fmt.Sprintf("%s in subtree %q: %s", v.Property, v.Subtree, v.Message)
}

// Report is the result of [Check]. The history is correct if Violations is empty.
type Report struct {
	Statistics
	SubtreeCount int         `json:"subtree_count"`
	Violations   []Violation `json:"violations"`
}

type checker struct {
	history       *History
	issuedNumbers map[uint64]bool
	mutex         sync.Mutex
	report        Report
}

// Check checks every property of a history.
func Check(history *History) Report {
	c := checker{history: history, issuedNumbers: map[uint64]bool{}}
	c.report = Report{SubtreeCount: len(history.Subtrees), Violations: []Violation{}}
	c.checkInodeNumbers()
	c.checkRouteVersions()
	for _, subtree := range history.Subtrees {
		c.checkResults(subtree)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, subtree := range history.Subtrees {
		group.Go(func() error {
			c.checkLinearizability(subtree, maxSearchSteps)
			return nil
		})
	}
	_ = group.Wait()
	return c.report
}

func (c *checker) addViolation(property Property, subtree *Subtree, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Violations = append(c.report.Violations, Violation{property, subtree.Name, fmt.Sprintf(format, arguments...)})
}

// checkInodeNumbers requires that no number is issued twice or appears in two subtrees.
func (c *checker) checkInodeNumbers() {
	owners := map[uint64]*Subtree{}
	observeNumber := func(subtree *Subtree, number uint64, isIssued bool) {
		if number == 0 {
			return
		}
		if owner := owners[number]; owner != nil && (owner != subtree || isIssued && c.issuedNumbers[number]) {
			c.addViolation(PropertyUniqueInodes, subtree, "inode number %d already belongs to another inode, in subtree %q", number, owner.Name)
		}
		owners[number] = subtree
		c.issuedNumbers[number] = c.issuedNumbers[number] || isIssued
	}
	for _, subtree := range c.history.Subtrees {
		observeNumber(subtree, subtree.Inode, true)
		for _, operation := range subtree.Operations {
			observeNumber(subtree, operation.Output.Inode, operation.Input.Kind.isCreation())
			for _, entry := range operation.Output.Entries {
				observeNumber(subtree, entry.Inode, false)
			}
		}
	}
}

// checkRouteVersions requires that no call ends with a lower version than one of the same target that
// returned before it began.
func (c *checker) checkRouteVersions() {
	type event struct {
		order     int64
		isReturn  bool
		subtree   *Subtree
		operation *Operation
	}
	var events []event
	for _, subtree := range c.history.Subtrees {
		for _, operation := range subtree.Operations {
			events = append(events, event{operation.CallOrder, false, subtree, operation}, event{operation.ReturnOrder, true, subtree, operation})
		}
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.order, b.order) })
	highestVersions := map[int]uint64{}
	for _, e := range events {
		version, highest := e.operation.Output.RouteVersion, highestVersions[e.operation.Target]
		if e.isReturn {
			highestVersions[e.operation.Target] = max(version, highest)
		} else if version < highest {
			c.addViolation(PropertyRouteVersion, e.subtree, "route version fell from %d: %v", highest, e.operation)
		}
	}
}

func (c *checker) checkResults(subtree *Subtree) {
	if !subtree.HasFinalState {
		c.addViolation(PropertyFinalState, subtree, "the final state was not read")
	}
	for _, operation := range subtree.Operations {
		c.report.addOperation(operation)
		outcome := operation.Output.Outcome
		if outcome != OutcomeDone && outcome != OutcomeUnavailable && (outcome != OutcomeUnknown || !operation.Input.Kind.IsMutation()) {
			c.addViolation(PropertyValidResult, subtree, "the API does not allow this result: %v", operation)
		}
		previousName := ""
		for _, entry := range operation.Output.Entries {
			if entry.Name <= previousName || !slices.Contains(names[:], entry.Name) {
				c.addViolation(PropertyListingOrder, subtree, "name %q is repeated, out of order or was never created: %v", entry.Name, operation)
			}
			previousName = entry.Name
		}
	}
}

func (c *checker) checkLinearizability(subtree *Subtree, stepLimit int) {
	steps, err := convertOperations(subtree.Operations)
	if err != nil {
		c.addViolation(PropertyValidResult, subtree, "%v", err)
		return
	}
	m := model{rootNumber: subtree.Inode, minRetention: c.history.MinRetention, issuedNumbers: c.issuedNumbers, hasSystemCalls: c.history.HasSystemCalls}
	switch s := newSearch(&m, steps, stepLimit); {
	case s.findOrder():
	case s.isExhausted():
		c.addViolation(PropertyDecided, subtree, "the search for an order of %d operations exceeded its limit of %d steps at %v",
			len(subtree.Operations), stepLimit, s.blockingStep.call.Operation)
	default:
		c.addViolation(PropertyLinearizable, subtree, "%s", describeCounterexample(subtree, s.blockingStep.call.Operation))
	}
}

// describeCounterexample names the first operation to return that no order includes, and lists the mutations that
// began before it returned.
func describeCounterexample(subtree *Subtree, rejected *Operation) string {
	var text strings.Builder
	fmt.Fprintf(&text, "no order explains %v\nroot inode %d; mutations that began before it returned:", rejected, subtree.Inode)
	for _, operation := range subtree.Operations {
		if operation.CallOrder < rejected.ReturnOrder && operation.Input.Kind.IsMutation() && operation.Output.Errno == 0 {
			fmt.Fprintf(&text, "\n  %v", operation)
		}
	}
	return text.String()
}
