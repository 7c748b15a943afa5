package history

import (
	"slices"
	"syscall"
)

// action is the atomic step of a call that follows its walks.
type action struct {
	*model
	*call
	tree tree
	// cursors are those of the state before the action.
	cursors []cursor
	// index selects the name that a listing observes.
	index int
	// source and destination are the results of the walks.
	source, destination nodeID
	// hasMismatch is set if the recorded output differs from that of the model in more than the errno.
	hasMismatch bool
}

// execute applies the action to a.tree, and returns its errno.
func (a *action) execute() syscall.Errno {
	source := dentry{a.source, a.walks[0].lastName}
	switch a.Input.Kind {
	case KindCreate:
		return a.createNode(source, node{mode: syscall.S_IFREG | uint32(a.Input.Number), linkCount: 1})
	case KindMkdir:
		return a.createNode(source, node{mode: syscall.S_IFDIR | uint32(a.Input.Number), linkCount: 2})
	case KindSymlink:
		return a.createNode(source, node{mode: syscall.S_IFLNK | 0o777, linkCount: 1, linkTarget: a.Input.Value})
	case KindUnlink, KindRmdir:
		return a.removeEntry(source)
	case KindRename:
		return a.tree.renameEntry(source, dentry{a.destination, a.walks[1].lastName}, a.Input.Flag)
	case KindLookup:
		child, errno := a.tree.lookupChild(source, a.Input.IsUnprivileged)
		if errno == 0 {
			a.expectNumber(child, a.Output.Inode)
		}
		return errno
	case KindReadPage, KindList:
		return a.listEntries()
	case KindSnapshot:
		a.expectReads()
		return 0
	}
	target := a.tree.getNode(a.source)
	if target != nil && target.linkCount == 0 && (a.Input.Kind == KindRelease || a.mayHaveExpired(target)) {
		a.tree.removeNode(a.source)
		target = nil
	}
	switch {
	case a.Input.Kind == KindRelease:
		return 0
	case target == nil && a.hasSystemCalls && a.Input.Kind == KindLink:
		return a.linkDeletedSource()
	case target == nil && a.hasSystemCalls && a.reportsNoLinks():
		a.expect(a.tree.findNumber(a.Output.Inode) == absentID && slices.ContainsFunc(a.cursors, a.isReportedSource)) // Nor does stat(2).
		return 0
	case target == nil:
		// A call on a path repeats its walk, so only a call on an inode number may report this.
		a.expect(a.Input.Path == "")
		return syscall.ESTALE
	case a.Input.Kind.IsMutation():
		return a.changeNode(target)
	}
	return a.readNode(target)
}

// linkDeletedSource returns the errno of link(2), which does not repeat its walk if its source is deleted, on any
// file system. It tests the new name and the type of the source before the link count.
func (a *action) linkDeletedSource() syscall.Errno {
	errno := a.tree.checkNameUnused(dentry{a.destination, a.walks[1].lastName})
	wasDirectory := slices.ContainsFunc(a.cursors, func(c cursor) bool { return c.call == a.call && c.node == a.source && c.fileType == syscall.S_IFDIR })
	switch {
	case errno == syscall.EEXIST && a.Output.Errno == errno:
		return errno
	case errno == 0 && wasDirectory:
		return syscall.EPERM
	}
	return syscall.ENOENT
}

// isReportedSource reports whether the walk of a stat ended at c, with the inode that the call reports.
func (a *action) isReportedSource(c cursor) bool {
	return c.call == a.call && c.node == a.source && c.fileType == a.Output.Attributes.Mode&syscall.S_IFMT && (c.number == 0 || c.number == a.Output.Inode)
}

func (a *action) mayHaveExpired(retained *node) bool {
	return a.Output.Errno == syscall.ESTALE && a.ReturnTime-retained.retainedAt >= a.minRetention
}

// expect requires a condition on the output, if there is one.
func (a *action) expect(condition bool) {
	a.hasMismatch = a.hasMismatch || !condition && !a.isUnknown()
}

// expectNumber requires the inode number of a node, or assigns it if this is the first report.
func (a *action) expectNumber(n *node, number uint64) {
	if n.number == 0 && number != 0 && !a.issuedNumbers[number] && a.tree.findNumber(number) == absentID {
		n.number = number
	}
	a.expect(number == 0 || n.number == number)
}

