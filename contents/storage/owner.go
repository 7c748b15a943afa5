package storage

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/mulberry-render-works/rangefs/contents/object"
)

const (
	ownerPrefix = "owners/"
	// formerOwnerKey is the owner record of a store before its upgrade.
	formerOwnerKey     = "owner.json"
	maxOwnerRecordSize = 1 << 20
	mountLockName      = "mounts.lock"
)

// ownerID identifies a file system. Unlike the store id, it is not in a dump.
type ownerID struct {
	ClusterID    uint64 `json:"cluster_id"`
	FileSystemID uint64 `json:"file_system_id"`
}

// fingerprint describes the file mountLockName, which is never modified.
type fingerprint struct {
	Inode      uint64 `json:"inode"`
	ChangeTime int64  `json:"change_time"`
}

// isCopyOf needs both fields to differ: chown(2) changes only one, and so does storage without stable inode numbers.
func (f fingerprint) isCopyOf(original fingerprint) bool {
	return f.Inode != original.Inode && f.ChangeTime != original.ChangeTime
}

// ownerRecord names the file system that may write to a store, until a record with a higher sequence exists.
type ownerRecord struct {
	// Owner is zero if the record is absent or damaged.
	Owner          ownerID     `json:"owner"`
	FileSystemName string      `json:"file_system_name,omitempty"`
	Fingerprint    fingerprint `json:"fingerprint"`
	// IsAdoption is set if the store may have objects and lists that other metadata has produced.
	IsAdoption bool `json:"is_adoption,omitempty"`
	// DeletedOwner replaces Owner once the deletion of the store has begun.
	DeletedOwner ownerID `json:"deleted_owner,omitzero"`
	// Generation and IsMounted are only in formerOwnerKey, whose sequence is zero.
	Generation uint64 `json:"generation,omitempty"`
	IsMounted  bool   `json:"is_mounted,omitempty"`
	sequence   uint64
	// probeKeys were listed with the record.
	probeKeys []string
}

func (r ownerRecord) getLastOwner() ownerID { return cmp.Or(r.Owner, r.DeletedOwner) }

func formatOwnerKey(sequence uint64) string { return fmt.Sprintf("%s%016x", ownerPrefix, sequence) }

// putOwnerRecord fails with fs.ErrExist if another process has used the sequence.
func putOwnerRecord(ctx context.Context, objects object.Store, record ownerRecord) error {
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return objects.PutObject(ctx, formatOwnerKey(record.sequence), encoded)
}

// readOwnerRecord returns the record with the highest sequence. It lists the records, since NFS caches the absence of a name.
func readOwnerRecord(ctx context.Context, objects object.Store) (record ownerRecord, _ error) {
	key, size, sequence := formerOwnerKey, int64(maxOwnerRecordSize), uint64(0)
	var probeKeys []string
	for info, err := range objects.ListObjects(ctx, ownerPrefix) {
		if err != nil {
			return record, err
		}
		if strings.HasPrefix(info.Key, probePrefix) {
			probeKeys = append(probeKeys, info.Key)
		}
		if listed, err := strconv.ParseUint(strings.TrimPrefix(info.Key, ownerPrefix), 16, 64); err == nil && listed > sequence {
			key, size, sequence = info.Key, min(info.Size, maxOwnerRecordSize), listed
		}
	}
	buffer := make([]byte, size)
	count, err := objects.ReadObject(ctx, key, 0, buffer)
	if err != nil && !errors.Is(err, io.EOF) && (sequence > 0 || !errors.Is(err, fs.ErrNotExist)) {
		return record, err
	}
	if json.Unmarshal(buffer[:count], &record) != nil {
		record = ownerRecord{}
	}
	record.sequence, record.probeKeys = sequence, probeKeys
	return record, nil
}

func (s *Store) openMountLock() (err error) {
	if !s.IsBucket() {
		s.mountLock, err = os.OpenFile(filepath.Join(s.Directory(), mountLockName), os.O_RDWR|os.O_CREATE, fileMode)
	}
	return err
}

// tryMountLock is flock(2). It fails with EAGAIN on a conflict.
func (s *Store) tryMountLock(operation int) error {
	if s.mountLock == nil {
		return syscall.ENOLCK
	}
	return syscall.Flock(int(s.mountLock.Fd()), operation|syscall.LOCK_NB)
}
