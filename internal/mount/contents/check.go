package contents

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// FetchDataDirectory returns the data directory of the mount that made the last claim of fileSystem, or an empty string.
func FetchDataDirectory(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem) (string, error) {
	published, err := fetchRootRecord[publishedClaim](ctx, fileSystem, ClaimXattr)
	if published.DataDirectory == "" {
		return "", err
	}
	if owner, err := fetchOwnerID(ctx, cluster, fileSystem); published.Owner != owner {
		return "", err
	}
	return published.DataDirectory, nil
}

// OpenClaimedStore opens the current store of fileSystem, which a writable mount must have claimed, and changes nothing.
// fileSystem must have the credentials of root.
func OpenClaimedStore(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem, dataDirectory string) (*Store, error) {
	owner, ownerError := fetchOwnerID(ctx, cluster, fileSystem)
	published, err := fetchRootRecord[claim](ctx, fileSystem, ClaimXattr)
	if err := errors.Join(ownerError, err); err != nil {
		return nil, err
	}
	if published.Owner != owner {
		return nil, fmt.Errorf("file system %q needs a writable mount of this release with --data-dir first", fileSystem.Name())
	}
	if _, err := fileSystem.GetXattr(ctx, "/", StoreIDXattr); err != nil {
		return nil, err // OpenStore would register an id.
	}
	store, err := OpenStore(ctx, cluster, fileSystem, dataDirectory, true)
	if err != nil {
		return nil, err
	}
	return store, store.Claim(ctx, cluster, fileSystem, "")
}

// FindDamage returns the reason why mounts cannot read the stored contents of an inode, or an empty string.
func (s *Store) FindDamage(ctx context.Context, fileSystem *client.FileSystem, number uint64) (damage string, _ error) {
	layout, err := fileSystem.GetLayoutAt(ctx, number, "")
	if !IsStoredLayout(layout) {
		return "", err
	}
	switch content, err := s.OpenCurrent(ctx, fileSystem, number, layout); {
	case err == nil:
		return "", content.Close()
	case IsMismatch(err):
		damage = err.Error()
	case errors.Is(err, syscall.ENOENT):
		damage = fmt.Sprintf("inode %d lacks its content file %q", number, s.getPath(number))
	default:
		return "", err
	}
	// This read fails for an inode that was reclaimed meanwhile. A truncation to size 0 needs no contents.
	if discarded, err := fileSystem.GetDiscarded(ctx, number); err != nil || !discarded.IsEmpty() && discarded.Start == 0 {
		return "", err
	}
	return damage, nil
}
