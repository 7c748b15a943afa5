package contents

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// RestoresXattr is the extended attribute of the root directory that lists the restores in the file system's history.
// See journal/bug-restore-over-newer-contents.md.
const RestoresXattr = "trusted.rangefs.restores"

// ErrNewerThanDump means that a content file does not belong to the restored state of its inode.
var ErrNewerThanDump = errors.New("its content file was modified after the restored dump was taken. Replace the file; or, to read " +
	"the later contents of all such files, remove the extended attribute " + RestoresXattr + " of the root and mount again")

// restore is the interval, in Unix nanoseconds of the storage's clock, whose changes the load of a dump as Owner has undone in the metadata.
type restore struct {
	Owner ownerID `json:"owner"`
	Start int64   `json:"start"`
	End   int64   `json:"end"`
	// EarliestStart is set if Start is an estimate. It is a time that the storage had before the dump.
	EarliestStart int64 `json:"earliest_start,omitempty"`
	// ClaimTime is the time of the first claim, by the clock of its machine.
	ClaimTime int64 `json:"claim_time,omitempty"`
	// Origin is the dumped file system, as far as the dump names it.
	Origin ownerID `json:"origin"`
	// OriginalID is the result of searchOriginal with the certificate of the load.
	OriginalID uint64 `json:"original_id,omitempty"`
}

// RecordRestore follows the load of fileSystem from a dump. fileSystem must have the credentials of root.
func RecordRestore(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem, loaded LoadedDump) error {
	id, idError := fileSystem.GetXattr(ctx, "/", StoreIDXattr)
	// A recovery of the root's partition can lose the id. The first mount then finds the store by Origin.
	isIDLost := errors.Is(idError, syscall.ENODATA)
	if isIDLost && !loaded.hasContents {
		return nil
	} else if isIDLost {
		idError = nil
	}
	owner, ownerError := fetchOwnerID(ctx, cluster, fileSystem)
	published, claimError := fetchRootRecord[publishedClaim](ctx, fileSystem, ClaimXattr)
	restores, err := fetchRootRecord[[]restore](ctx, fileSystem, RestoresXattr)
	if err := errors.Join(idError, ownerError, claimError, err); err != nil {
		return err
	}
	id, _, isFenced := bytes.Cut(id, []byte(fencePrefix))
	if !isIDLost {
		if err := setFence(ctx, fileSystem, id); err != nil {
			return err
		}
	}
	added := restore{Owner: owner, Start: loaded.Header.GetTime(), End: time.Now().UnixNano()}
	added.Origin = ownerID{loaded.Header.GetClusterId(), loaded.Header.GetFileSystemId()}
	if published.IsMounted && !loaded.Header.GetHasStorageTime() {
		added.Start, added.EarliestStart = max(added.Start, loaded.lastCommittedTime), published.StorageTime
	} else if isIDLost {
		added.Start, added.EarliestStart = max(added.Start, loaded.lastCommittedTime), loaded.lastCommittedTime
	}
	if last := len(restores) - 1; last >= 0 && (isFenced || published.Generation > 0) && published.Owner != restores[last].Owner {
		// The dump is of a restored file system that was never mounted.
		added.Start, added.EarliestStart, added.Origin = restores[last].Start, restores[last].EarliestStart, restores[last].Origin
		restores = restores[:last]
	}
	// The search can wait for unavailable file systems, and the process may be killed meanwhile.
	if err := publishRootRecord(ctx, fileSystem, RestoresXattr, append(restores, added)); err != nil || isIDLost {
		return err
	}
	if added.OriginalID, _, err = (&Store{directory: string(id), owner: owner}).searchOriginal(ctx, cluster); err != nil || added.OriginalID == 0 {
		return err
	}
	return publishRootRecord(ctx, fileSystem, RestoresXattr, append(restores, added))
}

func (s *Store) loadRestores(ctx context.Context, fileSystem *client.FileSystem, record ownerRecord) (err error) {
	s.restores, err = s.fetchOwnRestores(ctx, fileSystem, record)
	if own := s.findOwnRestore(); err == nil && own != nil && own.ClaimTime == 0 {
		own.Start, err = s.applyDumpBounds(own.Start)
	}
	return err
}

// findOwnRestore returns the restore that created this file system, or nil.
func (s *Store) findOwnRestore() *restore {
	if last := len(s.restores) - 1; last >= 0 && s.restores[last].Owner == s.owner {
		return &s.restores[last]
	}
	return nil
}

