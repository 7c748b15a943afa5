package treesync

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/tool/importer"
)

const ownerFields = client.FieldUID | client.FieldGID

// isCopiedXattr excludes the records of a file system's own store, and the labels of a machine's security policy.
func (s *syncer) isCopiedXattr(name string) bool {
	switch class, _, _ := strings.Cut(name, "."); class {
	case "trusted", "security":
		return s.Destination.credentials.UID == 0 && !strings.HasPrefix(name, "trusted.rangefs.") && name != "security.selinux"
	default:
		return class == "user" || inode.IsACLXattr(name)
	}
}

// listXattrChanges returns the values that existing must get, with nil for a removal.
func (s *syncer) listXattrChanges(ctx context.Context, expected map[string][]byte, existing *entry) (map[string][]byte, error) {
	current, err := existing.parent.readXattrs(ctx, existing)
	changes := map[string][]byte{}
	for name := range current {
		changes[name] = nil
	}
	for name, value := range expected {
		if changes[name] = append([]byte{}, value...); bytes.Equal(value, current[name]) {
			if _, exists := current[name]; exists {
				delete(changes, name)
			}
		}
	}
	maps.DeleteFunc(changes, func(name string, _ []byte) bool { return !s.isCopiedXattr(name) })
	return changes, err
}

// copyMetadata gives existing the owner, the extended attributes, the mode and the times of source. The modification time is
// last, since it marks a file as complete. Unless isNew, it reports a change, and leaves existing alone if all but the access
// time are equal.
func (s *syncer) copyMetadata(ctx context.Context, source, existing *entry, isNew bool) error {
	xattrs, err := source.parent.readXattrs(ctx, source)
	if err != nil {
		return err
	}
	status, tree := source.Stat_t, existing.parent
	if acl, found := xattrs[importer.NFS4ACLXattr]; found {
		if status.Mode, err = importer.NarrowMode(status.Mode, acl); err != nil {
			s.OnError(fmt.Errorf("copy the ACL of %s: %w", source.getPath(), err))
		}
	}
	change := importer.BuildChange(&status, s.Destination.credentials)
	if change.UID == existing.Uid {
		change.Fields &^= client.FieldUID
	}
	if change.GID == existing.Gid {
		change.Fields &^= client.FieldGID
	}
	if source.getType() == unix.S_IFLNK {
		change.Fields, change.Mode = change.Fields&^client.FieldMode, existing.Mode&^unix.S_IFMT
	}
	changes, err := s.listXattrChanges(ctx, xattrs, existing)
	if err != nil {
		return err
	}
	if !isNew {
		isEqual := len(changes) == 0 && change.Fields&ownerFields == 0 && change.Mode == existing.Mode&^unix.S_IFMT && source.Mtim == existing.Mtim
		if isEqual || !s.recordChange(ActionUpdate, existing) {
			return nil
		}
	}
	if len(changes) > 0 || len(xattrs) > 0 && change.Fields&ownerFields != 0 {
		// A change of the owner removes security.capability, and an attribute of a user needs the permission to write.
		first := client.AttributeChange{Fields: change.Fields & ownerFields, UID: change.UID, GID: change.GID, Mode: existing.Mode&^unix.S_IFMT | unix.S_IWUSR}
		if s.Destination.credentials.UID != 0 && existing.Mode&unix.S_IWUSR == 0 {
			first.Fields |= client.FieldMode
		}
		if change.Fields &^= ownerFields; first.Fields != 0 {
			if err = tree.setAttributes(ctx, existing, first); err == nil {
				changes, err = s.listXattrChanges(ctx, xattrs, existing)
			}
		}
	}
	// An ACL comes last in this order, since it can take that permission away.
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(changes))) {
		if err != nil {
			break
		}
		// Without its ACL, the mode would give the rights of the mask to the group.
		if err = tree.setXattr(ctx, existing, name, changes[name]); errors.Is(err, unix.ENOSPC) {
			err = fmt.Errorf("no space for the attribute %s of %d bytes: %w", name, len(changes[name]), unix.E2BIG) // Each inode has its own limit.
		}
		if err != nil && !inode.IsACLXattr(name) {
			err = s.reportError("copy attribute "+name+" of", source, err)
		}
	}
	if err != nil {
		return err
	}
	return tree.setAttributes(ctx, existing, change)
}

// makeWritable lets a caller other than root change the entries of a directory that it owns.
func (s *syncer) makeWritable(ctx context.Context, e *entry) error {
	if uid := s.Destination.credentials.UID; s.IsDryRun || uid == 0 || uid != e.Uid || e.Mode&unix.S_IRWXU == unix.S_IRWXU {
		return nil
	}
	return e.parent.setAttributes(ctx, e, client.AttributeChange{Fields: client.FieldMode, Mode: e.Mode&^unix.S_IFMT | unix.S_IRWXU})
}
