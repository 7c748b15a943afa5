package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeMayBeUnderEachParentSinceItsLastConfirmedMove(t *testing.T) {
	const number = 100
	var table nodeTable
	move := func(parent uint64) nodeReply {
		return table.acquire(nodeRequest{number: number, parent: parent, name: "job", mayMove: true})
	}
	move(10)
	move(11)
	last := move(12)
	require.ElementsMatch(t, []uint64{10, 11}, table.listFormerParents(number, 12))
	require.ElementsMatch(t, []uint64{10, 11, 12}, table.listFormerParents(number, 13))
	table.confirmReply(last, number)
	require.Empty(t, table.listFormerParents(number, 12))
	move(13)
	require.Equal(t, []uint64{12}, table.listFormerParents(number, 13))
}
