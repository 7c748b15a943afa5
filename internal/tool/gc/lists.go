package gc

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
)

// A list is an object with unreferenced objects of one partition:
//
//	(inode: 8 | object id: 8) ... | CRC-32C: 4

const (
	listPrefix = "garbage/"
	// clockPrefix holds the objects whose modification time is a reading of the storage's clock.
	clockPrefix = listPrefix + "clock/"

	// checkedSuffix ends the key of a list whose objects nothing referenced at its time. The retention of any other has not begun.
	checkedSuffix = "-checked"

	maxListLength = 16384
	listEntrySize = 16
	// abandonmentAge is the age at which an incomplete object counts as that of a collector that has crashed.
	abandonmentAge = time.Hour
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errDamagedList  = errors.New("the list is damaged")
)

func encodeList(objects []client.ObjectReference) (encoded []byte) {
	for _, reference := range objects {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, reference.Inode), reference.ObjectID)
	}
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

func decodeList(encoded []byte) (objects []client.ObjectReference, _ error) {
	size := len(encoded) - crc32.Size
	if size <= 0 || size%listEntrySize != 0 || crc32.Checksum(encoded[:size], castagnoliTable) != binary.BigEndian.Uint32(encoded[size:]) {
		return nil, errDamagedList
	}
	for entries := encoded[:size]; len(entries) > 0; entries = entries[listEntrySize:] {
		objects = append(objects, client.ObjectReference{Inode: binary.BigEndian.Uint64(entries), ObjectID: binary.BigEndian.Uint64(entries[8:])})
	}
	return objects, nil
}

// listName is the key of a list.
type listName struct {
	// start is the first inode number of the partition.
	start     uint64
	historyID uint64
	// leaderTime is a time of the partition's leader, in Unix nanoseconds, that follows the listing or the check of the objects.
	leaderTime int64
	suffix     string
}

const listKeyFormat = listPrefix + "%x/%x-%d-%s"

func newListName(start uint64, state client.GarbageReport) listName {
	return listName{start, state.HistoryID, state.LeaderTime.UnixNano(), rand.Text()}
}

func (n listName) formatKey() string {
	return fmt.Sprintf(listKeyFormat, n.start, n.historyID, n.leaderTime, n.suffix)
}

func parseListKey(key string) (n listName, isValid bool) {
	_, err := fmt.Sscanf(key, listKeyFormat, &n.start, &n.historyID, &n.leaderTime, &n.suffix)
	return n, err == nil && n.formatKey() == key
}

func (p *pass) putLists(ctx context.Context, start uint64, batch client.GarbageReport, suffix string) error {
	for objects := range slices.Chunk(batch.Objects, maxListLength) {
		if err := p.store.PutObject(ctx, newListName(start, batch).formatKey()+suffix, encodeList(objects)); err != nil {
			return err
		}
	}
	return nil
}

// collectLists continues after the failure of a list, and returns the first error.
func (p *pass) collectLists(ctx context.Context, start uint64) (failure error) {
	var lists []object.Info
	for info, err := range p.store.ListObjects(ctx, fmt.Sprintf("%s%x/", listPrefix, start)) {
		if err != nil {
			return err
		}
		lists = append(lists, info)
	}
	if len(lists) == 0 {
		return nil
	}
	// The state is newer than every list, so a list with another history is an earlier one.
	state, err := p.listGarbage(ctx, start, nil, 1)
	if err != nil {
		return err
	}
	for _, info := range lists {
		name, isValid := parseListKey(info.Key)
		if !isValid || info.Size > maxListLength*listEntrySize+crc32.Size {
			continue
		}
		isDone, err := p.collectList(ctx, info, name, state)
		if isDone {
			err = p.store.DeleteObject(ctx, info.Key)
		} else {
			p.updateSummary(func(summary *Summary) { summary.WaitingObjectCount += uint64(info.Size / listEntrySize) })
		}
		if failure = cmp.Or(failure, err); errors.Is(err, client.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			break
		}
	}
	return failure
}

// collectList returns true if the list is no longer needed.
func (p *pass) collectList(ctx context.Context, info object.Info, name listName, state client.GarbageReport) (isDone bool, _ error) {
	if p.isStopped(state) {
		return false, nil
	}
	// The present metadata may have referenced these objects after the list was written, so its time proves nothing.
	if name.historyID != state.HistoryID {
		err := p.verifyOwner(ctx)
		return err == nil, err
	}
	leaderAge := state.LeaderTime.Sub(time.Unix(0, name.leaderTime))
	startsRetention := p.retention > 0 && !strings.HasSuffix(name.suffix, checkedSuffix)
	if p.retention > 0 && !startsRetention {
		if leaderAge < p.retention {
			return false, nil
		}
		if storageTime, err := p.getStorageTime(); err != nil || storageTime.Sub(info.ModifyTime) < p.retention {
			return false, err
		}
	}
	encoded := make([]byte, info.Size)
	count, err := p.store.ReadObject(ctx, info.Key, 0, encoded)
	if err != nil && !errors.Is(err, io.EOF) {
		if errors.Is(err, fs.ErrNotExist) { // Another collector has finished it.
			return true, nil
		}
		return false, err
	}
	objects, err := decodeList(encoded[:count])
	if err != nil {
		// Its writer has not acknowledged the objects, and may still be running. After damage, a sweep finds them.
		return leaderAge > abandonmentAge, nil //nolint:nilerr // See above.
	}
	if startsRetention {
		state.Objects = objects
		referenced, err := p.retireObjects(ctx, name.start, state)
		if err == nil {
			p.updateSummary(func(summary *Summary) { summary.WaitingObjectCount += uint64(len(objects) - len(referenced)) })
		}
		return err == nil, err
	}
	if _, err = p.deleteUnreferenced(ctx, name.start, name.historyID, objects); errors.Is(err, errDeletionsStopped) {
		return false, nil
	}
	return err == nil, err
}

// readStorageTime returns the modification time of a new object.
func readStorageTime(ctx context.Context, store *storage.Store) (now time.Time, _ error) {
	key := clockPrefix + rand.Text()
	if err := store.PutObject(ctx, key); err != nil {
		return now, fmt.Errorf("read the clock of the storage: %w", err)
	}
	var readings []object.Info
	for info, err := range store.ListObjects(ctx, clockPrefix) {
		if err != nil {
			return now, err
		}
		if readings = append(readings, info); info.Key == key {
			now = info.ModifyTime
		}
	}
	for _, reading := range readings {
		if reading.Key == key || now.Sub(reading.ModifyTime) > abandonmentAge {
			if err := store.DeleteObject(ctx, reading.Key); err != nil {
				return now, err
			}
		}
	}
	return now, nil
}
