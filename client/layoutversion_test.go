package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/inode"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

func TestCommittedSizeNeedsClusterVersion2(t *testing.T) {
	for attempt, isVersion1 := 0, false; !isVersion1; attempt++ {
		require.Less(t, attempt, 5000, "no cluster stayed at version 1")
		synctest.Test(t, func(t *testing.T) {
			f := &fixture{Cluster: testcluster.Start(t, testcluster.Config{ManagerCount: 3}), t: t, ctx: t.Context()}
			f.Managers()[2].Kill()
			time.Sleep(5 * time.Second)
			status, err := f.Admin.GetStatus(f.ctx)
			require.NoError(t, err)
			if isVersion1 = status.ClusterVersion < 2; !isVersion1 {
				return
			}
			creator, _ := f.Dial(client.Config{})
			fileSystem, err := creator.CreateFileSystem(f.ctx, fileSystemName, client.FileSystemOptions{})
			require.NoError(t, err)
			info, err := fileSystem.Create(f.ctx, "file", 0o644)
			require.NoError(t, err)
			commitLayout := func() string {
				layout := []byte(inode.StoreLayout + inode.CommittedSizeSuffix)
				change := client.AttributeChange{Fields: client.FieldLayout, Layout: layout, ExpectedModifyTime: info.Attributes.ModifyTime}
				require.NoError(t, getError(fileSystem.SetAttr(f.ctx, "file", change)))
				layout, err = fileSystem.GetLayoutAt(f.ctx, client.RootInode, "file")
				require.NoError(t, err)
				return string(layout)
			}
			require.Equal(t, inode.StoreLayout, commitLayout())
			f.Managers()[2].Start()
			time.Sleep(30 * time.Second)
			require.Equal(t, inode.StoreLayout+inode.CommittedSizeSuffix, commitLayout())
		})
	}
}
