package history

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
)

var errWrongUsage = errors.New("the usage differs from a walk")

// WaitForUsage waits until the usage of every directory equals a walk of fileSystem, which nothing may change meanwhile. It
// returns the last difference after timeout. An error that matches client.ErrUnavailable is no violation.
func WaitForUsage(ctx context.Context, fileSystem *client.FileSystem, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(2 * time.Second) {
		if err := CheckUsage(ctx, fileSystem); !errors.Is(err, errWrongUsage) || time.Now().After(deadline) {
			return err
		}
	}
}

// CheckUsage compares the usage of every directory with a walk. A file with links outside a directory may count in it or not.
func CheckUsage(ctx context.Context, fileSystem *client.FileSystem) error {
	walker := usageWalker{fileSystem: fileSystem, files: map[uint64]client.Attributes{}}
	_, _, err := walker.checkDirectory(ctx, client.RootInode, "/")
	return err
}

type usageTotal struct{ bytes, inodeCount uint64 }

type usageWalker struct {
	fileSystem *client.FileSystem
	files      map[uint64]client.Attributes
}

// checkDirectory returns what directory must count, and the count of its names for each file of which it has only some.
func (w *usageWalker) checkDirectory(ctx context.Context, directory uint64, directoryPath string) (least usageTotal, nameCounts map[uint64]uint32, _ error) {
	entries, err := w.fileSystem.ReadDirAt(ctx, directory, ".")
	if err != nil {
		return least, nil, err
	}
	nameCounts = map[uint64]uint32{}
	for _, entry := range entries {
		if !entry.IsDir() {
			w.files[entry.Inode] = entry.Attributes
			nameCounts[entry.Inode]++
			continue
		}
		child, childCounts, err := w.checkDirectory(ctx, entry.Inode, path.Join(directoryPath, entry.Name()))
		if err != nil {
			return least, nil, err
		}
		least = usageTotal{least.bytes + child.bytes, least.inodeCount + child.inodeCount + 1}
		for number, count := range childCounts {
			nameCounts[number] += count
		}
	}
	var optional usageTotal
	for number, count := range nameCounts {
		sum := &optional
		if count == w.files[number].LinkCount {
			sum = &least
			delete(nameCounts, number)
		}
		sum.bytes, sum.inodeCount = sum.bytes+w.files[number].Size, sum.inodeCount+1
	}
	usage, err := w.fileSystem.GetUsageAt(ctx, directory)
	if err == nil && (usage.Bytes-least.bytes > optional.bytes || usage.InodeCount-least.inodeCount > optional.inodeCount) {
		err = fmt.Errorf("%w: %s has %+v, expected %+v and at most %+v more", errWrongUsage, directoryPath, usage, least, optional)
	}
	return least, nameCounts, err
}