// findRestoreConflict is findConflict for a store in which later contents could not be recognized.
func (s *Store) findRestoreConflict(published claim, record ownerRecord) string {
	own := s.findOwnRestore()
	switch {
	case record.Owner == s.owner && slices.ContainsFunc(s.restores, func(r restore) bool { return r.Start < r.End && s.hasLostTimes(record, r.End, true) }):
		return "it was copied after a restore without its modification times, so contents that are later than the dump cannot be recognized"
	case record.Owner == s.owner || published.Owner == s.owner:
	case own == nil && s.hasOtherOwner(record):
		return "the load did not record the time of its dump, so later contents cannot be recognized"
	case own != nil && s.hasLostTimes(record, own.Start, record.claim != published):
		return "it was copied after the dump without its modification times, so later contents cannot be recognized"
	}
	return ""
}

// findEarlierCopy is findConflict for a store that may lack writes which a restored dump describes.
func (s *Store) findEarlierCopy(ctx context.Context, fileSystem *client.FileSystem, published claim, record ownerRecord, isCopy bool) (string, error) {
	const consequence = ", so the files that were written in between would have former contents or zeros"
	if record.Owner == s.owner || published.Owner == s.owner || published.Generation == 0 {
		return "", nil
	}
	// Only the generations of one owner are comparable.
	var stored formerClaim
	claims := record.listClaims(isCopy)
	if index := slices.IndexFunc(claims, func(c formerClaim) bool { return c.Owner == published.Owner }); index >= 0 {
		stored = claims[index]
	}
	switch own := s.findOwnRestore(); {
	case stored.Generation < published.Generation:
		return "it is a copy from before the dump" + consequence, nil
	case own != nil && stored.EndTime != 0 && stored.EndTime < own.Start:
		return "it is a copy from before the dump, and another file system may have written to it in between", nil
	case stored.Generation == published.Generation && stored.IsMounted:
		// After a response, the dump makes a mount raise the generation again when the cut has ended.
		if response, err := fetchRootRecord[clockRecord](ctx, fileSystem, ClockXattr); err != nil || response.StorageTime != 0 {
			return "it has no record of the dump's end, and may be a copy from before the dump" + consequence, err
		} else if stored.IsCopy {
			return "no mount responded to the dump, and it may be a copy from before the dump" + consequence, nil
		}
	}
	return "", nil
}

// hasLostTimes reports whether mounts.lock has a new time, or in a store without an owner record, every entry has. If wasUsedLater, the copy
// follows the dump whatever its time, which can be by a slower clock.
func (s *Store) hasLostTimes(record ownerRecord, dumpTime int64, wasUsedLater bool) bool {
	const maxRoundingError = 2 * time.Second
	if record.Owner != (ownerID{}) {
		info, err := os.Stat(s.getMountLockPath())
		return err == nil && (info.ModTime().UnixNano() > max(dumpTime, record.Fingerprint.ChangeTime) ||
			wasUsedLater && record.Fingerprint.ModifyTime != 0 && info.ModTime().Sub(time.Unix(0, record.Fingerprint.ModifyTime)).Abs() > maxRoundingError)
	}
	entries, _ := os.ReadDir(s.directory) // The mount reports storage that is unreadable.
	return slices.ContainsFunc(entries, os.DirEntry.IsDir) && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		info, err := entry.Info()
		return err == nil && info.ModTime().UnixNano() <= dumpTime
	})
}

// completeRestore precedes the first claim of a restored file system. The former owner may have written until now.
func (s *Store) completeRestore(ctx context.Context, fileSystem *client.FileSystem, published claim, record ownerRecord) error {
	own := s.findOwnRestore()
	switch {
	case own == nil || record.Owner == s.owner || published.Owner == s.owner:
		return nil
	case s.findRestoreConflict(published, record) != "":
		own.End, own.EarliestStart = own.Start, 0 // The operator has adopted the contents.
	case s.isReadOnly:
		own.End = math.MaxInt64 // This mount cannot read the storage's clock.
	default:
		var err error
		if own.End, err = s.waitForNextSecond(ctx); err != nil {
			return err
		}
	}
	own.ClaimTime = time.Now().UnixNano()
	if index := slices.IndexFunc(record.Restores, func(r restore) bool { return r.Owner == own.Origin }); index >= 0 && published.Generation == 0 {
		s.restores = append(slices.Clone(record.Restores[:index+1]), *own) // The dumped root had lost its records.
	}
	if s.isReadOnly {
		return nil
	}
	return publishRootRecord(ctx, fileSystem, RestoresXattr, s.restores)
}

// isNewerThanDump reports whether a restore has undone the last modification of a content file.
func (s *Store) isNewerThanDump(stored os.FileInfo) bool {
	return slices.ContainsFunc(s.restores, func(r restore) bool { return r.containsTime(stored.ModTime()) })
}

// mayBeNewerThanDump is isNewerThanDump for the earliest time that each dump can have, and for a copy from storage whose clock is
// ahead. Its modification time can follow End, but not its change time.
func (s *Store) mayBeNewerThanDump(stored os.FileInfo) bool {
	return slices.ContainsFunc(s.restores, func(r restore) bool {
		if r.Start != r.End && getChangeTime(stored) < r.End {
			r.End = math.MaxInt64
		}
		r.Start = min(r.Start, cmp.Or(r.EarliestStart, r.Start))
		return r.containsTime(stored.ModTime())
	})
}

