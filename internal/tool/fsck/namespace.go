package fsck

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
)

// namespaceChecker checks the partitions of one file system in any order, and then the references between
// them. It keeps only the directories and the inodes that are linked from another partition.
type namespaceChecker struct {
	findings *findings

	mutex sync.Mutex
	// openInodes have links that their own partition's dentries do not account for.
	openInodes map[uint64]openInode
	// openLinks are the dentries of directories and of inodes in other partitions.
	openLinks []link
	parents   map[uint64]uint64
}

type openInode struct {
	inodeType inode.Type
	// missingLinks is the link count less the dentries seen so far. A directory has one dentry.
	missingLinks int
	changeTime   int64
	// surplusParent has a dentry of the inode. For a directory it differs from the parent pointer if any dentry's does.
	surplusParent uint64
	// isParentConfirmed means that a dentry of the directory matches its parent pointer.
	isParentConfirmed bool
}

type link struct {
	target inode.Reference
	parent uint64
}

func newNamespaceChecker(findings *findings) *namespaceChecker {
	return &namespaceChecker{findings: findings, openInodes: map[uint64]openInode{}, parents: map[uint64]uint64{}}
}

func (c *namespaceChecker) checkPartition(entry *pb.RouteEntry, content *cut.Content) {
	assignment := content.Assignment
	// A partition enters the route before it commits its range, and is empty until then.
	isAwaitingRange := assignment == nil && content.Tables.InodeCount()+content.Tables.DentryCount() == 0
	if !isAwaitingRange && (assignment.GetStart() != entry.Start || entry.End != 0 && max(assignment.GetAllocationLimit(), content.NextInode) > entry.End) {
		c.findings.addProblem(KindRange, "partition %d owns [%d, %d) with its cursor at %d, but the route gives it [%d, %d)",
			entry.PartitionId, assignment.GetStart(), assignment.GetAllocationLimit(), content.NextInode, entry.Start, entry.End)
	}
	isLocal := func(number uint64) bool { return number >= entry.Start && number < content.NextInode }
	localLinks, subdirectoryCounts := c.checkDentries(content, isLocal)

	var attributes inode.Attributes
	for number, encoded := range content.Tables.Inodes() {
		if !isLocal(number) {
			c.findings.addProblem(KindRange, "partition %d holds inode %d, which it never issued", entry.PartitionId, number)
		}
		if err := attributes.Decode(encoded); err != nil {
			c.findings.addProblem(KindInode, "inode %d: %v", number, err)
			continue
		}
		if attributes.HasLayout {
			if err := content.Tables.VerifyExtents(number); err != nil {
				c.findings.addProblem(KindContents, "inode %d: %v", number, err)
			}
		}
		open := openInode{inodeType: attributes.Type(), missingLinks: int(attributes.LinkCount), changeTime: attributes.ChangeTime}
		if attributes.IsDirectory() {
			open.missingLinks = c.addDirectory(number, &attributes, subdirectoryCounts[number])
		} else if (attributes.LinkCount == 0) != content.Tables.IsRetained(number) {
			c.findings.addProblem(KindOrphan, "inode %d has link count %d, which does not match its retention", number, attributes.LinkCount)
		}
		for ; len(localLinks) > 0 && localLinks[0].target.Number <= number; localLinks = localLinks[1:] {
			c.matchLink(localLinks[0], &open, localLinks[0].target.Number == number)
		}
		if open.missingLinks != 0 {
			c.mutex.Lock()
			c.openInodes[number] = open
			c.mutex.Unlock()
		}
	}
	for _, dangling := range localLinks {
		c.matchLink(dangling, nil, false)
	}
}

// checkDentries returns the links to local files, sorted by target, and each directory's subdirectory count.
func (c *namespaceChecker) checkDentries(content *cut.Content, isLocal func(uint64) bool) (localLinks []link, subdirectoryCounts map[uint64]uint32) {
	var openLinks []link
	var previousParent uint64
	localLinks, subdirectoryCounts = make([]link, 0, content.Tables.DentryCount()), map[uint64]uint32{}
	for dentry := range content.Tables.Dentries() {
		if dentry.Parent != previousParent {
			previousParent = dentry.Parent
			var parent inode.Attributes
			if parent.Decode(content.Tables.GetEncodedInode(dentry.Parent)) != nil || !parent.IsDirectory() {
				c.findings.addProblem(KindDentry, "dentry %q is in inode %d, which is not a directory of its partition", dentry.Name, dentry.Parent)
			}
		}
		isDirectory := dentry.Target.Type == inode.TypeDirectory
		if isDirectory {
			subdirectoryCounts[dentry.Parent]++
		}
		if isDirectory || !isLocal(dentry.Target.Number) {
			openLinks = append(openLinks, link{dentry.Target, dentry.Parent})
		} else {
			localLinks = append(localLinks, link{dentry.Target, dentry.Parent})
		}
	}
	slices.SortFunc(localLinks, func(a, b link) int { return cmp.Compare(a.target.Number, b.target.Number) })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.openLinks = append(c.openLinks, openLinks...)
	return localLinks, subdirectoryCounts
}

