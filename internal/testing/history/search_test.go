package history

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

const testRootNumber = 10

func newTestOperation(callOrder, returnOrder int64, kind Kind, path string, output Output) *Operation {
	return &Operation{CallOrder: callOrder, ReturnOrder: returnOrder, Input: Input{Kind: kind, Location: Location{Path: "/s/" + path}}, Output: output}
}

func listViolations(operations []*Operation, stepLimit int) (properties []Property) {
	c := checker{history: &History{}}
	c.checkLinearizability(&Subtree{Inode: testRootNumber, Operations: operations}, stepLimit)
	for _, violation := range c.report.Violations {
		properties = append(properties, violation.Property)
	}
	return properties
}

// A search that branches on reads would visit every subset of the concurrent ones before it rejects an order.
func TestLateMutationExplainsOnlyACorrectHistory(t *testing.T) {
	const concurrentCount, stepLimit = 60, 2000
	absent, created := Output{Outcome: OutcomeDone, Errno: syscall.ENOENT}, Output{Outcome: OutcomeDone, Inode: 11}
	operations := []*Operation{newTestOperation(1, 2, KindCreate, "f", Output{Outcome: OutcomeUnknown}), newTestOperation(200, 201, KindLookup, "f", absent)}
	for index := range int64(concurrentCount) {
		operations = append(operations, newTestOperation(10+index, 100+index, KindLookup, "g", absent))
	}
	require.Empty(t, listViolations(operations, stepLimit))
	lost := append(slices.Clone(operations), newTestOperation(3, 4, KindCreate, "f", created))
	require.Equal(t, []Property{PropertyLinearizable}, listViolations(lost, stepLimit), "an acknowledged create is lost")
	operations[0] = newTestOperation(1, 300, KindCreate, "f", created)
	require.Empty(t, listViolations(operations, stepLimit), "the create returns after the last lookup")
}

func TestExhaustedSearchIsAViolation(t *testing.T) {
	operations := []*Operation{
		newTestOperation(1, 2, KindCreate, "f", Output{Outcome: OutcomeDone}), newTestOperation(3, 4, KindUnlink, "f", Output{Outcome: OutcomeDone}),
	}
	require.Empty(t, listViolations(operations, 10))
	require.Equal(t, []Property{PropertyDecided}, listViolations(operations, 0))
}

// isLinearizableByPorcupine tries every order, with none of the reductions of search.
func isLinearizableByPorcupine(m *model, steps []step) bool {
	var operations []porcupine.Operation
	for _, next := range steps {
		operations = append(operations, porcupine.Operation{Input: next, Call: next.callOrder, Return: next.returnOrder})
	}
	hasher := search{seed: maphash.MakeSeed()}
	specification := porcupine.NondeterministicModel{
		Init: func() []any { return []any{&state{tree: newTree(m.rootNumber)}} },
		Step: func(current, input, _ any) (results []any) {
			for _, result := range m.applyStep(current.(*state), input.(step)) {
				results = append(results, result)
			}
			return results
		},
		Equal: func(first, second any) bool {
			a, b := first.(*state), second.(*state)
			return slices.Equal(a.cursors, b.cursors) && slices.Equal(a.tree, b.tree)
		},
		Hash: func(current any) uint64 { return hasher.hashConfiguration(configuration{state: current.(*state)}) },
	}
	return porcupine.CheckOperations(specification.ToModel(), operations)
}

