package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"
)

// generator chooses and executes one action: a call, or a short sequence of related calls.
type generator struct {
	*Workload
	ctx     context.Context
	subtree *activeSubtree
	target  int
	random  *rand.Rand

	tree    tree
	created []node
	// hasGivenUp is set once a call has ended without a result.
	hasGivenUp bool
}

type weightedAction struct {
	weight      int
	needsClient bool
	run         func(*generator)
}

// anyType stands for every file type.
const anyType = 0

func getActions() []weightedAction {
	onInode := func(kind Kind, fileType uint32) func(*generator) {
		return func(g *generator) { g.runCall(Input{Kind: kind, Location: g.chooseInode(fileType)}) }
	}
	onEntry := func(kind Kind, fileType uint32) func(*generator) {
		return func(g *generator) { g.runCall(Input{Kind: kind, Location: g.chooseExistingEntry(fileType)}) }
	}
	return []weightedAction{
		{10, false, func(g *generator) { g.runCreation(KindCreate) }},
		{7, false, func(g *generator) { g.runCreation(KindMkdir) }},
		{1, false, func(g *generator) { g.runCreation(KindSymlink) }},
		{4, false, (*generator).runLink},
		{6, false, onEntry(KindUnlink, syscall.S_IFREG)},
		{1, false, onEntry(KindUnlink, anyType)},
		{4, false, onEntry(KindRmdir, syscall.S_IFDIR)},
		{7, false, func(g *generator) { g.runRename(syscall.S_IFREG) }},
		{4, false, func(g *generator) { g.runRename(syscall.S_IFDIR) }},
		{2, false, (*generator).runCrossingMoves},
		{3, false, (*generator).runProbe},
		{5, false, (*generator).runAncestorChange},
		{7, false, (*generator).runAttributeChange},
		{3, false, (*generator).runSetXattr},
		{1, false, onInode(KindRemoveXattr, anyType)},
		{2, true, (*generator).runRetention},
		{3, true, (*generator).runBatch},
		{14, false, func(g *generator) { g.runLookup(KindLookup) }},
		{8, false, func(g *generator) { g.runLookup(KindLstat) }},
		{8, false, onInode(KindStat, anyType)},
		{1, false, onEntry(KindReadlink, syscall.S_IFLNK)},
		{1, true, onInode(KindGetLayout, syscall.S_IFREG)},
		{2, false, onInode(KindGetXattr, anyType)},
		{1, false, onInode(KindListXattrs, anyType)},
		{3, true, (*generator).runReadPage},
		{2, false, func(g *generator) {
			g.runCall(Input{Kind: KindList, Location: g.chooseInode(syscall.S_IFDIR), Number: g.random.Uint64N(3)})
		}},
	}
}

// runAction reports whether every call of the action had a result.
func (g *generator) runAction() bool {
	g.mutex.Lock()
	g.tree, g.created = g.subtree.estimate.tree, g.subtree.created
	g.mutex.Unlock()
	var chosen weightedAction
	totalWeight := 0
	for _, candidate := range getActions() {
		if candidate.needsClient && g.config.SystemCallsOnly {
			continue
		}
		if totalWeight += candidate.weight; g.random.IntN(totalWeight) < candidate.weight {
			chosen = candidate
		}
	}
	chosen.run(g)
	return !g.hasGivenUp
}

func (g *generator) runCall(inputs ...Input) Output {
	output := g.execute(g.ctx, g.subtree, g.target, inputs...)[0]
	g.hasGivenUp = g.hasGivenUp || output.Outcome != OutcomeDone
	return output
}

func (g *generator) drawPercent(percent int) bool { return g.random.IntN(100) < percent }

func (g *generator) drawValue() string { return fmt.Sprintf("%08x", g.random.Uint32()) }

// drawMode usually leaves a directory searchable for every caller.
func (g *generator) drawMode() uint64 {
	mode := g.random.Uint64N(0o1000)
	if g.drawPercent(50) {
		mode |= syscall.S_IXUSR | syscall.S_IXOTH
	}
	return mode
}

