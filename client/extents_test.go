package client_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func (f *fixture) createWithExtents(u user, path string) client.FileInfo {
	return f.check(u.Mknod(f.ctx, path, client.Node{Mode: 0o644, Initial: client.AttributeChange{Fields: client.FieldExtents}}))
}

func newAppend(info client.FileInfo, objectID uint64) client.ExtentChange {
	return client.ExtentChange{Kind: client.ExtentAppend, UploadEpoch: info.Contents.UploadEpoch, Extents: []client.Extent{{Length: 10, ObjectID: objectID, ObjectLength: 10}}}
}

func TestExtentsAreReadUntilAfterTheDeletion(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		created := f.createWithExtents(u, "/file")
		f.check(u.ChangeExtents(f.ctx, created.Inode, newAppend(created, 1)))
		f.check(u.ChangeExtents(f.ctx, created.Inode, newAppend(created, 2)))
		truncated := f.check(u.SetAttr(f.ctx, "/file", client.AttributeChange{Fields: client.FieldSize | client.FieldExtents, Size: 15}))
		require.Nil(t, f.check(u.Stat(f.ctx, "/file")).Contents)
		require.Equal(t, truncated.Contents.Version, f.check(u.WithContents().Stat(f.ctx, "/file")).Contents.Version)

		restored := u.WithGeneration(created.Inode, created.Contents.Generation+1)
		require.ErrorIs(t, getError(restored.LstatAt(f.ctx, created.Inode, "")), syscall.ESTALE)
		require.ErrorIs(t, getError(restored.ChangeExtents(f.ctx, created.Inode, newAppend(created, 3))), syscall.ESTALE)

		require.NoError(t, u.Unlink(f.ctx, "/file"))
		require.ErrorIs(t, getError(u.LstatAt(f.ctx, created.Inode, "")), syscall.ESTALE)
		require.Zero(t, f.check(u.WithRemovedInodes().LstatAt(f.ctx, created.Inode, "")).Attributes.LinkCount)
		page, err := u.WithGeneration(created.Inode, created.Contents.Generation).ReadExtents(f.ctx, created.Inode, 12, 0)
		require.NoError(t, err)
		require.Equal(t, []client.Extent{{Offset: 10, Length: 5, ObjectID: 2, ObjectLength: 10}}, page.Extents)
		require.EqualValues(t, 15, page.Info.Contents.AllocatedBytes)
	})
}

func TestRenameAndLinkCheckTheGenerationOfTheirOperand(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{}).WithContents()
		f.check(u.Create(f.ctx, "/source", 0o644))
		for index := range 12 { // The first directories stay in the partition of the root, and later ones leave it.
			name := fmt.Sprint("directory", index)
			f.check(u.Mkdir(f.ctx, name, 0o755))
			f.check(u.Create(f.ctx, name+"/file", 0o644))
			directory, file := f.check(u.Stat(f.ctx, name)), f.check(u.Stat(f.ctx, name+"/file"))
			rename := func(generation uint64) error {
				return u.WithGeneration(directory.Inode, generation).RenameAt(f.ctx, client.RootInode, "source", directory.Inode, "moved", client.RenameOptions{})
			}
			link := func(generation uint64) error {
				return getError(u.WithGeneration(file.Inode, generation).LinkAt(f.ctx, file.Inode, "", client.RootInode, "source"))
			}
			require.ErrorIs(t, rename(directory.Contents.Generation+1), syscall.ESTALE)
			require.NoError(t, rename(directory.Contents.Generation))
			require.ErrorIs(t, link(file.Contents.Generation+1), syscall.ESTALE)
			require.NoError(t, link(file.Contents.Generation))
		}
	})
}

func TestGarbageIsListedCheckedAndAcknowledged(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		created := f.createWithExtents(u, "/file")
		f.check(u.ChangeExtents(f.ctx, created.Inode, newAppend(created, 1)))
		f.check(u.ChangeExtents(f.ctx, created.Inode, newAppend(created, 2)))
		f.check(u.SetAttr(f.ctx, "/file", client.AttributeChange{Fields: client.FieldSize, Size: 10}))
		partitions, err := u.ListPartitions(f.ctx)
		require.NoError(t, err)
		require.Len(t, partitions, len(f.listPartitions()))
		for _, partition := range partitions {
			require.NoError(t, u.ControlContents(f.ctx, partition.Start, client.ContentsControl{AddHold: "backup"}))
		}
		report, err := u.ListGarbage(f.ctx, created.Inode, nil, 0)
		require.NoError(t, err)
		require.Equal(t, []client.ObjectReference{{Inode: created.Inode, ObjectID: 2}}, report.Objects)
		require.Equal(t, []string{"backup"}, report.Holds)

		var objects []client.ObjectReference
		for objectID := range uint64(5000) {
			objects = append(objects, client.ObjectReference{Inode: created.Inode, ObjectID: objectID + 1})
		}
		require.ErrorIs(t, getError(u.CheckReferences(f.ctx, created.Inode, objects)), syscall.EBUSY)
		require.NoError(t, u.ControlContents(f.ctx, created.Inode, client.ContentsControl{ReleaseHold: "backup", Acknowledged: report.Objects}))
		report, err = u.CheckReferences(f.ctx, created.Inode, objects)
		require.NoError(t, err)
		require.Equal(t, objects[1:], report.Objects)
		require.Zero(t, report.QueuedObjectCount)
	})
}

func TestPendingChangeKeepsItsSequence(t *testing.T) {
	send, cancel := (*client.PendingChange).Send, (*client.PendingChange).Cancel
	for name, test := range map[string]struct {
		losesRequest  bool
		outage        time.Duration
		finish        func(*client.PendingChange, context.Context) (client.FileInfo, error)
		expectedError error
		expectedSize  int64
	}{
		"repeated after a lost reply":    {finish: send, expectedSize: 10},
		"cancelled after a lost reply":   {finish: cancel, expectedSize: 10},
		"repeated after a lost request":  {losesRequest: true, finish: send, expectedSize: 10},
		"cancelled after a lost request": {losesRequest: true, finish: cancel, expectedError: syscall.ECANCELED},
		"repeated after the session":     {outage: 3 * time.Minute, finish: send, expectedError: client.ErrSessionExpired, expectedSize: 10},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(t *testing.T, f *fixture) {
				u := f.open(client.Config{Timeout: 5 * time.Second})
				created := f.createWithExtents(u, "/file")
				for _, server := range f.Servers() {
					if test.losesRequest {
						f.Network.CutOneWay(u.host, server.Name)
					} else {
						f.Network.CutOneWay(server.Name, u.host)
					}
				}
				pending := u.PrepareExtentChange(created.Inode, newAppend(created, 1))
				defer pending.Close()
				for range 2 {
					require.ErrorIs(t, getError(pending.Send(f.ctx)), client.ErrUnknownOutcome)
				}
				time.Sleep(test.outage)
				for _, server := range f.Servers() {
					f.Network.ResetConnections(u.host, server.Name)
				}
				f.Network.HealAll()
				require.ErrorIs(t, getError(test.finish(pending, f.ctx)), test.expectedError)
				require.Equal(t, test.expectedSize, f.check(u.Stat(f.ctx, "/file")).Size())
			})
		})
	}
}
