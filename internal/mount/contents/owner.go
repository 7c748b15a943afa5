package contents

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// ClaimXattr is the extended attribute of the root directory that holds the file system's last claim.
const ClaimXattr = inode.ClaimXattr

// ownerID identifies a file system. Unlike the store id, it is not in a dump.
type ownerID struct {
	ClusterID    uint64 `json:"cluster_id"`
	FileSystemID uint64 `json:"file_system_id"`
}

// claim is written to the store and then to ClaimXattr, so a store with a lower generation is out of date.
type claim struct {
	Owner ownerID `json:"owner"`
	// Generation increases when a writable mount starts or ends, and after its writes.
	Generation uint64 `json:"generation"`
	// AdoptionGeneration is the Generation of the last adoption, which has accepted the content files as they were.
	AdoptionGeneration uint64 `json:"adoption_generation,omitempty"`
}

// publishedClaim is the value of ClaimXattr.
type publishedClaim struct {
	claim
	// IsMounted and StorageTime are the field and the modification time of the owner record.
	IsMounted   bool  `json:"is_mounted"`
	StorageTime int64 `json:"storage_time"`
	// DataDirectory is the path on the machine of the mount.
	DataDirectory string `json:"data_directory,omitempty"`
}

func (s *Store) buildPublishedClaim(record ownerRecord) publishedClaim {
	published := publishedClaim{claim: record.claim, IsMounted: record.IsMounted, DataDirectory: filepath.Dir(s.directory)}
	if modifyTime, err := readModifyTime(s.getOwnerPath()); err == nil {
		published.StorageTime = modifyTime.UnixNano()
	}
	return published
}

// formatToken returns the value of --adopt-data-dir, which is valid for one generation.
func (c claim) formatToken() string {
	return fmt.Sprintf("%x-%d-%d", c.Owner.ClusterID, c.Owner.FileSystemID, c.Generation)
}

// fingerprint describes mounts.lock, which is never modified. A copy of the file differs in Inode and ChangeTime.
type fingerprint struct {
	Inode      uint64 `json:"inode"`
	ChangeTime int64  `json:"change_time"`
	ModifyTime int64  `json:"modify_time,omitempty"`
}

// ownerRecord is the content of owner.json. It is zero for a store that has no such file yet.
type ownerRecord struct {
	claim
	Fingerprint fingerprint `json:"fingerprint"`
	// IsMounted is cleared when the last writable mount ends.
	IsMounted bool `json:"is_mounted"`
	// Restores is the value of RestoresXattr at the last claim.
	Restores []restore `json:"restores,omitempty"`
	// FormerClaims has the last claim of each former owner, newest first.
	FormerClaims []formerClaim `json:"former_claims,omitempty"`
}

// formerClaim is the state of a store when another file system claims it.
type formerClaim struct {
	claim
	IsMounted bool `json:"is_mounted"`
	IsCopy    bool `json:"is_copy"`
	// EndTime is the storage's time at the next owner's claim, or zero if that has not happened yet.
	EndTime int64 `json:"end_time"`
}

// listClaims returns FormerClaims, preceded by the claim of the present owner.
func (r ownerRecord) listClaims(isCopy bool) []formerClaim {
	return append([]formerClaim{{claim: r.claim, IsMounted: r.IsMounted, IsCopy: isCopy}}, r.FormerClaims...)
}

func (r ownerRecord) hasClaimOf(owner ownerID) bool {
	return owner != ownerID{} && slices.ContainsFunc(r.listClaims(false), func(c formerClaim) bool { return c.Owner == owner })
}

func (s *Store) getOwnerPath() string     { return filepath.Join(s.directory, "owner.json") }
func (s *Store) getMountLockPath() string { return filepath.Join(s.directory, "mounts.lock") }

func (s *Store) readFingerprint() (fingerprint, error) {
	var status syscall.Stat_t
	if err := syscall.Stat(s.getMountLockPath(), &status); err != nil && !errors.Is(err, syscall.ENOENT) {
		return fingerprint{}, &os.PathError{Op: "stat", Path: s.getMountLockPath(), Err: err}
	}
	return fingerprint{status.Ino, status.Ctim.Nano(), status.Mtim.Nano()}, nil
}

func (s *Store) readOwnerRecord() (record ownerRecord, err error) {
	data, err := os.ReadFile(s.getOwnerPath())
	if errors.Is(err, syscall.ENOENT) {
		_, err = os.Stat(s.directory)
		return record, err
	}
	if err == nil {
		if err = json.Unmarshal(data, &record); err != nil {
			err = fmt.Errorf("parse %q: %w", s.getOwnerPath(), err)
		}
	}
	return record, err
}

// writeOwnerRecord replaces the record atomically and durably. The caller holds the lock of acquireLock.
func (s *Store) writeOwnerRecord(record ownerRecord) error {
	data, err := json.Marshal(record)
	if err != nil {
		return err
	}
	temporary, err := os.OpenFile(s.getOwnerPath()+".tmp", os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return err
	}
	size, err := temporary.Write(append(data, '\n'))
	if err := errors.Join(err, temporary.Truncate(int64(size)), temporary.Sync(), temporary.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporary.Name(), s.getOwnerPath()); err != nil {
		return err
	}
	_ = os.WriteFile(temporary.Name(), data, fileMode) // This reserves the space of the next record, in case the storage fills.
	return syncDirectory(s.directory)
}

// fetchRootRecord decodes the root's extended attribute name. It returns the zero value if there is none.
func fetchRootRecord[Record any](ctx context.Context, fileSystem *client.FileSystem, name string) (published Record, err error) {
	data, err := fileSystem.GetXattr(ctx, "/", name)
	if errors.Is(err, syscall.ENODATA) {
		return published, nil
	}
	if err == nil {
		if err = json.Unmarshal(data, &published); err != nil {
			err = fmt.Errorf("parse extended attribute %s of the root: %w", name, err)
		}
	}
	return published, err
}

func publishRootRecord(ctx context.Context, fileSystem *client.FileSystem, name string, published any) error {
	data, err := json.Marshal(published)
	if err != nil {
		return err
	}
	return fileSystem.SetXattr(ctx, "/", name, data, 0)
}

// createRootRecord is publishRootRecord, but keeps an existing value.
func createRootRecord(ctx context.Context, fileSystem *client.FileSystem, name string, published any) error {
	data, err := json.Marshal(published)
	if err == nil {
		err = fileSystem.SetXattr(ctx, "/", name, data, client.XattrCreate)
	}
	if errors.Is(err, syscall.EEXIST) {
		return nil
	}
	return err
}
