package history

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

// Property is something that a history must satisfy.
type Property string

// The properties.
const (
	// PropertyLinearizable also covers: a mutation applies at most once, one that was unavailable does not
	// apply, and each acknowledged one is reflected in the final state.
	PropertyLinearizable Property = "linearizable"
	// PropertyDecided is violated if the linearizability check of a subtree exceeds its timeout.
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

// DefaultCheckTimeout is generous: a subtree of a correct history takes milliseconds.
const DefaultCheckTimeout = time.Minute

// maxFurtherSearches bounds the searches that follow a timeout. Together they may take as long again.
const maxFurtherSearches = 12

type checker struct {
	history       *History
	issuedNumbers map[uint64]bool
	mutex         sync.Mutex
	report        Report
}

// Check checks every property of a history. timeout bounds the search for each subtree; it does not expire
// inside a synctest bubble, so call Check outside.
func Check(history *History, timeout time.Duration) Report {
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
			c.checkLinearizability(subtree, timeout)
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

func (c *checker) checkLinearizability(subtree *Subtree, timeout time.Duration) {
	steps, err := convertOperations(subtree.Operations)
	if err != nil {
		c.addViolation(PropertyValidResult, subtree, "%v", err)
		return
	}
	m := model{rootNumber: subtree.Inode, minRetention: c.history.MinRetention, issuedNumbers: c.issuedNumbers, hasSystemCalls: c.history.HasSystemCalls}
	switch porcupine.CheckOperationsTimeout(m.getSpecification(), steps, timeout) {
	case porcupine.Unknown:
		if isLinearizableWithOneLateMutation(m.getSpecification(), steps, timeout/maxFurtherSearches) {
			return
		}
		c.addViolation(PropertyDecided, subtree, "the check of %d operations exceeded its timeout of %v", len(subtree.Operations), timeout)
	case porcupine.Illegal:
		_, details := porcupine.CheckOperationsVerbose(m.getSpecification(), steps, timeout)
		c.addViolation(PropertyLinearizable, subtree, "%s", describeCounterexample(subtree, steps, details))
	}
}

// isLinearizableWithOneLateMutation searches for an order in which one of the longest mutations applies as late as it
// may, which for an unknown outcome is never. porcupine first applies each call as early as it may, and if only a much
// later step contradicts that, it exhausts the orders of all steps in between. Each search only narrows the interval of
// one step, so an order that it finds is an order of the history. timeout bounds each search.
func isLinearizableWithOneLateMutation(specification porcupine.Model, steps []porcupine.Operation, timeout time.Duration) bool {
	var candidates []int
	for index, candidate := range steps {
		if input := candidate.Input.(step); input.kind == stepAction && input.call.Input.Kind.IsMutation() {
			candidates = append(candidates, index)
		}
	}
	getLength := func(index int) int64 { return steps[index].Return - steps[index].Call }
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(getLength(b), getLength(a)) })
	return slices.ContainsFunc(candidates[:min(len(candidates), maxFurtherSearches)], func(index int) bool {
		narrowed := slices.Clone(steps)
		narrowed[index].Call = narrowed[index].Return
		return porcupine.CheckOperationsTimeout(specification, narrowed, timeout) == porcupine.Ok
	})
}

// describeCounterexample names the first operation to return that the longest linearization lacks, and lists
// the mutations that began before it returned.
func describeCounterexample(subtree *Subtree, steps []porcupine.Operation, details porcupine.LinearizationInfo) string {
	isLinearized := make([]bool, len(steps))
	if partials := details.PartialLinearizations()[0]; len(partials) > 0 {
		for _, index := range slices.MaxFunc(partials, func(a, b []int) int { return cmp.Compare(len(a), len(b)) }) {
			isLinearized[index] = true
		}
	}
	var first *porcupine.Operation
	for index := range steps {
		if !isLinearized[index] && (first == nil || steps[index].Return < first.Return) {
			first = &steps[index]
		}
	}
	rejected := first.Input.(step).call.Operation
	var text strings.Builder
	fmt.Fprintf(&text, "no order explains %v\nroot inode %d; mutations that began before it returned:", rejected, subtree.Inode)
	for _, operation := range subtree.Operations {
		if operation.CallOrder < rejected.ReturnOrder && operation.Input.Kind.IsMutation() && operation.Output.Errno == 0 {
			fmt.Fprintf(&text, "\n  %v", operation)
		}
	}
	return text.String()
}
