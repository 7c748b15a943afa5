package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
)

// FS returns a read-only view for package io/fs, whose calls use ctx. It implements [fs.StatFS],
// [fs.ReadDirFS] and [fs.ReadLinkFS]. Contents are outside rangefs, so reading a file that is not empty
// fails with [errors.ErrUnsupported].
func (f *FileSystem) FS(ctx context.Context) fs.FS { return adapter{fileSystem: f, ctx: ctx} }

type adapter struct {
	fileSystem *FileSystem
	ctx        context.Context
}

// callWithValidPath applies the path rules of package io/fs.
func callWithValidPath[Value any](a adapter, operationName, name string, call func(context.Context, string) (Value, error)) (Value, error) {
	if !fs.ValidPath(name) {
		var zero Value
		return zero, wrapPathError(operationName, name, fs.ErrInvalid)
	}
	return call(a.ctx, name)
}

func (a adapter) Open(name string) (fs.File, error) {
	info, err := callWithValidPath(a, "open", name, a.fileSystem.Stat)
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		return nil, wrapPathError("open", name, pathError.Err)
	}
	return &openFile{adapter: a, path: name, info: info, page: Page{HasMore: true}}, nil
}

func (a adapter) Stat(name string) (fs.FileInfo, error) {
	return toInterface(callWithValidPath(a, "stat", name, a.fileSystem.Stat))
}

func (a adapter) Lstat(name string) (fs.FileInfo, error) {
	return toInterface(callWithValidPath(a, "lstat", name, a.fileSystem.Lstat))
}

func toInterface(info FileInfo, err error) (fs.FileInfo, error) {
	if err != nil {
		return nil, err
	}
	return info, nil
}

func (a adapter) ReadLink(name string) (string, error) {
	return callWithValidPath(a, "readlink", name, a.fileSystem.Readlink)
}

func (a adapter) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := callWithValidPath(a, "readdir", name, a.fileSystem.ReadDir)
	return appendEntries(nil, entries), err
}

func appendEntries(converted []fs.DirEntry, entries []DirEntry) []fs.DirEntry {
	for index := range entries {
		converted = append(converted, &entries[index])
	}
	return converted
}

// openFile implements [fs.ReadDirFile].
type openFile struct {
	adapter adapter
	path    string
	info    FileInfo
	// page holds the entries that ReadDir has not returned yet.
	page Page
}

func (f *openFile) Stat() (fs.FileInfo, error) { return f.info, nil }

func (f *openFile) Close() error { return nil }

func (f *openFile) Read([]byte) (int, error) {
	switch {
	case f.info.IsDir():
		return 0, wrapPathError("read", f.path, syscall.EISDIR)
	case f.info.Size() == 0:
		return 0, io.EOF
	}
	return 0, wrapPathError("read", f.path, fmt.Errorf("rangefs stores no file contents: %w", errors.ErrUnsupported))
}

func (f *openFile) ReadDir(count int) (entries []fs.DirEntry, err error) {
	for count <= 0 || len(entries) < count {
		if len(f.page.Entries) == 0 {
			if !f.page.HasMore {
				break
			}
			o := f.adapter.fileSystem.newOperation(f.adapter.ctx)
			page, err := o.readPage(newNumberedInode(f.info.Inode), ListOptions{After: f.page.Next})
			if err != nil {
				return entries, wrapPathError("readdir", f.path, err)
			}
			f.page = page
		}
		taken := len(f.page.Entries)
		if count > 0 {
			taken = min(taken, count-len(entries))
		}
		entries, f.page.Entries = appendEntries(entries, f.page.Entries[:taken]), f.page.Entries[taken:]
	}
	if count > 0 && len(entries) == 0 {
		return nil, io.EOF
	}
	return entries, nil
}