// executeSequentially returns the output of input in a sequential history, and applies it to current.
func executeSequentially(current *tree, input Input, index int) Output {
	output := Output{Outcome: OutcomeDone}
	c, _ := newCall(&Operation{Input: input, Output: Output{Outcome: OutcomeUnknown}}, index) // every name is valid
	var results [2]nodeID
	for phase := range c.walks {
		position := cursor{call: c, phase: phase, node: rootID}
		for position.isWalking() {
			if position, output.Errno = position.advance(*current); output.Errno != 0 {
				return output
			}
		}
		results[phase] = position.node
	}
	a := action{model: &model{}, call: c, tree: *current, source: results[0], destination: results[1]}
	output.Errno = a.execute()
	*current = a.tree
	switch target := current.getNode(a.source); {
	case output.Errno != 0:
	case input.Kind.isCreation():
		output.Inode = testRootNumber + uint64(c.id)
		current.getNode(c.id).number = output.Inode
	case input.Kind == KindStat:
		output.Inode, output.Attributes = target.number, Attributes{Mode: target.mode, LinkCount: target.linkCount}
	case input.Kind == KindList:
		for name, id := range target.children {
			if child := current.getNode(id); child != nil {
				output.Entries = append(output.Entries, Entry{Name: names[name], Inode: child.number, Type: child.getType()})
			}
		}
	}
	return output
}

// drawHistory returns a correct history in which calls overlap, and some outcomes are unknown.
func drawHistory(random *rand.Rand) (operations []*Operation) {
	const operationCount = 24
	kinds := []Kind{KindMkdir, KindMkdir, KindMkdir, KindCreate, KindRename, KindRename, KindLink, KindUnlink, KindRmdir, KindChmod, KindStat, KindStat, KindList, KindList}
	drawLocation := func() Location {
		return Location{Path: "/s/" + chooseElement(random, []string{"a", "b", "c", "a", "b", "a/a", "a/b", "b/a"})}
	}
	current := newTree(testRootNumber)
	for index := range operationCount {
		input := Input{Kind: chooseElement(random, kinds), Location: drawLocation(), Destination: drawLocation(), Number: random.Uint64N(2)}
		// The remainders make all orders distinct.
		getOrder := func(offset int64) int64 { return (4*int64(index)+offset)*operationCount + int64(index) }
		operation := &Operation{CallOrder: getOrder(-1 - random.Int64N(8)), ReturnOrder: getOrder(1 + random.Int64N(8)), Input: input}
		isUnknown := input.Kind.IsMutation() && random.IntN(12) == 0
		if !isUnknown || random.IntN(2) == 0 {
			operation.Output = executeSequentially(&current, input, index)
		}
		if isUnknown {
			operation.Output = Output{Outcome: OutcomeUnknown}
		}
		operations = append(operations, operation)
	}
	return operations
}

// plantDefect changes one operation in a way that usually leaves no order.
func plantDefect(random *rand.Rand, operations []*Operation) {
	first, second := chooseElement(random, operations), chooseElement(random, operations)
	for attempt := 0; attempt < 10 && !first.Output.IsSuccess(); attempt++ {
		first = chooseElement(random, operations)
	}
	switch random.IntN(3) {
	case 0:
		first.Output = Output{Outcome: OutcomeUnavailable} // It has applied nevertheless.
	case 1:
		first.Input.Location = second.Input.Location
	default:
		first.CallOrder, first.ReturnOrder, second.CallOrder, second.ReturnOrder = second.CallOrder, second.ReturnOrder, first.CallOrder, first.ReturnOrder
	}
}

func TestSearchAgreesWithPorcupine(t *testing.T) {
	seedCount, rejectedCount := 1500, 0
	if testing.Short() {
		seedCount = 100
	}
	for seed := range seedCount {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		operations := drawHistory(random)
		require.Empty(t, listViolations(operations, maxSearchSteps), "seed %d", seed)
		plantDefect(random, operations)
		steps, err := convertOperations(operations)
		require.NoError(t, err)
		var expected []Property
		if !isLinearizableByPorcupine(&model{rootNumber: testRootNumber}, steps) {
			expected = []Property{PropertyLinearizable}
			rejectedCount++
		}
		require.Equal(t, expected, listViolations(operations, maxSearchSteps), "seed %d", seed)
	}
	require.Greater(t, rejectedCount, seedCount/4)
	t.Logf("%d of %d histories have no order", rejectedCount, seedCount)
}
