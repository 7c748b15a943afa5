package bench

import (
	"errors"
	"fmt"
)

// checkEntry checks the attributes that an answer gives for one name of a frame, and records its inode
// number. It returns the stages that agree with the answer.
func (d *directory) checkEntry(frame int, kind nameKind, found *entry) (stageSet, error) {
	state := d.frames.getElement(frame)
	stages := getStagesWithName(kind)
	// The inode of an overflow file is read after its dentry, and an unlink may come in between.
	mayBeUnlinked := state.load().upper == stageUnlinked
	switch finalSize := d.getFinalSize(frame); {
	case found.inode == 0:
		return 0, errors.New("inode number is 0")
	case !state.observe(stageAbsent, found.inode):
		return 0, fmt.Errorf("inode number is %d, but an earlier answer gave %d", found.inode, state.load().inode)
	case !found.hasAttributes && mayBeUnlinked:
		return stages, nil
	case !found.hasAttributes:
		return 0, errors.New("attributes are missing")
	case found.mode != d.getEntryMode():
		return 0, fmt.Errorf("mode is %#o, expected %#o", found.mode, d.getEntryMode())
	case d.content != contentDirectories && found.linkCount != 1 && (found.linkCount != 0 || !mayBeUnlinked):
		return 0, fmt.Errorf("link count is %d, expected 1", found.linkCount)
	case d.content == contentDirectories:
		return stages, nil
	case found.size == finalSize && finalSize != 0:
		return stages &^ (1 << stageTemporary), nil
	case found.size == finalSize:
		return stages, nil
	case found.size == 0 && kind == nameTemporary:
		return 1 << stageTemporary, nil
	default:
		return 0, fmt.Errorf("size is %d, expected %d", found.size, finalSize)
	}
}

// checkStages checks that an answer, which agrees with the stages in observed, is possible for a call
// that began when the frame's lower bound was lowerBefore. Later calls must not show an earlier stage.
func (d *directory) checkStages(frame int, lowerBefore stage, observed stageSet) error {
	state := d.frames.getElement(frame)
	upper := state.load().upper
	possible := observed & getStageInterval(lowerBefore, upper) & d.getReachableStages(frame)
	if possible == 0 {
		return fmt.Errorf("the answer is impossible: the frame's stage was between %q and %q", lowerBefore, upper)
	}
	state.observe(possible.getLowest(), 0)
	return nil
}

// checkPresence checks an answer that shows a name.
func (d *directory) checkPresence(frame int, kind nameKind, lowerBefore stage, found *entry) error {
	if kind == nameAbsent {
		return errors.New("the name exists but was never created")
	}
	observed, err := d.checkEntry(frame, kind, found)
	if err != nil {
		return err
	}
	if err := d.checkStages(frame, lowerBefore, observed); err != nil {
		return fmt.Errorf("the name exists with size %d; %w", found.size, err)
	}
	return nil
}

// checkAbsence checks an answer of ENOENT.
func (d *directory) checkAbsence(frame int, kind nameKind, lowerBefore stage) error {
	if kind == nameAbsent {
		return nil
	}
	if err := d.checkStages(frame, lowerBefore, allStages&^getStagesWithName(kind)); err != nil {
		return fmt.Errorf("the name does not exist; %w", err)
	}
	return nil
}

// listingCheck checks one pass over a directory, of one or more pages. Its buffers are reused.
type listingCheck struct {
	directory *directory
	frames    []listedFrame
	// lastName is the last name of the latest page.
	lastName  string
	pageCount int
	hasMore   bool
}

type listedFrame struct {
	lowerBefore stage
	// final and temporary hold the stages that agree with the listed name, or zero if it was not listed.
	final, temporary stageSet
}

// begin records the lower bounds. It must precede the request for the first page.
func (c *listingCheck) begin(d *directory) {
	*c = listingCheck{directory: d, frames: c.frames[:0], hasMore: true}
	for frame := range d.getClaimedCount() {
		c.frames = append(c.frames, listedFrame{lowerBefore: d.frames.getElement(frame).load().lower})
	}
}

// addPage checks the order, the names and the attributes of the next page.
func (c *listingCheck) addPage(entries []entry, hasMore bool) error {
	d := c.directory
	if len(entries) > pageLimit || (hasMore && len(entries) == 0) {
		return fmt.Errorf("page has %d entries with has_more=%t and a limit of %d", len(entries), hasMore, pageLimit)
	}
	c.pageCount++
	c.hasMore = hasMore
	c.frames = append(c.frames, make([]listedFrame, d.getClaimedCount()-len(c.frames))...)
	for index := range entries {
		found := &entries[index]
		if found.name <= c.lastName {
			return fmt.Errorf("entry %q follows %q: it is repeated or out of order", found.name, c.lastName)
		}
		c.lastName = found.name
		number, kind, isValid := d.parseName(found.name)
		frame, isOwned := d.getFrame(number)
		if !isValid || (isOwned && frame >= uint64(len(c.frames))) {
			return fmt.Errorf("entry %q was never created", found.name)
		}
		if !isOwned {
			continue
		}
		stages, err := d.checkEntry(int(frame), kind, found)
		if err != nil {
			return fmt.Errorf("entry %q: %w", found.name, err)
		}
		if kind == nameFinal {
			c.frames[frame].final = stages
		} else {
			c.frames[frame].temporary = stages
		}
	}
	return nil
}

// finish checks, for every frame, which of its names the pages have shown or skipped.
func (c *listingCheck) finish() error {
	for frame, listed := range c.frames {
		final := c.getObservedStages(frame, nameFinal, listed.final)
		temporary := c.getObservedStages(frame, nameTemporary, listed.temporary)
		var err error
		if c.pageCount == 1 {
			// One page is one read, so it shows a concurrent rename either wholly or not at all.
			err = c.directory.checkStages(frame, listed.lowerBefore, final&temporary)
		} else if err = c.directory.checkStages(frame, listed.lowerBefore, final); err == nil {
			err = c.directory.checkStages(frame, listed.lowerBefore, temporary)
		}
		if err != nil {
			return fmt.Errorf("%q: final name listed=%t, temporary name listed=%t; %w",
				c.directory.appendName(nil, c.directory.getNumber(frame), nameFinal), listed.final != 0, listed.temporary != 0, err)
		}
	}
	return nil
}

// getObservedStages returns the stages that agree with what the pages say about one name.
func (c *listingCheck) getObservedStages(frame int, kind nameKind, listed stageSet) stageSet {
	if listed != 0 {
		return listed
	}
	if c.hasMore {
		var buffer [80]byte
		if string(c.directory.appendName(buffer[:0], c.directory.getNumber(frame), kind)) > c.lastName {
			return allStages
		}
	}
	return allStages &^ getStagesWithName(kind)
}
