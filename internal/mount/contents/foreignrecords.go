package contents

import (
	"context"
	"slices"

	"github.com/mulberry-render-works/rangefs/client"
)

// Mounts of the first release show the root's records, so cp -a copies them between file systems.

// replaceForeignClaim publishes the records of this store if the root has the claim of another file system.
func (s *Store) replaceForeignClaim(ctx context.Context, fileSystem *client.FileSystem) error {
	published, err := fetchRootRecord[claim](ctx, fileSystem, ClaimXattr)
	if err != nil || published.Owner == s.owner || published.Owner == (ownerID{}) {
		return err
	}
	record, err := s.readOwnerRecord()
	if err == nil {
		_, err = s.fetchOwnRestores(ctx, fileSystem, record)
	}
	if err != nil {
		return err
	}
	return s.renewClaim(ctx, fileSystem, func(*ownerRecord) error { return nil })
}

// fetchOwnRestores returns the value of RestoresXattr. It replaces that of another file system with the one in record.
func (s *Store) fetchOwnRestores(ctx context.Context, fileSystem *client.FileSystem, record ownerRecord) ([]restore, error) {
	restores, err := fetchRootRecord[[]restore](ctx, fileSystem, RestoresXattr)
	if len(restores) == 0 || restores[len(restores)-1].Owner == s.owner || record.Owner != s.owner || slices.Equal(restores, record.Restores) {
		return restores, err
	}
	if !s.isReadOnly {
		if err = publishRootRecord(ctx, fileSystem, RestoresXattr, record.Restores); isFull(err) {
			err = nil
		}
	}
	return record.Restores, err
}
