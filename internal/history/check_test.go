package history

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLateMutationExplainsOnlyACorrectHistory(t *testing.T) {
	const rootNumber, concurrentCount = 10, 60
	absent := Output{Outcome: OutcomeDone, Errno: syscall.ENOENT}
	newOperation := func(callOrder, returnOrder int64, kind Kind, name string, output Output) *Operation {
		return &Operation{CallOrder: callOrder, ReturnOrder: returnOrder, Input: Input{Kind: kind, Location: Location{Base: rootNumber, Path: name}}, Output: output}
	}
	isExplained := func(operations ...*Operation) bool {
		steps, err := convertOperations(operations)
		require.NoError(t, err)
		m := model{rootNumber: rootNumber, issuedNumbers: map[uint64]bool{}}
		return isLinearizableWithOneLateMutation(m.getSpecification(), steps, DefaultCheckTimeout)
	}
	unknown, lastLookup := newOperation(1, 2, KindCreate, "f", Output{Outcome: OutcomeUnknown}), newOperation(200, 201, KindLookup, "f", absent)
	operations := []*Operation{unknown, lastLookup}
	for index := range int64(concurrentCount) { // With the create applied, the search would visit every subset of these.
		operations = append(operations, newOperation(10+index, 100+index, KindLookup, "g", absent))
	}
	require.True(t, isExplained(operations...))
	operations[0] = newOperation(1, 300, KindCreate, "f", Output{Outcome: OutcomeDone, Inode: 11})
	require.True(t, isExplained(operations...), "the create returns after the last lookup")

	acknowledged := newOperation(3, 4, KindCreate, "f", Output{Outcome: OutcomeDone, Inode: 11})
	require.False(t, isExplained(unknown, acknowledged, lastLookup), "an acknowledged create is lost")
}