func (g *generator) drawFlag() Flag {
	return [...]Flag{"", "", "", FlagExclusive, FlagExisting}[g.random.IntN(5)]
}

func chooseElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// listEntries returns the dentries of the estimate whose node has fileType.
func (g *generator) listEntries(fileType uint32) (entries []dentry) {
	for _, parent := range g.tree {
		for name, child := range parent.children {
			if child != absentID && (fileType == anyType || g.tree.getNode(child).getType() == fileType) {
				entries = append(entries, dentry{parent.id, name})
			}
		}
	}
	return entries
}

func (g *generator) chooseDirectory() nodeID {
	for {
		if candidate := chooseElement(g.random, g.tree); candidate.isDirectory() {
			return candidate.id
		}
	}
}

// locateEntry returns a path to entry that is absolute, or relative to one of its ancestors.
func (g *generator) locateEntry(entry dentry) Location {
	relativePath := names[entry.name]
	isAbsolute := g.config.SystemCallsOnly || g.drawPercent(40)
	for directory := g.tree.getNode(entry.parent); ; {
		if !isAbsolute && (directory.id == rootID || g.drawPercent(60)) {
			return Location{Base: directory.number, Path: relativePath}
		}
		if directory.id == rootID {
			return Location{Path: path.Join("/", g.subtree.Name, relativePath)}
		}
		parent := g.tree.getNode(directory.parent)
		relativePath = path.Join(names[slices.Index(parent.children[:], directory.id)], relativePath)
		directory = parent
	}
}

// chooseAnyEntry returns a name that may exist or not, sometimes in a directory that was removed.
func (g *generator) chooseAnyEntry() Location {
	name := g.random.IntN(len(names))
	if len(g.created) > 0 && !g.config.SystemCallsOnly && g.drawPercent(10) {
		if former := chooseElement(g.random, g.created); former.isDirectory() {
			return Location{Base: former.number, Path: names[name]}
		}
	}
	return g.locateEntry(dentry{g.chooseDirectory(), name})
}

func (g *generator) chooseExistingEntry(fileType uint32) Location {
	if entries := g.listEntries(fileType); len(entries) > 0 && g.drawPercent(85) {
		return g.locateEntry(chooseElement(g.random, entries))
	}
	return g.chooseAnyEntry()
}

// chooseInode returns a path, or the number of an inode that may have been deleted.
func (g *generator) chooseInode(fileType uint32) Location {
	if len(g.created) > 0 && !g.config.SystemCallsOnly && g.drawPercent(40) {
		if former := chooseElement(g.random, g.created); fileType == anyType || former.getType() == fileType {
			return Location{Base: former.number}
		}
	}
	if fileType == syscall.S_IFDIR && g.drawPercent(20) {
		return Location{Path: "/" + g.subtree.Name}
	}
	return g.chooseExistingEntry(fileType)
}

func (g *generator) runCreation(kind Kind) {
	input := Input{Kind: kind, Location: g.chooseAnyEntry(), Number: rootMode}
	if kind == KindSymlink {
		input.Number, input.Value = 0, "/missing-"+g.drawValue()
	}
	g.runCall(input)
}

func (g *generator) runLink() {
	g.runCall(Input{Kind: KindLink, Location: g.chooseInode(syscall.S_IFREG), Destination: g.chooseAnyEntry()})
}

// runRename renames, and then sometimes looks for the old name through another client.
func (g *generator) runRename(fileType uint32) {
	input := Input{Kind: KindRename, Location: g.chooseExistingEntry(fileType), Destination: g.chooseAnyEntry(), Flag: g.drawFlag()}
	if input.Flag == FlagExisting || g.drawPercent(20) {
		input.Destination = g.chooseExistingEntry(fileType)
	}
	if output := g.runCall(input); output.IsSuccess() && g.drawPercent(50) {
		g.target = g.random.IntN(len(g.config.Targets))
		g.runCall(Input{Kind: KindLookup, Location: input.Location})
	}
}

