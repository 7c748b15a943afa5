package mount

import (
	"cmp"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// nodeAttributes is the state of an inode at one instant. view is zero if the servers have sent none.
type nodeAttributes struct {
	client.Attributes
	view client.ContentsView
}

func newAttributes(attributes client.Attributes, view *client.ContentsView) nodeAttributes {
	if view == nil {
		return nodeAttributes{Attributes: attributes}
	}
	return nodeAttributes{attributes, *view}
}

// convertInfo takes the results of a call of the client.
func convertInfo(info client.FileInfo, err error) (nodeAttributes, error) {
	return newAttributes(info.Attributes, info.Contents), err
}

// getInfo returns nil without a view.
func (a *nodeAttributes) getInfo(number uint64) *client.FileInfo {
	if a.view.Generation == 0 {
		return nil
	}
	return &client.FileInfo{Inode: number, Attributes: a.Attributes, Contents: new(a.view)}
}

// getAllocatedBytes counts as data what is not known to be a hole, since tar(1) reads nothing of a file without blocks.
func (a *nodeAttributes) getAllocatedBytes() uint64 {
	if a.view.Format == client.FormatExtents || a.view.Format == client.FormatNone && a.view.Generation != 0 && a.Mode&syscall.S_IFMT == syscall.S_IFREG {
		return a.view.AllocatedBytes
	}
	return a.Size
}

// peekDirectory is client.FileSystem.PeekDirectory.
func (f *fileSystem) peekDirectory(c call, number uint64) (attributes nodeAttributes, isPending bool, err error) {
	c.role.beginWait()
	err = f.readAsCaller(c, func(source *client.FileSystem) (err error) {
		var info client.FileInfo
		info, isPending, err = source.PeekDirectoryInfo(c.ctx, number)
		attributes = newAttributes(info.Attributes, info.Contents)
		return err
	})
	return attributes, isPending, err
}

// kernelInode is what the kernel has received about a node.
type kernelInode struct {
	// lookupCount counts the entries that the kernel has not forgotten.
	lookupCount uint64
	// generation is that of the servers, or zero while it is unknown. A restored cluster gives the number of a lost inode
	// to one with another generation. replacementCount counts those changes, at which the kernel discards its inode.
	generation, replacementCount uint64
	// size and changeTime are those of the last reply, and openedChangeTime is that of the last open with a cache timeout.
	size                         uint64
	changeTime, openedChangeTime int64
	// hadPages is set once the kernel may have cached a page, which can outlast the last close.
	hadPages bool
	// countsHolesAsData is set if the last reply had no allocated bytes, as that of a listing.
	countsHolesAsData bool
}

// inodeTable holds each kernelInode by node id.
type inodeTable struct{ nodeMap[kernelInode] }

func (t *inodeTable) get(nodeID uint64) kernelInode { return t.getOrZero(nodeID) }

// recordEntry counts a reply that gives the kernel a node, and returns the generation for that reply.
func (t *inodeTable) recordEntry(nodeID, generation uint64) (replacementCount uint64) {
	t.update(nodeID, func(known kernelInode, _ bool) (kernelInode, bool) {
		if isOtherGeneration(known.generation, generation) {
			known.replacementCount++
		}
		known.lookupCount, known.generation, replacementCount = known.lookupCount+1, cmp.Or(generation, known.generation), known.replacementCount
		return known, true
	})
	return replacementCount
}

// recordAttributes follows each reply with attributes.
func (t *inodeTable) recordAttributes(nodeID uint64, attributes *nodeAttributes) {
	t.update(nodeID, func(known kernelInode, found bool) (kernelInode, bool) {
		known.size, known.changeTime, known.generation = attributes.Size, attributes.ChangeTime, cmp.Or(known.generation, attributes.view.Generation)
		known.countsHolesAsData = attributes.view.Generation == 0
		return known, found
	})
}

func (t *inodeTable) recordPages(nodeID uint64) {
	t.update(nodeID, func(known kernelInode, found bool) (kernelInode, bool) {
		known.hadPages = true
		return known, found
	})
}

// forgetLookups reports whether the kernel no longer has the node.
func (t *inodeTable) forgetLookups(nodeID, lookupCount uint64) (isForgotten bool) {
	t.update(nodeID, func(known kernelInode, _ bool) (kernelInode, bool) {
		isForgotten, known.lookupCount = known.lookupCount <= lookupCount, known.lookupCount-lookupCount
		return known, !isForgotten
	})
	return isForgotten
}

func isOtherGeneration(first, second uint64) bool {
	return first != second && first != 0 && second != 0
}

// bindGeneration returns the caller of c, whose requests by number reach only the inode that the kernel means by nodeID.
func (f *fileSystem) bindGeneration(c call, nodeID, number uint64) *caller {
	generation := f.inodes.get(nodeID).generation
	if generation == 0 {
		return c.caller
	}
	bound := *c.caller
	bound.FileSystem = bound.WithGeneration(number, generation)
	return &bound
}

// checkGeneration takes the results of a read of the node of c. It fails with ESTALE if they describe another inode.
func (f *fileSystem) checkGeneration(c call, attributes nodeAttributes, err error) (nodeAttributes, error) {
	if err == nil && isOtherGeneration(f.inodes.get(c.nodeID).generation, attributes.view.Generation) {
		return nodeAttributes{}, syscall.ESTALE
	}
	return attributes, err
}
