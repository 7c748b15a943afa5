package contents

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
)

// unstoredPrefix starts the layout of an imported inode, whose contents no data layer has. A truncation to size 0
// replaces that layout with Layout.
const unstoredPrefix = "unstored/1"

// EncodeUnstoredLayout returns the layout of the files of an import that started at importTime.
func EncodeUnstoredLayout(importTime time.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte(unstoredPrefix), uint64(importTime.UnixNano()))
}

// decodeImportTime returns the zero time for any other layout.
func decodeImportTime(layout []byte) time.Time {
	if encoded, found := bytes.CutPrefix(layout, []byte(unstoredPrefix)); found && len(encoded) == 8 {
		return time.Unix(0, int64(binary.BigEndian.Uint64(encoded)))
	}
	return time.Time{}
}

// IsUnstored reports whether an inode was imported and has no contents. A content file from before the import is a
// leftover. A later one is the work of a mount of the first release, which keeps the layout.
func (s *Store) IsUnstored(ctx context.Context, fileSystem *client.FileSystem, number uint64, layout []byte) (bool, error) {
	importTime := decodeImportTime(layout)
	if importTime.IsZero() {
		return false, nil
	}
	stored, err := os.Stat(s.getPath(number))
	if errors.Is(err, os.ErrNotExist) {
		return true, nil
	}
	if err != nil || stored.ModTime().Before(importTime) {
		return err == nil, err
	}
	if stored.Size() > 0 {
		return false, nil
	}
	info, err := fileSystem.LstatAt(ctx, number, "") // A copy of a placeholder may have a new time.
	return err == nil && info.Attributes.Size > 0, err
}

// OpenPlaceholder opens the content file of an imported inode, for locks. It creates one that is older than the import.
func (s *Store) OpenPlaceholder(number uint64) (*File, error) {
	if file, err := s.Open(number); !errors.Is(err, os.ErrNotExist) {
		return file, err
	}
	path := s.getPath(number)
	if err := s.createSubdirectory(path); err != nil {
		return nil, err
	}
	temporary, err := os.CreateTemp(s.directory, "placeholder")
	if err != nil {
		return nil, err
	}
	defer os.Remove(temporary.Name())
	if err := errors.Join(os.Chtimes(temporary.Name(), time.Time{}, time.Unix(1, 0)), temporary.Sync(), temporary.Close()); err != nil {
		return nil, err
	}
	if err := os.Link(temporary.Name(), path); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	return s.Open(number)
}

// SetLayout gives Layout to an inode whose content file exists.
func SetLayout(ctx context.Context, fileSystem *client.FileSystem, number uint64) error {
	_, err := fileSystem.LsetAttrAt(ctx, number, "", client.AttributeChange{Fields: client.FieldLayout, Layout: []byte(Layout)})
	return err
}
