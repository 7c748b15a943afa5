package client

import (
	"context"
	"errors"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// PathEntry is one inode of a path. Unless HasAttributes is set, Attributes has only the mode, owner, group and ACLID of a
// directory, and only the type of any other inode.
type PathEntry struct {
	DirEntry
	// Target is that of a symbolic link, or empty if it takes another request.
	Target string
}

// TracePathAt returns directory and the inode of each of names below it, up to the first that is not a directory. It follows
// no symbolic link, and names must not contain "." or "..". With cached directories it takes one request at any depth.
//
// With an error, the entries are the directories that were read. After ENOENT, the last of them lacks the next name. A
// cluster below version 3 returns no entry. The generation of [FileSystem.WithGeneration] is checked only without cached names.
func (f *FileSystem) TracePathAt(ctx context.Context, directory uint64, names []string) (entries []PathEntry, err error) {
	o := f.newOperation(ctx)
	err = o.runWithHints(func() (err error) {
		entries = append(make([]PathEntry, 0, len(names)+1), PathEntry{DirEntry: DirEntry{Inode: directory}})
		for isComplete := false; !isComplete && err == nil; {
			entries, isComplete, err = o.extendTrace(entries, names)
		}
		return err
	})
	return entries, wrapPathError("lookup", "", err)
}

// extendTrace follows the hints from the last of entries, which is a directory, and sends one lookup.
func (o *operation) extendTrace(entries []PathEntry, names []string) (_ []PathEntry, isComplete bool, err error) {
	firstIndex, name := len(entries)-1, "."
	for len(entries) <= len(names) {
		directory, next := entries[len(entries)-1].Inode, names[len(entries)-1]
		found, exists := o.hints.find(directory, next)
		if !exists || found.target != "" || !o.usesHints || o.edges.count == edge.MaxCount {
			name = next
			break
		}
		o.appendEdge(directory, next, found.child)
		entries = append(entries, PathEntry{DirEntry: DirEntry{Inode: found.child}})
	}
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	o.setLookup(x, entries[len(entries)-1].Inode, name)
	x.request.RequestsEdgePermissions = true
	entry, err := o.executeForEntry(x, 0)
	permissions := x.response.EdgePermissions
	if _, isErrno := errors.AsType[syscall.Errno](err); err != nil && (!isErrno || x.response.Errno == 0) {
		return nil, true, err
	}
	for index := firstIndex; index < len(entries); index++ {
		entry := &entries[index]
		if entry.Attributes, permissions = edge.CutPermissions(permissions); entry.Attributes.Mode == 0 {
			return nil, true, err
		}
		entry.HasAttributes = false
	}
	switch {
	case err != nil:
	case name != ".":
		added := PathEntry{DirEntry: entry}
		if entry.Attributes.Type() == inode.TypeSymlink {
			added.Target = string(x.response.Value)
		}
		entries = append(entries, added)
		return entries, !entry.IsDir() || len(entries) > len(names) && entry.HasAttributes, nil
	case entry.HasAttributes:
		entries[len(entries)-1].DirEntry = entry
	}
	return entries, true, err
}
