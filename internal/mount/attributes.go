package mount

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// sectorSize is the unit of st_blocks. blockSize is st_blksize, from which programs derive the size of their buffers.
const sectorSize, blockSize = 512, 128 << 10

// fillEntry sets no timeout.
func (f *fileSystem) fillEntry(out *fuse.EntryOut, nodeID uint64, attributes *nodeAttributes) {
	out.NodeId, out.Generation = nodeID, f.inodes.recordEntry(nodeID, attributes.view.Generation)
	if file := f.files.find(nodeID); file != nil {
		attributes = new(*attributes)
		attributes.Size, _ = file.sizeLimit.limitSize(attributes)
	}
	f.fillAttributes(&out.Attr, nodeID, attributes)
}

// createdFile is the reply to a CREATE, until the GETATTR with which the kernel ends that open(2).
type createdFile struct {
	threadID   uint32
	attributes nodeAttributes
}

// fillCreatedEntry is fillEntry for CREATE.
func (f *fileSystem) fillCreatedEntry(c call, name string, out *fuse.EntryOut, number uint64, attributes *nodeAttributes) {
	if f.cacheTimeout == 0 {
		f.created.put(number, createdFile{c.threadID, *attributes})
		f.planCreatedFile(c, number, attributes)
	}
	f.fillEntry(out, number, attributes)
	f.setCacheTimeouts(c, name, out, true, 0, 0)
}

func (f *fileSystem) fillAttributes(out *fuse.Attr, nodeID uint64, attributes *nodeAttributes) {
	number, allocatedBytes := f.nodes.getNumber(nodeID), attributes.getAllocatedBytes()
	if fileType := attributes.Type(); fileType == inode.TypeDirectory {
		f.lastSeen.put(number, *attributes)
	} else if fileType != inode.TypeFile && fileType != inode.TypeSymlink {
		f.lastSeen.put(nodeID, *attributes)
	} else if file := f.files.find(number); file != nil {
		file.sizeLimit.recordVersion(attributes)
		file.reportedSize.recordReply(attributes)
		file.kernelSizes.recordReply(attributes, file.isDirty)
		if file.mayHaveDirtyPages() || file.splitAppend.Load() != nil {
			allocatedBytes = attributes.Size
		}
	}
	f.inodes.recordAttributes(nodeID, attributes)
	f.recordACLs(nodeID, attributes)
	f.replies.recordReply(number, "", getReplyValue(attributes))
	if state := f.getPermissionState(nodeID); state != nil {
		state.recordReply(attributes, false)
	}
	*out = fuse.Attr{
		Ino: number, Size: attributes.Size, Blocks: (allocatedBytes + sectorSize - 1) / sectorSize, Blksize: blockSize,
		Mode: f.getKernelMode(attributes), Nlink: attributes.LinkCount, Owner: fuse.Owner{Uid: attributes.UID, Gid: attributes.GID},
		Rdev: uint32(attributes.Device),
	}
	out.Atime, out.Atimensec = splitTime(attributes.AccessTime)
	out.Mtime, out.Mtimensec = splitTime(attributes.ModifyTime)
	out.Ctime, out.Ctimensec = splitTime(attributes.ChangeTime)
}

// splitTime returns seconds in two's complement, as the kernel reads them.
func splitTime(unixNanoseconds int64) (seconds uint64, nanoseconds uint32) {
	instant := time.Unix(0, unixNanoseconds)
	return uint64(instant.Unix()), uint32(instant.Nanosecond())
}

// fetchAttributes returns the current attributes of an inode, after it has committed this mount's writes.
func (f *fileSystem) fetchAttributes(ctx context.Context, number uint64) (nodeAttributes, error) {
	return f.fetchAttributesFrom(ctx, f.root, number)
}

func (f *fileSystem) fetchAttributesFrom(ctx context.Context, source *client.FileSystem, number uint64) (nodeAttributes, error) {
	file := f.files.find(number)
	if file != nil {
		if err := f.commitFile(ctx, file); err != nil {
			return nodeAttributes{}, err
		}
	}
	info, err := source.LstatAt(ctx, number, "")
	attributes := newAttributes(info.Attributes, info.Contents)
	if file == nil || err != nil {
		return attributes, err
	}
	if f.contents != nil {
		f.contents.Observe(info)
	}
	// The system call of such an append may have returned.
	if split := file.splitAppend.Load(); split != nil {
		attributes.Size = max(attributes.Size, split.writer.Info().Attributes.Size)
	}
	file.lastAttributes.Store(&attributes)
	return attributes, nil
}

