package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestEveryGrantedNumberIsUsableWithoutManagers(t *testing.T) {
	const rangeSize = 8
	runWithCluster(t, testcluster.Config{ManagerCount: 1}, client.FileSystemOptions{RangeSize: rangeSize, OpenPartitions: 48}, func(t *testing.T, f *fixture) {
		testcluster.WaitUntil(t, time.Minute, "48 partitions", func() bool { return len(f.listPartitions()) >= 48 })
		require.NoError(t, getError(f.Admin.SetFileSystem(f.ctx, fileSystemName, &pb.FileSystemSettings{OpenPartitions: 2}, false)))
		time.Sleep(5 * time.Second)
		u, grantedCount := f.open(client.Config{}), len(f.listPartitions())*rangeSize
		f.Managers()[0].Kill()
		f.Network.SetDelay(2*time.Millisecond, 2*time.Millisecond)
		for _, name := range generateNames("frame", grantedCount-1) {
			f.check(u.Create(f.ctx, name, 0o644))
		}
	})
}