// runProbe looks for a name repeatedly, adds it through any client, and looks again.
func (g *generator) runProbe() {
	probe := Input{Kind: KindLookup, Location: g.chooseAnyEntry(), IsUnprivileged: !g.config.SystemCallsOnly && g.drawPercent(20)}
	for range 4 {
		if output := g.runCall(probe); output.Outcome != OutcomeDone || output.IsSuccess() {
			return
		}
	}
	prober := g.target
	g.target = g.random.IntN(len(g.config.Targets))
	g.runCall(chooseElement(g.random, []Input{
		{Kind: KindCreate, Location: probe.Location, Number: rootMode},
		{Kind: KindMkdir, Location: probe.Location, Number: rootMode},
		{Kind: KindLink, Location: g.chooseInode(syscall.S_IFREG), Destination: probe.Location},
		{Kind: KindRename, Location: g.chooseExistingEntry(anyType), Destination: probe.Location},
	}))
	g.target = prober
	g.runCall(probe)
}

// runAncestorChange uses a path until it may be cached, changes a directory on it through any client, and uses it again.
func (g *generator) runAncestorChange() {
	entries := g.listEntries(syscall.S_IFDIR)
	if len(entries) == 0 {
		g.runCreation(KindMkdir)
		return
	}
	entry := chooseElement(g.random, entries)
	directory := g.locateEntry(entry)
	ancestor, below := directory, directory
	below.Path = path.Join(below.Path, chooseElement(g.random, names[:]))
	if parent := path.Dir(ancestor.Path); parent != "." && parent != "/"+g.subtree.Name && g.drawPercent(50) {
		ancestor.Path = parent
	}
	probe := Input{Kind: KindLstat, Location: below, IsUnprivileged: !g.config.SystemCallsOnly && g.drawPercent(40)}
	g.runCall(probe)
	g.runCall(probe)
	prober := g.target
	g.target = g.random.IntN(len(g.config.Targets))
	switch g.random.IntN(4) {
	case 0:
		g.runCall(Input{Kind: KindChmod, Location: g.locateParent(entry), Number: g.drawMode()})
	case 1:
		g.runCall(Input{Kind: KindRmdir, Location: directory})
		g.runCall(Input{Kind: KindMkdir, Location: directory, Number: rootMode})
	default:
		g.runCall(Input{Kind: KindRename, Location: ancestor, Destination: g.chooseAnyEntry(), Flag: g.drawFlag()})
	}
	g.target = prober
	if g.drawPercent(50) {
		g.runCall(Input{Kind: KindCreate, Location: below, Number: rootMode})
	}
	g.runCall(probe)
}

func (g *generator) locateParent(entry dentry) Location {
	location := g.locateEntry(entry)
	if location.Path = path.Dir(location.Path); location.Path == "." {
		location.Path = ""
	}
	return location
}

// runCrossingMoves moves two directories below each other at the same time. At most one move may succeed.
func (g *generator) runCrossingMoves() {
	entries := g.listEntries(syscall.S_IFDIR)
	g.random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	var moved, destinations []dentry
	for _, entry := range entries {
		top, _ := g.tree.lookupChild(entry, false)
		if len(moved) == 1 {
			first, _ := g.tree.lookupChild(moved[0], false)
			if g.tree.containsDirectory(first, top.id) || g.tree.containsDirectory(top, first.id) {
				continue
			}
		}
		index := slices.IndexFunc(g.tree, func(n node) bool { return n.parent == top.id && slices.Contains(n.children[:], absentID) })
		if index >= 0 && len(moved) < 2 {
			moved = append(moved, entry)
			destinations = append(destinations, dentry{g.tree[index].id, slices.Index(g.tree[index].children[:], absentID)})
		}
	}
	if len(moved) < 2 {
		g.runCreation(KindMkdir)
		return
	}
	var moves sync.WaitGroup
	for index := range moved {
		input := Input{Kind: KindRename, Location: g.locateEntry(moved[index]), Destination: g.locateEntry(destinations[1-index])}
		moves.Go(func() { g.execute(g.ctx, g.subtree, (g.target+index)%len(g.config.Targets), input) })
	}
	moves.Wait()
}