func (a *action) expectNode(n *node) {
	a.expectNumber(n, a.Output.Inode)
	actual := a.Output.Attributes
	if actual == (Attributes{}) {
		return
	}
	a.expect(actual.Mode == n.mode && actual.UID == n.uid && actual.LinkCount == n.linkCount)
	a.expect(n.getType() != syscall.S_IFREG || actual.Size == n.size)
	if n.parent != absentID {
		a.expectNumber(a.tree.getNode(n.parent), actual.Parent)
	}
}

func (a *action) createNode(entry dentry, created node) syscall.Errno {
	if errno := a.tree.checkNameUnused(entry); errno != 0 {
		return errno
	}
	created.id, created.number = a.id, a.Output.Inode
	a.tree.addNode(created)
	a.tree.setChild(entry, a.id)
	a.expectNode(a.tree.getNode(a.id))
	return 0
}

func (a *action) removeEntry(entry dentry) syscall.Errno {
	target, errno := a.tree.lookupChild(entry, false)
	if errno == 0 {
		errno = checkRemoval(target, a.Input.Kind == KindRmdir)
	}
	if errno != 0 {
		return errno
	}
	isRetained := a.Input.Number != 0 && a.Input.Number == target.number && target.linkCount == 1
	if isRetained {
		target.retainedAt = a.CallTime
	}
	a.tree.setChild(entry, absentID)
	a.tree.dropLink(target.id, isRetained)
	return 0
}

func (a *action) linkNode(target *node) syscall.Errno {
	entry := dentry{a.destination, a.walks[1].lastName}
	switch errno := a.tree.checkNameUnused(entry); {
	case errno != 0:
		return errno
	case target.isDirectory():
		return syscall.EPERM
	case target.linkCount == 0:
		return syscall.ENOENT
	}
	a.tree.setChild(entry, target.id)
	target.linkCount++
	a.expectNode(target)
	return 0
}

func (a *action) changeNode(target *node) syscall.Errno {
	input := &a.Input
	if target.isDirectory() && (input.Kind == KindTruncate || input.Kind == KindSetLayout) {
		return syscall.EISDIR
	}
	switch input.Kind {
	case KindLink:
		return a.linkNode(target)
	case KindChmod:
		target.mode = target.getType() | uint32(input.Number)
	case KindChown:
		target.uid = uint32(input.Number)
	case KindTruncate:
		target.size = input.Number
	case KindSetLayout:
		target.layout = input.Value
	case KindSetXattr, KindRemoveXattr:
		if target.xattr != "" && input.Flag == FlagExclusive {
			return syscall.EEXIST
		}
		if target.xattr == "" && (input.Flag == FlagExisting || input.Kind == KindRemoveXattr) {
			return syscall.ENODATA
		}
		target.xattr = input.Value
	default:
		a.hasMismatch = true
	}
	a.expectNode(target)
	return 0
}

func (a *action) readNode(target *node) syscall.Errno {
	var expected string
	switch a.Input.Kind {
	case KindReadlink:
		if expected = target.linkTarget; expected == "" {
			return syscall.EINVAL
		}
	case KindGetXattr:
		if expected = target.xattr; expected == "" {
			return syscall.ENODATA
		}
	case KindListXattrs:
		if target.xattr != "" {
			expected = XattrName
		}
	case KindGetLayout:
		expected = target.layout
	}
	a.expect(a.Output.Value == expected)
	a.expectNode(target)
	return 0
}

func (a *action) expectEntry(actual Entry, name string, child *node) {
	a.expect(actual.Name == name && actual.Type == child.getType())
	a.expectNumber(child, actual.Inode)
}

func (a *action) listEntries() syscall.Errno {
	entries := a.Output.Entries
	if a.actionCount > 1 {
		child, _ := a.tree.lookupChild(dentry{a.source, a.index}, false)
		position := slices.IndexFunc(entries, func(entry Entry) bool { return entry.Name == names[a.index] })
		if a.expect((child != nil) == (position >= 0)); !a.hasMismatch && child != nil {
			a.expectEntry(entries[position], names[a.index], child)
		}
		return 0
	}
	directory := a.tree.getNode(a.source)
	if directory == nil {
		return syscall.ENOENT
	}
	count := 0
	for index, child := range directory.children {
		if child == absentID || names[index] <= a.Input.Value {
			continue
		}
		if count < len(entries) {
			a.expectEntry(entries[count], names[index], a.tree.getNode(child))
		}
		count++
	}
	limit := int(a.Input.Number)
	a.expect(len(entries) == min(count, limit) && a.Output.HasMore == (count > limit))
	return 0
}