// getAttributes is fetchAttributes for an inode that the kernel may still use after its deletion.
func (f *fileSystem) getAttributes(c call, number uint64) (nodeAttributes, error) {
	if p := c.thread.plan; p != nil && p.result.number == number && f.isInodeCurrent(&p.result) {
		return p.result.attributes, nil
	}
	c.role.beginWait()
	attributes, err := f.fetchAttributesFrom(c.ctx, c.caller.FileSystem, number)
	attributes, err = f.checkGeneration(c, attributes, err)
	return f.recoverAttributes(c, number, attributes, err)
}

// recoverAttributes replaces the result of a read if it is an ESTALE that the program must not receive.
func (f *fileSystem) recoverAttributes(c call, number uint64, attributes nodeAttributes, err error) (nodeAttributes, error) {
	lookup := &c.thread.lookup
	if !errors.Is(err, syscall.ESTALE) {
		return attributes, err
	}
	isRetry := c.isPathRetry()
	if isRetry && !lookup.isPending {
		// A second ESTALE would reach the program. These attributes were current during its system call.
		return lookup.attributes, nil
	}
	// No server retains a directory or a special file, but a descriptor of one stays usable. After a
	// lookup of a directory, ESTALE makes the kernel resolve the path again.
	if known, found := f.lastSeen.get(number); found && (isRetry || lookup.number != number || lookup.isHandled || !known.IsDirectory()) {
		known.LinkCount = 0
		return known, nil
	}
	return attributes, err
}

func (f *fileSystem) isDirectoryNode(nodeID uint64) bool {
	_, found := f.nodes.getStep(nodeID)
	return found || nodeID == fuse.FUSE_ROOT_ID
}

// getNodeAttributes is getAttributes for GETATTR, which also precedes each permission check of the kernel.
func (f *fileSystem) getNodeAttributes(c call, number uint64) (nodeAttributes, error) {
	if f.isDirectoryNode(c.nodeID) {
		attributes, err := f.fetchDirectory(c, number)
		if err == nil {
			if err := f.checkPathAscent(c, &attributes); err != nil {
				return attributes, err
			}
			f.recordRefusal(c, &attributes)
			err = f.checkForbiddenRename(c, &attributes)
		}
		return f.recoverAttributes(c, number, attributes, err)
	}
	var err error
	attributes, isPlanned := f.getPlannedAttributes(c, number)
	if !isPlanned {
		attributes, err = f.getAttributes(c, number)
	}
	if created, found := f.created.get(number); found && created.threadID == c.threadID {
		removeValue(&f.created, number, created)
		if err != nil { // The create has applied, so its open must neither fail nor be repeated.
			return created.attributes, nil
		}
	}
	if errors.Is(err, syscall.ESTALE) && !c.canRetryPath(number) {
		attributes, err = f.fetchRemovedAttributes(c.ctx, number)
		return f.checkGeneration(c, attributes, err)
	}
	return attributes, err
}

// GetAttr implements fuse.RawFileSystem.
func (f *fileSystem) GetAttr(interrupt <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		isOvertakenLink := f.threads.claims.isOvertakenLink(c)
		if isOvertakenLink && c.nodeID == c.thread.lookup.parentID {
			return syscall.ESTALE // The kernel repeats the call, whose source then gets an alias.
		}
		isDirectory := f.isDirectoryNode(c.nodeID)
		err := f.followPlan(c, in.NodeId, isDirectory)
		if err == nil && isDirectory {
			err = f.checkGrants(c)
		}
		if err != nil {
			return err
		}
		if f.files.find(in.NodeId) != nil {
			c.role.beginWait()
		}
		getAttributes := f.getNodeAttributes
		switch {
		case isOvertakenLink: // It holds the lock of its parent, for which storeLinkCount may wait.
		case in.Flags()&fuse.FUSE_GETATTR_FH == 0:
			getAttributes = f.getStatAttributes
		default:
			if getAttributes = f.getHandleAttributes; f.hasOnlyDirectHandles() { // Only lseek(2) names a direct handle.
				f.recordInodeLock(c.nodeID)
			}
		}
		attributes, err := getAttributes(c, in.NodeId)
		if err == nil && (attributes.Type() == inode.TypeFIFO || attributes.Type() == inode.TypeSocket) { // Their use sends no other request.
			err = f.checkContentsNode(c)
		}
		if err == nil {
			err = f.checkIgnoredACL(c, in.NodeId, &attributes)
		}
		if err != nil {
			return err
		}
		if !attributes.IsDirectory() {
			f.threads.endWalk(c.threadID)
		}
		if in.Flags()&fuse.FUSE_GETATTR_FH == 0 {
			if err := f.loop.resizes.waitForKernel(c); err != nil {
				return err
			}
		}
		if file := f.files.find(c.nodeID); file != nil {
			if err := f.waitForSizeLimit(c, file, &attributes, true); err != nil {
				return err
			}
		}
		c.recordResult(in.NodeId, &attributes)
		linkCount := attributes.LinkCount
		f.protectLinkCount(c, in, &attributes)
		if f.fillAttributes(&out.Attr, c.nodeID, &attributes); attributes.LinkCount == linkCount && linkCount > 0 && !c.thread.isPending {
			out.SetTimeout(f.getAttributeTimeout(c.nodeID))
		}
		if file := f.files.find(in.NodeId); file != nil {
			file.kernelSizes.recordObserver(c.threadID)
		}
		return nil
	})
}

