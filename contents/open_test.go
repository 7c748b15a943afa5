package contents_test

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
)

func TestOpenChecksThePermissionsAndTheType(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		root, credentials := f.observer.metadata, client.Credentials{UID: 1000, GID: 1000}
		for path, permissions := range map[string]fs.FileMode{"/private": 0o600, "/readable": 0o644, "/writable": 0o622} {
			require.NoError(t, f.observer.WriteFile(f.ctx, path, []byte("data"), permissions))
		}
		require.NoError(t, getError(root.Mkdir(f.ctx, "/shared", 0o777)))
		require.NoError(t, getError(root.Symlink(f.ctx, "absent", "/shared/link")))
		require.NoError(t, getError(root.Symlink(f.ctx, "/absent", "/shared/refused")))
		require.NoError(t, getError(root.Mknod(f.ctx, "/fifo", client.Node{Mode: syscall.S_IFIFO | 0o666})))
		user := contents.New(root.WithCredentials(credentials), contents.Config{Store: f.store})
		defer user.Close(f.ctx)
		for _, test := range []struct {
			path     string
			flag     int
			expected error
		}{
			{"/private", os.O_RDONLY, syscall.EACCES},
			{"/readable", os.O_RDONLY, nil},
			{"/readable", os.O_WRONLY | os.O_CREATE, syscall.EACCES},
			{"/readable", os.O_RDONLY | os.O_TRUNC, syscall.EACCES},
			{"/readable", os.O_RDONLY | os.O_CREATE | os.O_EXCL, syscall.EEXIST},
			{"/writable", os.O_WRONLY, nil},
			{"/writable", os.O_RDWR, syscall.EACCES},
			{"/absent", os.O_RDONLY, syscall.ENOENT},
			{"/absent", os.O_RDONLY | os.O_CREATE, syscall.EACCES},
			{"/shared", os.O_RDONLY, syscall.EISDIR},
			{"/shared/new/", os.O_RDWR | os.O_CREATE, syscall.EISDIR},
			{"/shared/link", os.O_RDWR | os.O_CREATE | os.O_EXCL, syscall.EEXIST},
			{"/shared/link", os.O_RDWR | os.O_CREATE, nil},
			{"/shared/absent", os.O_RDWR, nil},
			{"/shared/refused", os.O_RDWR | os.O_CREATE, syscall.EACCES},
			{"/fifo", os.O_RDONLY, syscall.EINVAL},
		} {
			require.ErrorIs(t, getError(user.OpenFile(f.ctx, test.path, test.flag, 0o644)), test.expected, "%+v", test)
		}
		require.NoError(t, user.WriteFile(f.ctx, "/shared/read-only", []byte("data"), 0o444))

		info, err := root.Stat(f.ctx, "/private")
		require.NoError(t, err)
		require.ErrorIs(t, getError(user.OpenInode(f.ctx, info.Inode, contents.OpenOptions{})), syscall.EACCES)
		require.ErrorIs(t, getError(f.observer.OpenInode(f.ctx, info.Inode, contents.OpenOptions{Credentials: &credentials})), syscall.EACCES)
		require.ErrorIs(t, getError(f.observer.OpenInode(f.ctx, info.Inode, contents.OpenOptions{Generation: 2})), syscall.ESTALE)
		reader, err := user.OpenFile(f.ctx, "/readable", os.O_RDONLY, 0)
		require.NoError(t, err)
		require.ErrorIs(t, reader.WriteAt(f.ctx, []byte("x"), 0), syscall.EBADF)
		require.ErrorIs(t, getError(reader.SetAttr(f.ctx, client.AttributeChange{Fields: client.FieldSize})), syscall.EACCES)
		require.ErrorIs(t, f.addMachine(contents.Config{IsReadOnly: true}).WriteFile(f.ctx, "/private", nil, 0), syscall.EROFS)
	})
}

func TestWriteOfAUserClearsTheSetUserIDBit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		file := f.open(f.observer)
		require.NoError(t, f.observer.metadata.Chmod(f.ctx, filePath, fs.ModeSetuid|0o755))
		f.commit(file, "root", 0)
		require.Equal(t, fs.ModeSetuid|0o755, file.Info().Mode())
		f.write(file.WithCredentials(client.Credentials{UID: 1000}), "user", 4)
		f.commit(file, "root", 8)
		require.Equal(t, fs.FileMode(0o755), file.Info().Mode())
	})
}

func TestOpenWithEarlierAttributesSeesTheWritesOfItsMachine(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.observer.WriteFile(f.ctx, filePath, []byte("a"), 0o644))
		writer := f.open(f.observer)
		f.write(writer, "bb", 0)
		info, err := f.observer.metadata.WithContents().Stat(f.ctx, filePath)
		require.NoError(t, err)
		require.NoError(t, writer.Close(f.ctx))
		synctest.Wait()
		require.Zero(t, f.observer.Statistics().OpenInodeCount)
		file, err := f.observer.OpenInode(f.ctx, info.Inode, contents.OpenOptions{Info: &info})
		require.NoError(t, err)
		require.EqualValues(t, 2, file.Info().Size())
	})
}

// In a full partition, the result of a create has no contents, so the open needs a second request.
func TestCreateInOtherPartitionOpensOrHasUnknownOutcome(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		_, err := f.observer.client.CreateFileSystem(f.ctx, "full", client.FileSystemOptions{PartitionThreshold: 8})
		require.NoError(t, err)
		dialed, host := f.Dial(client.Config{Timeout: 5 * time.Second})
		metadata, err := dialed.OpenFileSystem(f.ctx, "full")
		require.NoError(t, err)
		m := &machine{contents.New(metadata, contents.Config{Store: f.store}), metadata, dialed, host}
		defer m.Close(f.ctx)
		for index, isFull := 0, false; !isFull; index++ {
			info, err := metadata.Mknod(f.ctx, fmt.Sprint(index), client.Node{Mode: 0o644, Initial: client.AttributeChange{Fields: client.FieldExtents}})
			require.NoError(t, err)
			require.Less(t, index, 1000)
			isFull = info.Contents == nil
		}
		require.NoError(t, m.WriteFile(f.ctx, "written", []byte("data"), 0o644))
		const replyDelay = 200 * time.Millisecond
		for _, server := range f.Servers() {
			f.Network.Stall(server.Name, host, replyDelay)
		}
		time.AfterFunc(replyDelay/2, func() { f.dropRequests(m) })
		_, err = m.OpenFile(f.ctx, "claim", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		require.ErrorIs(t, err, client.ErrUnknownOutcome)
		require.ErrorContains(t, err, "was created")
		require.NotErrorIs(t, err, client.ErrUnavailable)
		f.reconnect(m)
		require.NoError(t, getError(metadata.Stat(f.ctx, "claim")))
	})
}
