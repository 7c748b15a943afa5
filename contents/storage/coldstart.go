package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/mulberry-render-works/rangefs/contents/object"
)

// Nothing on the daemons' disks shows that all of them were restored from copies, but that needs a cold start. An empty
// object below coldStartPrefix states that the store has no contents whose metadata was lost before that start.
const coldStartPrefix = "cold-starts/"

func formatColdStartKey(id uint64) string { return fmt.Sprintf("%s%016x", coldStartPrefix, id) }

// IsColdStartAccepted reports whether the store was created, upgraded or swept of lost contents since the cold start id.
func (s *Store) IsColdStartAccepted(ctx context.Context, id uint64) (bool, error) {
	return hasObject(ctx, s.objects, formatColdStartKey(id))
}

// AcceptColdStart makes [Store.IsColdStartAccepted] true, unless the storage is full.
func (s *Store) AcceptColdStart(ctx context.Context, id uint64) error {
	return putColdStart(ctx, s.objects, id)
}

func putColdStart(ctx context.Context, objects object.Store, id uint64) error {
	if err := objects.PutObject(ctx, formatColdStartKey(id)); !errors.Is(err, fs.ErrExist) && !isFull(err) {
		return err
	}
	return nil
}

func hasObject(ctx context.Context, objects object.Store, key string) (bool, error) {
	switch _, err := objects.ReadObject(ctx, key, 0, make([]byte, 1)); {
	case err == nil || errors.Is(err, io.EOF):
		return true, nil
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	default:
		return false, err
	}
}