func getChangeTime(stored os.FileInfo) int64 { return stored.Sys().(*syscall.Stat_t).Ctim.Nano() }

// hasLaterContents is isNewerThanDump, but lets the committed time in layout decide where the time of a dump is uncertain.
func (s *Store) hasLaterContents(stored os.FileInfo, layout []byte) bool {
	committedTime := decodeTimedLayout(layout).modifyTime
	return s.isNewerThanDump(stored) && !hasCommittedVersion(stored, layout) ||
		committedTime != 0 && compareStoredTime(stored.ModTime().UnixNano(), committedTime) > 0 && s.mayBeNewerThanDump(stored)
}

// hasCommittedVersion reports whether a content file has the size and the precise time in layout. The time of a dump precedes its
// cut, which can therefore include the commit of a later write. See journal/bug-restore-refuses-last-commits.md.
func hasCommittedVersion(stored os.FileInfo, layout []byte) bool {
	decoded, storedTime := decodeTimedLayout(layout), stored.ModTime().UnixNano()
	return stored.ModTime().Nanosecond() != 0 && compareStoredTime(storedTime, decoded.modifyTime) == 0 &&
		decoded.modifyTime-storedTime < int64(time.Millisecond) && uint64(stored.Size()) == decoded.sample.size
}

// renewRestoredTime gives the storage's time to a content file that is current despite isNewerThanDump, since Shrink has no layout.
func (s *Store) renewRestoredTime(ctx context.Context, fileSystem *client.FileSystem, number uint64, content *File) error {
	if stored, err := content.file.Stat(); err != nil || !s.isNewerThanDump(stored) {
		return err
	}
	layout, err := fileSystem.GetLayoutAt(ctx, number, "")
	if err == nil {
		err = s.checkRestoredContents(ctx, fileSystem, number, content, layout)
	}
	if err == nil {
		return unix.Utimes(content.file.Name(), nil)
	} else if IsMismatch(err) || errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}

// containsTime takes a whole second, as tar(1) and some storage keep it, for any instant in that second.
func (r restore) containsTime(modifyTime time.Time) bool {
	earliest, latest := modifyTime.UnixNano(), modifyTime.UnixNano()
	if modifyTime.Nanosecond() == 0 {
		latest += int64(time.Second) - 1
	}
	return r.Start < r.End && r.Start < latest && earliest < r.End
}

// OpenCurrent is Open, but fails with ErrStaleContents or ErrNewerThanDump for such a file. layout is that of the inode.
func (s *Store) OpenCurrent(ctx context.Context, fileSystem *client.FileSystem, number uint64, layout []byte) (*File, error) {
	if err := s.CheckRollback(); err != nil {
		return nil, err
	}
	file, err := s.Open(number)
	if err != nil {
		return nil, err
	}
	file.hasForeignLayout = isForeignLayout(layout)
	file.committedTime.Store(s.getCommittedTime(layout))
	err = s.CheckCommittedTime(ctx, fileSystem, number, file)
	if err == nil && len(s.restores) > 0 {
		err = s.checkRestoredContents(ctx, fileSystem, number, file, layout)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// checkRestoredContents fails with ErrNewerThanDump for such a file.
func (s *Store) checkRestoredContents(ctx context.Context, fileSystem *client.FileSystem, number uint64, file *File, layout []byte) error {
	stored, err := file.file.Stat()
	isLater := err == nil && s.hasLaterContents(stored, layout)
	if err == nil && !isLater {
		isLater, err = s.differsFromSample(file, stored, layout)
	}
	if isLater && !s.isNewerThanDump(stored) {
		isLater, err = isLayoutCurrent(ctx, fileSystem, number)
	}
	if isLater {
		err = s.refuseLaterContents(ctx, fileSystem, number, stored)
	}
	return err
}

// refuseLaterContents fails with ErrNewerThanDump, unless the write follows a first claim that this read-only mount precedes.
func (s *Store) refuseLaterContents(ctx context.Context, fileSystem *client.FileSystem, number uint64, stored os.FileInfo) error {
	if own := s.findOwnRestore(); own != nil && own.End == math.MaxInt64 {
		current, err := fetchRootRecord[[]restore](ctx, fileSystem, RestoresXattr)
		if last := len(current) - 1; err != nil || last >= 0 && current[last].ClaimTime != 0 &&
			min(stored.ModTime().UnixNano(), getChangeTime(stored)) >= current[last].End {
			return err
		}
	}
	return fmt.Errorf("inode %d, stored in %q: %w", number, s.getPath(number), ErrNewerThanDump)
}
