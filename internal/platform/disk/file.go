package disk

import (
	"errors"
	"io"
	"path/filepath"
	"slices"
	"unsafe"
)

// TemporarySuffix ends the name of a file that is incomplete and may be deleted after a restart.
const TemporarySuffix = ".tmp"

// NewAlignedBuffer returns size zero bytes at an address that is a multiple of BlockSize.
func NewAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+BlockSize)
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % BlockSize)
	return buffer[start : start+size : start+size]
}

// ReadFile returns the contents of a file. It reuses the memory of buffer, which may be nil.
func ReadFile(fileSystem FileSystem, path string, buffer []byte) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	_, err = io.ReadFull(io.NewSectionReader(file, 0, size), buffer)
	return buffer, err
}

// ReplaceFile creates or replaces a file atomically and durably.
func ReplaceFile(fileSystem FileSystem, path string, data []byte) error {
	temporary := path + TemporarySuffix
	file, err := fileSystem.Create(temporary)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return RenameDurably(fileSystem, temporary, path)
}

// RenameDurably renames a file or a directory and syncs the parent of newPath and that of oldPath.
func RenameDurably(fileSystem FileSystem, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	oldParent, newParent := filepath.Dir(oldPath), filepath.Dir(newPath)
	if err := fileSystem.SyncDirectory(newParent); err != nil || oldParent == newParent {
		return err
	}
	return fileSystem.SyncDirectory(oldParent)
}