// protectLinkCount keeps the kernel from adopting a count of one that it may decrement again. See claimTable.
func (f *fileSystem) protectLinkCount(c call, in *fuse.GetAttrIn, attributes *nodeAttributes) {
	lookup := &c.thread.lookup
	if lookup.number != in.NodeId {
		lookup = &lastLookup{}
	}
	switch {
	case attributes.LinkCount != 1 || !f.threads.claims.isContended(in.NodeId, c.threadID, lookup, f.systemCalls.isLinking):
	case in.Flags()&fuse.FUSE_GETATTR_FH != 0:
		attributes.LinkCount++ // This request refreshes the size for a read or a seek. No program receives it.
	default:
		// The kernel passes a reply that is older than an invalidation to stat(2), but does not store it.
		f.loop.invalidateInode(c.nodeID, false)
	}
}

// SetAttr implements fuse.RawFileSystem.
func (f *fileSystem) SetAttr(interrupt <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		f.recordInodeLock(c.nodeID)
		if in.Valid&fuse.FATTR_SIZE != 0 {
			if err := f.checkContentsNode(c); err != nil {
				return err
			}
		}
		if in.Valid&(fuse.FATTR_SIZE|fuse.FATTR_FH) == fuse.FATTR_SIZE && !c.isRetryOf(in.NodeId) {
			if err := f.checkCachedNames(c, c.nodeID, 0); err != nil {
				return err
			}
		}
		if in.Valid&fuse.FATTR_GID != 0 {
			c.caller = c.caller.assumeGroups(append([]uint32{in.Gid}, c.caller.Credentials().Groups...)...)
		}
		setAttributes := f.setAttributes
		if f.mayBeKernelTruncation(c, in) {
			setAttributes = f.skipTruncation
		}
		file, isTruncation := f.files.find(c.nodeID), in.Valid&fuse.FATTR_SIZE != 0
		mayShrink := isTruncation && file != nil && in.Size < file.kernelSizes.getUpperBound()
		// The reply describes the inode of the request, even if the change goes to its replacement.
		attributes := c.thread.lookup.attributes
		err := f.applyToInode(c, in.NodeId, func(number uint64) error {
			changed, err := setAttributes(c, number, convertChange(in))
			if err == nil && number == in.NodeId {
				attributes = changed
			}
			return err
		})
		if errors.Is(err, errReplacedBySymlink) {
			err = nil // The kernel has permitted the change, which counts as the last before the deletion.
		}
		if err == nil {
			if isTruncation && file != nil {
				file.kernelSizes.truncationTime.Store(attributes.ChangeTime)
			}
			f.equalizeKernelSize(c, &attributes, isTruncation, mayShrink)
			f.fillAttributes(&out.Attr, c.nodeID, &attributes)
			out.SetTimeout(f.getAttributeTimeout(c.nodeID))
			if state := f.getPermissionState(c.nodeID); state != nil && in.Valid&(fuse.FATTR_MODE|fuse.FATTR_UID|fuse.FATTR_GID) != 0 {
				state.recordReply(&attributes, true)
			}
		}
		return err
	})
}

