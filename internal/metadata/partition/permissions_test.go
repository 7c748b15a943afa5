package partition

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// The logs of version 3 must replay as they were applied.
func TestTwoACLEntriesDoNotCombineFromVersion4(t *testing.T) {
	acl := inode.ACL{
		{Tag: inode.TagOwner, Permissions: 7}, {Tag: inode.TagOwningGroup}, {Tag: inode.TagGroup, ID: 100, Permissions: 5},
		{Tag: inode.TagGroup, ID: 200, Permissions: 6}, {Tag: inode.TagMask, Permissions: 7}, {Tag: inode.TagOther},
	}
	for version, expected := range map[schema.Version]syscall.Errno{schema.Version3: 0, schema.Version4: syscall.EACCES} {
		f := newFixture(t, 100, 0)
		mutate := func(caller *pb.Credentials, mutation *pb.Mutation) syscall.Errno {
			mutation.Inode = inode.Root
			command := &pb.PartitionCommand{Session: f.newSession(), Credentials: caller, Mutation: mutation}
			SetVersion(command, version)
			return f.apply(command).Result.Errno
		}
		newCreate := func(name string) *pb.Mutation {
			return &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_CREATE, Name: []byte(name), Mode: syscall.S_IFREG}
		}
		require.Zero(t, mutate(nil, newCreate("a")))
		require.Zero(t, mutate(nil, &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_SET_XATTR, Name: []byte(inode.AccessACLXattr), Value: acl.Encode()}))
		member := &pb.Credentials{Uid: 1, Gid: 100, Groups: []uint32{200}}
		require.Equal(t, expected, mutate(member, newCreate("b")))
		require.Equal(t, expected, mutate(member, &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_RENAME, Name: []byte("a"), NewParent: inode.Root, NewName: []byte("a2")}))
		require.Zero(t, mutate(nil, newCreate("c")))
		require.Equal(t, expected, mutate(member, &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_UNLINK, Name: []byte("c")}))
	}
}
