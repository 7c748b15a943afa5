package lockfile

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneUserLeavesOwnersToOthers(t *testing.T) {
	const capacity = 100
	directory := Directory(t.TempDir())
	openAll := func(uid uint32) (owners []Owner) {
		for range 2 * capacity {
			owner, err := directory.openWithinCapacity(uid, 7, 1, capacity)
			if err != nil {
				require.ErrorIs(t, err, syscall.ENOLCK)
				break
			}
			t.Cleanup(owner.Close)
			owners = append(owners, owner)
		}
		return owners
	}
	_, err := (directory + "/absent").openWithinCapacity(1, 7, 1, capacity)
	require.Error(t, err)
	first := openAll(1)
	require.Len(t, first, 80)
	require.Len(t, openAll(2), 16)
	for _, owner := range first {
		owner.Close()
		owner.Close()
	}
	require.Len(t, openAll(1), 68)
}