func (f *fileSystem) setAttributes(c call, number uint64, change client.AttributeChange) (attributes nodeAttributes, err error) {
	var committed client.FileInfo
	var isApplied bool
	if file := f.files.find(number); file != nil && change.Fields&(client.FieldModifyTime|client.FieldSize) == client.FieldModifyTime {
		if file.mayHaveDirtyPages() { // The kernel writes the dirty pages first, unless it has blocked them for a truncation.
			f.loop.invalidateInode(number, true)
		} else if shared := file.contents.Load(); shared != nil && number == c.nodeID {
			ctx, cancel := f.applyTimeout(c.ctx)
			defer cancel()
			if committed, isApplied, err = shared.WithCredentials(c.caller.Credentials()).CommitWithTimes(ctx, change); err != nil {
				return attributes, err
			}
		}
	}
	// A later commit would overwrite the size and the modification time, and clear a new set-user-ID bit.
	if err := f.commitInode(c.ctx, number); err != nil || isApplied {
		return convertInfo(committed, err)
	}
	if change.Fields&client.FieldSize != 0 {
		return f.truncateFile(c, number, change)
	}
	if change.Fields == 0 {
		attributes, err = convertInfo(f.applyEmptyChange(c, number))
	} else {
		attributes, err = convertInfo(c.caller.LsetAttrAt(c.ctx, number, "", change))
	}
	if errors.Is(err, syscall.ESTALE) {
		return f.changeLastSeen(c, number, change)
	}
	return attributes, err
}

// applyEmptyChange serves a chown(2) with both ids -1, which must clear the set-ID bits. The kernel sends the same
// request before a write, so it fails for a caller other than the owner only if it is known to be no write.
func (f *fileSystem) applyEmptyChange(c call, number uint64) (client.FileInfo, error) {
	if err := f.checkEmptyChown(c, number); err != nil {
		return client.FileInfo{}, err
	}
	for info, err := c.caller.LsetAttrAt(c.ctx, number, "", client.AttributeChange{}); ; info, err = f.root.LstatAt(c.ctx, number, "") {
		attributes, uid := &info.Attributes, c.caller.identity.Uid
		if err != nil || attributes.Mode&(syscall.S_ISUID|syscall.S_ISGID) == 0 || uid != 0 && uid != attributes.UID {
			return info, err
		}
		info, err = c.caller.LsetAttrAt(c.ctx, number, "", client.AttributeChange{Fields: client.FieldUID, UID: attributes.UID, ExpectedChangeTime: attributes.ChangeTime})
		if !errors.Is(err, syscall.EUCLEAN) {
			return info, err
		}
	}
}

// checkEmptyChown returns EPERM if c is a chown(2) that would clear a set-ID bit of another user's file.
func (f *fileSystem) checkEmptyChown(c call, number uint64) error {
	uid := c.caller.identity.Uid
	if uid == 0 {
		return nil
	}
	file := f.files.find(number)
	if current, err := c.readSystemCall(); !current.isChown() && (err == nil || file != nil && file.hadWriter.Load()) {
		return nil
	}
	info, err := f.root.LstatAt(c.ctx, number, "")
	if err == nil && uid != info.Attributes.UID && namespace.IsModeChangedByChown(info.Attributes, c.caller.encodeCredentials()) {
		return syscall.EPERM
	}
	return err
}

func convertChange(in *fuse.SetAttrIn) client.AttributeChange {
	change := client.AttributeChange{
		Mode: in.Mode &^ syscall.S_IFMT, UID: in.Uid, GID: in.Gid, Size: in.Size,
		AccessTime: time.Unix(int64(in.Atime), int64(in.Atimensec)), ModifyTime: time.Unix(int64(in.Mtime), int64(in.Mtimensec)),
	}
	valid := in.Valid
	// The kernel sets FATTR_ATIME together with FATTR_ATIME_NOW, but only an explicit time needs ownership.
	if valid&fuse.FATTR_ATIME_NOW != 0 {
		valid &^= fuse.FATTR_ATIME
	}
	if valid&fuse.FATTR_MTIME_NOW != 0 {
		valid &^= fuse.FATTR_MTIME
	}
	for _, pair := range [...]struct {
		bit   uint32
		field client.Field
	}{
		{fuse.FATTR_MODE, client.FieldMode}, {fuse.FATTR_UID, client.FieldUID}, {fuse.FATTR_GID, client.FieldGID},
		{fuse.FATTR_SIZE, client.FieldSize}, {fuse.FATTR_ATIME, client.FieldAccessTime}, {fuse.FATTR_MTIME, client.FieldModifyTime},
		{fuse.FATTR_ATIME_NOW, client.FieldAccessTimeNow}, {fuse.FATTR_MTIME_NOW, client.FieldModifyTimeNow},
	} {
		if valid&pair.bit != 0 {
			change.Fields |= pair.field
		}
	}
	// Only ftruncate(2) has both, and the kernel has checked that its descriptor is writable.
	if valid&fuse.FATTR_FH != 0 && valid&fuse.FATTR_SIZE != 0 {
		change.Fields |= client.FieldOpenForWrite
	}
	return change
}
