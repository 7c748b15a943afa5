package importer

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func newStatus(mode uint32) *sourceStatus {
	return &sourceStatus{Stat_t: unix.Stat_t{Mode: mode, Uid: 1, Gid: 1}, sourceMode: mode}
}

type posixEntry struct {
	Tag, Bits uint16
	ID        uint32
}

func encodePOSIXACL(entries ...posixEntry) []byte {
	acl, _ := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, entries) // The type has a fixed size.
	return acl
}

type nfs4Entry struct {
	kind, flags, mask uint32
	principal         string
}

func encodeNFS4ACL(entries ...nfs4Entry) []byte {
	acl := binary.BigEndian.AppendUint32(nil, uint32(len(entries)))
	for _, entry := range entries {
		for _, field := range []uint32{entry.kind, entry.flags, entry.mask, uint32(len(entry.principal))} {
			acl = binary.BigEndian.AppendUint32(acl, field)
		}
		acl = append(append(acl, entry.principal...), make([]byte, -len(entry.principal)&3)...)
	}
	return acl
}

func TestPOSIXACLNarrowsTheMode(t *testing.T) {
	const user, owningGroup, group = 2, 4, 8
	for name, test := range map[string]struct {
		mode, expectedMode uint32
		entries            []posixEntry
	}{
		"denied user":           {0o644, 0o600, []posixEntry{{user, 0, 7}, {owningGroup, 4, 0}}},
		"read-only user":        {0o2777, 0o2755, []posixEntry{{user, 5, 7}, {owningGroup, 7, 0}}},
		"denied group":          {0o644, 0o640, []posixEntry{{owningGroup, 4, 0}, {group, 0, 7}}},
		"user behind the mask":  {0o646, 0o644, []posixEntry{{user, 6, 7}, {owningGroup, 4, 0}}},
		"mask above the group":  {0o670, 0o640, []posixEntry{{user, 7, 7}, {owningGroup, 4, 0}}},
		"user with more access": {0o664, 0o664, []posixEntry{{user, 6, 7}, {owningGroup, 6, 0}}},
	} {
		status := newStatus(test.mode)
		require.NoError(t, status.applyPOSIXACL(encodePOSIXACL(test.entries...)), name)
		require.Equal(t, test.expectedMode, status.Mode, name)
		require.NotEmpty(t, status.describeLoss(), name)
	}
}

func TestNFS4ACLNarrowsTheMode(t *testing.T) {
	const allow, deny, read, write = 0, 1, 1, 2
	owner, group, everyone := nfs4Entry{allow, 0, read | write, "OWNER@"}, nfs4Entry{allow, 0, read, "GROUP@"}, nfs4Entry{allow, 0, read, "EVERYONE@"}
	for name, test := range map[string]struct {
		mode, expectedMode uint32
		isReported         bool
		entries            []nfs4Entry
	}{
		"only the mode":        {0o644, 0o644, false, []nfs4Entry{owner, group, everyone}},
		"denied user":          {0o644, 0o600, true, []nfs4Entry{owner, {deny, 0, read, "eve@example"}, group, everyone}},
		"denial comes last":    {0o644, 0o644, true, []nfs4Entry{owner, group, everyone, {deny, 0, read, "eve@example"}}},
		"mask above the group": {0o664, 0o644, true, []nfs4Entry{owner, {allow, 0, read | write, "bob"}, group, everyone}},
		"inherited denial":     {0o644, 0o644, true, []nfs4Entry{{deny, 0x0b, read, "eve"}, owner, group, everyone}},
	} {
		status := newStatus(test.mode)
		require.NoError(t, status.applyNFS4ACL(encodeNFS4ACL(test.entries...)), name)
		require.Equal(t, test.expectedMode, status.Mode, name)
		require.Equal(t, test.isReported, status.describeLoss() != "", name)
	}
}

func FuzzACLNeverWidensTheMode(f *testing.F) {
	f.Add(uint32(0o4755), encodePOSIXACL(posixEntry{2, 4, 7}, posixEntry{8, 0, 7}))
	f.Add(uint32(0o664), encodeNFS4ACL(nfs4Entry{1, 0, 2, "eve"}, nfs4Entry{0, 0, 3, "EVERYONE@"}))
	f.Fuzz(func(t *testing.T, mode uint32, acl []byte) {
		for _, apply := range []func(*sourceStatus, []byte) error{(*sourceStatus).applyPOSIXACL, (*sourceStatus).applyNFS4ACL} {
			status := newStatus(mode)
			_ = apply(status, acl)
			require.Zero(t, status.Mode&^mode)
			require.Equal(t, mode&^0o77, status.Mode&^0o77)
		}
	})
}
