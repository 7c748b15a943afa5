package contents

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Contents that a restored dump does not describe may be the only copy of later work. They go to the store's
// subdirectory "displaced" when their path is needed, and only an operator deletes them.

// prepareDisplacedPath returns the path that keeps a content file, and creates its directory.
func (s *Store) prepareDisplacedPath(stored os.FileInfo) (string, error) {
	path := fmt.Sprintf("%s/displaced/%s-%d", s.directory, stored.Name(), stored.ModTime().UnixNano())
	return path, errors.Join(os.MkdirAll(filepath.Dir(path), directoryMode), syncDirectory(s.directory))
}

// displaceContents empties a content file. It copies the bytes, since other mounts may have the file open.
func (s *Store) displaceContents(content *File, stored os.FileInfo) error {
	if stored.Size() > 0 {
		if err := s.copyToDisplaced(content, stored); err != nil {
			return err
		}
	}
	return errors.Join(content.file.Truncate(0), unix.Utimes(content.file.Name(), nil), content.file.Sync())
}

func (s *Store) copyToDisplaced(content *File, stored os.FileInfo) error {
	path, err := s.prepareDisplacedPath(stored)
	if err != nil {
		return err
	}
	target, err := openFile(path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = io.Copy(target.file, content.file)
	if err := errors.Join(err, target.Sync(), target.Close(), os.Chtimes(path, stored.ModTime(), stored.ModTime())); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
