package inode

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzAttributes(f *testing.F) {
	for _, attributes := range []Attributes{
		{Mode: 0o100644, LinkCount: 1, ChangeTime: 5, ModifyTime: 5, AccessTime: 5},
		{Mode: 0o40755, UID: 1 << 31, GID: 7, LinkCount: 2, Parent: MaxNumber, ModifyTime: -1 << 63, AccessTime: 1<<63 - 1, HasXattrs: true},
		{Mode: 0o60600, UID: 1<<32 - 1, GID: 1<<32 - 1, LinkCount: 1<<32 - 1, Size: 1<<64 - 1, Device: 1<<64 - 1, ChangeTime: 1 << 62, HasLayout: true},
		{Mode: 0o40755, ACLID: 1, ACLs: &ACLSet{Access: ACL{{TagUser, 5, 7}, {TagOwningGroup, 0, 0}}}},
	} {
		encoded := attributes.AppendWithACLs(nil)
		var decoded Attributes
		require.NoError(f, decoded.Decode(encoded))
		require.Equal(f, attributes, decoded)
		require.ErrorIs(f, decoded.Decode(encoded[:len(encoded)-1]), ErrMalformed)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second Attributes
		if first.Decode(encoded) == nil {
			require.LessOrEqual(t, len(first.Append(nil)), MaxEncodedSize)
			require.NoError(t, second.Decode(first.AppendWithACLs(nil)))
			require.Equal(t, first, second)
		}
	})
}

func FuzzACL(f *testing.F) {
	f.Add(ACL{{TagOwner, 7, 0}, {TagUser, 5, 7}, {TagOwningGroup, 1, 0}, {TagGroup, 6, 8}, {TagMask, 3, 0}, {TagOther, 4, 0}}.Encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if acl, errno := DecodeACL(value); errno == 0 && acl.IsValid() {
			attributes := Attributes{Mode: TypeDirectory.Mode()}
			for _, name := range []string{DefaultACLXattr, AccessACLXattr} {
				if attributes.SetACL(name, acl); name == DefaultACLXattr || len(acl) > 3 {
					require.Equal(t, acl, attributes.GetACL(name))
				}
				require.True(t, attributes.HasValidACLs())
			}
		}
	})
}

func FuzzByteRange(f *testing.F) {
	f.Add(ByteRange{2, 1 << 40}.Encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded := DecodeByteRange(value); !decoded.IsEmpty() {
			require.Equal(t, value, decoded.Encode())
		}
	})
}

func FuzzCutAttributes(f *testing.F) {
	f.Add(AppendAttributes(AppendAttributes(nil, []byte("attributes")), nil))
	f.Fuzz(func(t *testing.T, list []byte) {
		if attributes, rest, err := CutAttributes(list); err == nil {
			require.Equal(t, list, append(AppendAttributes(nil, attributes), rest...))
		}
	})
}

func FuzzListingEntry(f *testing.F) {
	f.Add(AppendListingEntry(nil, make([]byte, MaxNameLength), Reference{MaxNumber, TypeSocket}.Append(nil), []byte("attributes")))
	f.Fuzz(func(t *testing.T, listing []byte) {
		var first, second ListingEntry
		if _, err := first.Decode(listing); err == nil {
			rest, err := second.Decode(AppendListingEntry(nil, first.Name, first.Append(nil), first.Attributes))
			require.NoError(t, err)
			require.Empty(t, rest)
			require.Equal(t, first, second)
		}
	})
}
