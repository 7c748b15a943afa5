package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

// recoverWithoutMutations runs mutate while one of three servers is down, and recovers every partition from that server.
func (f *fixture) recoverWithoutMutations(mutate func()) {
	time.Sleep(time.Second)
	survivor := f.Servers()[0]
	survivor.Kill()
	mutate()
	for _, server := range f.Servers()[1:] {
		server.Kill()
	}
	survivor.Start()
	time.Sleep(5 * time.Second)
	for _, partition := range f.listPartitions() {
		require.NoError(f.t, getError(f.RecoverPartition(f.ctx, fileSystemName, partition.Id)))
		// Only a cut shows the assignment version of the recovery.
		for version := uint64(1); f.Admin.FinishRecovery(f.ctx, fileSystemName, partition.Id, version) != nil; version++ {
			require.Less(f.t, version, uint64(20))
		}
	}
	time.Sleep(3 * time.Second)
}

// The recovered log passes the client's index of the lost one between the lookup and the mutation.
func TestMutationByPathAfterRecoveryDoesNotChangeRenamedFile(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, delayed := f.open(client.Config{}), f.open(client.Config{})
		directory := f.createRemoteDirectory(u, "remote").Inode
		number := f.createRemoteFile(u)
		appendEntries := func(writer user, count int) {
			for range count {
				f.check(writer.SetAttrAt(f.ctx, number, "", client.AttributeChange{Fields: client.FieldSize, Size: 7}))
			}
		}
		truncate := func() error {
			return getError(delayed.SetAttrAt(f.ctx, directory, "old", client.AttributeChange{Fields: client.FieldSize, Size: 1}))
		}
		require.NoError(t, u.Truncate(f.ctx, "remote/old", 7))
		f.recoverWithoutMutations(func() {
			appendEntries(u, 50)
			require.NoError(t, truncate())
		})
		for _, caller := range []user{u, delayed} {
			f.check(caller.Create(f.ctx, "remote/"+caller.host, 0o644))
			appendEntries(caller, 1)
		}
		result := f.startDelayedCall(delayed, truncate)
		time.Sleep(2*requestDelay + time.Millisecond) // The lookup follows a refused mutation by name.
		require.Less(t, measure(func() {
			require.NoError(t, u.Rename(f.ctx, "remote/old", "remote/new"))
			appendEntries(u, 60)
		}), requestDelay-time.Millisecond)
		require.ErrorIs(t, <-result, syscall.ENOENT)
		require.EqualValues(t, 7, f.check(u.StatAt(f.ctx, number, "")).Size())
	})
}
