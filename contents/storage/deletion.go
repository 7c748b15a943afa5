package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// DeleteStore deletes all contents of a deleted file system of cluster, and returns the directory that held them. name is the
// file system's name or its store id. The default credentials of cluster must be those of root.
func DeleteStore(ctx context.Context, cluster *client.Client, location, name string) (path string, _ error) {
	status, err := cluster.Admin().GetStatus(ctx)
	if err != nil {
		return "", err
	}
	if location, err = ResolveDataDirectory(location); err != nil {
		return "", err
	}
	parent, err := openDataDirectory(ctx, location)
	if err != nil {
		return "", err
	}
	defer parent.Close()
	stored, err := findDeletedStore(ctx, cluster, status.ClusterId, parent, name)
	if err != nil {
		return "", err
	}
	path = parent.formatLocation(stored.name)
	if err := checkUnused(ctx, cluster, stored, path); err != nil {
		return "", err
	}
	directory, err := parent.openStore(stored.name)
	if err != nil {
		return "", err
	}
	defer directory.Close()
	// This record fails if an adoption has come first. It names no file system, so any later adoption needs a token.
	final := ownerRecord{FileSystemName: stored.record.FileSystemName, DeletedOwner: stored.record.getLastOwner(), sequence: stored.record.sequence + 1}
	if stored.record.DeletedOwner == (ownerID{}) {
		if err := putOwnerRecord(ctx, directory, final); err != nil && !isFull(err) {
			return "", fmt.Errorf("record the deletion in %q: %w", path, err)
		}
	}
	entries, err := parent.listNames(ctx, stored.name)
	for _, entry := range entries {
		// The owner records are last, so that an interrupted deletion can be repeated.
		if err == nil && entry+"/" != ownerPrefix && entry != formerOwnerKey {
			err = parent.deleteAll(ctx, stored.name+"/"+entry)
		}
	}
	if err != nil {
		return "", err
	}
	return path, parent.deleteAll(ctx, stored.name)
}

func findDeletedStore(ctx context.Context, cluster *client.Client, clusterID uint64, parent dataDirectory, name string) (listedStore, error) {
	stores, err := listStores(ctx, parent)
	if err != nil {
		return listedStore{}, err
	}
	refusal := fmt.Errorf("data directory %q has no store with the id or the file system name %q", parent.formatLocation(""), name)
	var deleted []listedStore
	var deletedNames []string
	for _, stored := range stores {
		if stored.name != name && stored.record.FileSystemName != name {
			continue
		}
		conflict := "it has no owner record that would show whose it is"
		if owner := stored.record.getLastOwner(); owner != (ownerID{}) {
			if conflict, err = findExistingOwner(ctx, cluster, clusterID, owner); err != nil {
				return listedStore{}, err
			}
		}
		if conflict != "" {
			refusal = fmt.Errorf("store %q is kept: %s", parent.formatLocation(stored.name), conflict)
		} else {
			deleted, deletedNames = append(deleted, stored), append(deletedNames, stored.name)
		}
	}
	switch len(deleted) {
	case 0:
		return listedStore{}, refusal
	case 1:
		return deleted[0], nil
	}
	slices.Sort(deletedNames)
	return listedStore{}, fmt.Errorf("several deleted file systems were called %q; pass one of their store ids: %s", name, strings.Join(deletedNames, ", "))
}

// listAllFileSystems fails with EBUSY if the cluster has one that it does not list, and whose store is therefore unknown.
func listAllFileSystems(ctx context.Context, cluster *client.Client) ([]*pb.FileSystemInfo, error) {
	earlier, err := cluster.Admin().ListFileSystems(ctx)
	if err != nil {
		return nil, err
	}
	status, err := cluster.Admin().GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	later, err := cluster.Admin().ListFileSystems(ctx)
	switch {
	case err != nil:
		return nil, err
	case len(status.UnverifiedFileSystems) > 0:
		return nil, fmt.Errorf("the unverified file system %q may need it; run 'rangefs fs accept' or 'rangefs fs delete' first: %w", status.UnverifiedFileSystems[0], syscall.EBUSY)
	case !slices.EqualFunc(earlier, later, func(a, b *pb.FileSystemInfo) bool { return a.Id == b.Id }):
		return nil, fmt.Errorf("a file system was added or deleted during the check; repeat this command: %w", syscall.EBUSY)
	case status.FileSystemCount != uint64(len(later)):
		return nil, fmt.Errorf("a running 'rangefs load', or a file system that the certificate does not cover, may need it: %w", syscall.EBUSY)
	}
	return later, nil
}

// checkUnused decides whether the store at path, whose owner was deleted, may be deleted. It fails unless it has checked that no
// file system may still adopt the store.
func checkUnused(ctx context.Context, cluster *client.Client, stored listedStore, path string) error {
	infos, err := listAllFileSystems(ctx, cluster)
	if err != nil {
		return fmt.Errorf("store %q is kept: %w", path, err)
	}
	for _, info := range infos {
		fileSystem, err := cluster.OpenFileSystem(ctx, info.Name)
		var location Location
		if err == nil {
			location, err = FetchLocation(ctx, cluster, fileSystem)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("check whether file system %q needs store %q: %w", info.Name, path, err)
		}
		if location.StoreID == stored.name && !location.IsOwner {
			return fmt.Errorf("store %q is kept: file system %q was loaded from a dump that names it, and has no store of its own yet: %w", path, info.Name, syscall.EBUSY)
		}
	}
	return nil
}
