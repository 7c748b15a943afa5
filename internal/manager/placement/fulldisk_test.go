package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneFullDiskOfThreeAllowsANewPartition(t *testing.T) {
	c := NewCluster()
	putServer := func(id uint64, isFull, lacksOnlyDiskSpace bool) {
		c.PutServer(Server{ID: id, Host: fmt.Sprint(id), IsActive: true, IsLive: true, IsFull: isFull, LacksOnlyDiskSpace: lacksOnlyDiskSpace})
	}
	putServer(1, false, false)
	putServer(2, false, false)
	putServer(3, true, false)
	require.Nil(t, c.ChooseReplicaSet(3, nil), "a server lacks memory")
	putServer(3, true, true)
	require.ElementsMatch(t, []uint64{1, 2, 3}, c.ChooseReplicaSet(3, nil))
	require.Nil(t, c.ChooseReplicaSet(3, nil, 3), "the full server is excluded")
	putServer(4, false, false)
	require.ElementsMatch(t, []uint64{1, 2, 4}, c.ChooseReplicaSet(3, nil))
	putServer(2, true, true)
	putServer(4, true, true)
	require.Nil(t, c.ChooseReplicaSet(3, nil), "no majority has disk space")
}
