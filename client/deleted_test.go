package client_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestUnprivilegedCallerCannotDrainDeletedQueue(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		f.setTrashRetention(0)
		root := f.open(client.Config{})
		info := f.createWithLayout(root, "file")
		require.NoError(t, root.Unlink(f.ctx, "file"))
		other := root.WithCredentials(client.Credentials{UID: 1000, GID: 1000})
		for _, err := range other.ListDeleted(f.ctx) {
			require.ErrorIs(t, err, syscall.EPERM)
		}
		require.ErrorIs(t, other.AcknowledgeDeleted(f.ctx, info.Inode), syscall.EPERM)
		require.Equal(t, []uint64{info.Inode}, f.listDeletedNumbers(root))
	})
}

func (f *fixture) createWithLayout(u user, path string) client.FileInfo {
	initial := client.AttributeChange{Fields: client.FieldLayout | client.FieldSize, Layout: []byte("object-key"), Size: 100}
	return f.check(u.Mknod(f.ctx, path, client.Node{Mode: 0o600, Initial: initial}))
}

func (f *fixture) listDeletedNumbers(u user) (numbers []uint64) {
	for deleted, err := range u.ListDeleted(f.ctx) {
		require.NoError(f.t, err)
		numbers = append(numbers, deleted.Inode)
	}
	return numbers
}