func (g *generator) runAttributeChange() {
	switch choice := g.random.IntN(8); {
	case choice < 2:
		g.runCall(Input{Kind: KindChmod, Location: g.chooseInode(syscall.S_IFDIR), Number: g.drawMode()})
	case choice < 3:
		g.runCall(Input{Kind: KindChmod, Location: g.chooseInode(syscall.S_IFREG), Number: g.drawMode()})
	case choice < 4:
		g.runCall(Input{Kind: KindChown, Location: g.chooseInode(anyType), Number: g.random.Uint64N(2) * UnprivilegedID})
	case choice < 5 && !g.config.SystemCallsOnly:
		g.runCall(Input{Kind: KindSetLayout, Location: g.chooseInode(syscall.S_IFREG), Value: g.drawValue()})
	default:
		g.runCall(Input{Kind: KindTruncate, Location: g.chooseInode(syscall.S_IFREG), Number: g.random.Uint64N(1 << 20)})
	}
}

func (g *generator) runSetXattr() {
	g.runCall(Input{Kind: KindSetXattr, Location: g.chooseInode(anyType), Value: g.drawValue(), Flag: g.drawFlag()})
}

func (g *generator) runLookup(kind Kind) {
	fileType := chooseElement(g.random, []uint32{anyType, syscall.S_IFDIR})
	g.runCall(Input{Kind: kind, Location: g.chooseExistingEntry(fileType), IsUnprivileged: !g.config.SystemCallsOnly && g.drawPercent(40)})
}

func (g *generator) runReadPage() {
	input := Input{Kind: KindReadPage, Location: g.chooseInode(syscall.S_IFDIR), Number: 1 + g.random.Uint64N(uint64(len(names)))}
	if g.drawPercent(40) {
		input.Value = chooseElement(g.random, names[:])
	}
	g.runCall(input)
}

func (g *generator) runBatch() {
	kind := chooseElement(g.random, []Kind{KindCreate, KindUnlink, KindStat})
	base := g.tree.getNode(g.chooseDirectory()).number
	var inputs []Input
	for range 2 {
		input := Input{Kind: kind, Location: Location{Base: base, Path: chooseElement(g.random, names[:])}}
		if kind == KindCreate {
			input.Number = rootMode
		}
		inputs = append(inputs, input)
	}
	g.runCall(inputs...)
}

// runRetention unlinks a file as if it were open, uses it by number, and releases it.
func (g *generator) runRetention() {
	entries := g.listEntries(syscall.S_IFREG)
	if len(entries) == 0 {
		g.runCreation(KindCreate)
		return
	}
	entry := chooseElement(g.random, entries)
	file, _ := g.tree.lookupChild(entry, false)
	// The model does not track which client retains an inode, so each is retained at most once.
	g.mutex.Lock()
	wasRetained := g.subtree.retained[file.number]
	g.subtree.retained[file.number] = true
	g.mutex.Unlock()
	if wasRetained {
		return
	}
	byNumber := Location{Base: file.number}
	if output := g.runCall(Input{Kind: KindUnlink, Location: g.locateEntry(entry), Number: file.number}); output.IsSuccess() {
		// The stat waits for the intent of the unlink, so only without it can the release meet that intent.
		if g.drawPercent(50) {
			g.runCall(Input{Kind: KindStat, Location: byNumber})
		}
	} else if output.Outcome != OutcomeUnknown {
		return
	}
	g.runCall(Input{Kind: KindRelease, Location: byNumber})
	g.runCall(Input{Kind: KindStat, Location: byNumber})
}
