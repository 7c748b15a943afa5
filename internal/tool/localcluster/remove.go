package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
)

// RemoveCounters removes what the nodes of the stopped cluster in directory keep outside it, for the old-disk
// check. Call it before the directory is removed, and only then.
func RemoveCounters(directory string) error {
	stored, err := readLayout(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, node := range stored.Nodes {
		err = errors.Join(err, disk.System{}.RemoveCounters(filepath.Join(directory, node.Name)))
	}
	return err
}

// Remove removes a stopped cluster permanently.
func Remove(directory string) error {
	return errors.Join(RemoveCounters(directory), os.RemoveAll(directory))
}
