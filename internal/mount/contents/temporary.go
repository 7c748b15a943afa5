package contents

import (
	"errors"
	"os"
)

// CreateTemporaryFile returns a file in the store that has no name.
func (s *Store) CreateTemporaryFile() (*os.File, error) {
	file, err := os.CreateTemp(s.directory, "pages-*.tmp")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