// addDirectory records a directory and returns the number of dentries that it must have.
func (c *namespaceChecker) addDirectory(number uint64, attributes *inode.Attributes, subdirectoryCount uint32) int {
	if attributes.LinkCount != 2+subdirectoryCount {
		c.findings.addProblem(KindLinkCount, "directory %d has link count %d and %d subdirectories", number, attributes.LinkCount, subdirectoryCount)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.parents[number] = attributes.Parent
	if number == inode.Root {
		return 0
	}
	return 1
}

func (c *namespaceChecker) matchLink(dentry link, target *openInode, exists bool) {
	if !exists {
		c.findings.addProblem(KindDentry, "a dentry of directory %d refers to inode %d, which is absent", dentry.parent, dentry.target.Number)
		return
	}
	target.surplusParent = cmp.Or(target.surplusParent, dentry.parent)
	if target.missingLinks--; target.inodeType != dentry.target.Type {
		c.findings.addProblem(KindDentry, "a dentry of directory %d gives inode %d type %d, but it has type %d",
			dentry.parent, dentry.target.Number, dentry.target.Type, target.inodeType)
	}
}

// listUnmatchedTargets returns the targets of openLinks that are absent, or whose own partition has a dentry
// for each link.
func (c *namespaceChecker) listUnmatchedTargets() (numbers []uint64) {
	for _, dentry := range c.openLinks {
		if _, isOpen := c.openInodes[dentry.target.Number]; !isOpen {
			numbers = append(numbers, dentry.target.Number)
		}
	}
	return numbers
}

// reopenInodes adds those of the unmatched targets numbers that exist in content, or in its trash, to openInodes.
func (c *namespaceChecker) reopenInodes(content *cut.Content, numbers []uint64) {
	var attributes inode.Attributes
	for _, number := range numbers {
		if attributes.Decode(content.Tables.GetEncodedInode(number)) == nil {
			c.openInodes[number] = openInode{inodeType: attributes.Type(), changeTime: attributes.ChangeTime}
		} else if removed, found := content.Tables.GetTrashInode(number); found {
			c.openInodes[number] = openInode{inodeType: removed.Type(), changeTime: removed.ChangeTime}
		}
	}
}

// finish checks what spans partitions.
func (c *namespaceChecker) finish() {
	for _, dentry := range c.openLinks {
		number := dentry.target.Number
		target, exists := c.openInodes[number]
		if parent, isDirectory := c.parents[number]; isDirectory && parent != dentry.parent {
			c.findings.addProblem(KindDentry, "directory %d has parent %d, but its dentry is in directory %d", number, parent, dentry.parent)
			target.surplusParent = dentry.parent
		} else {
			target.isParentConfirmed = true
		}
		if c.matchLink(dentry, &target, exists); exists {
			c.openInodes[number] = target
		}
	}
	for _, number := range slices.Sorted(maps.Keys(c.openInodes)) {
		open := c.openInodes[number]
		if open.missingLinks > 0 {
			c.findings.addProblem(KindOrphan, "inode %d lacks %d of its dentries", number, open.missingLinks)
			c.addOrphan(number, open.missingLinks)
		} else if open.missingLinks < 0 {
			c.findings.addProblem(KindLinkCount, "inode %d has %d more dentries than links", number, -open.missingLinks)
		}
		hasWrongParent := open.inodeType == inode.TypeDirectory && open.surplusParent != 0 && !open.isParentConfirmed
		if open.missingLinks < 0 || hasWrongParent {
			c.findings.update(func(report *Report) {
				report.SurplusNames = append(report.SurplusNames,
					SurplusName{c.findings.fileSystem, c.findings.fileSystemID, number, open.changeTime, open.surplusParent, c.parents[number],
						hasWrongParent, -open.missingLinks})
			})
		}
		if hasWrongParent { // Paths follow the dentry.
			c.parents[number] = open.surplusParent
		}
	}
	c.checkReachability()
}

func (c *namespaceChecker) addOrphan(number uint64, missingLinkCount int) {
	c.findings.update(func(report *Report) {
		report.Orphans = append(report.Orphans, Orphan{c.findings.fileSystem, c.findings.fileSystemID, number, c.openInodes[number].changeTime, missingLinkCount})
	})
}

func (c *namespaceChecker) checkReachability() {
	if _, exists := c.parents[inode.Root]; !exists {
		c.findings.addProblem(KindUnreachable, "the root directory is absent")
	}
	// visitedBy maps a directory to the start of the walk that first reached it.
	visitedBy := map[uint64]uint64{inode.Root: 0}
	for start := range c.parents {
		for number := start; ; number = c.parents[number] {
			if walk, isVisited := visitedBy[number]; isVisited {
				if walk == start {
					c.findings.addProblem(KindUnreachable, "directory %d is its own ancestor", number)
					if c.openInodes[number].missingLinks <= 0 {
						c.addOrphan(number, 1) // The dentry that closes the cycle then is a surplus name.
					}
				}
				break
			}
			if _, exists := c.parents[number]; !exists {
				c.findings.addProblem(KindUnreachable, "directory %d lies below inode %d, which is not a directory", start, number)
				break
			}
			visitedBy[number] = start
		}
	}
}
