// Package object stores the immutable objects that hold the contents of files.
package object

import (
	"context"
	"iter"
	"time"
)

// Store is the storage of one file system: a directory that every machine shares, or a bucket. A key is a relative
// path with slashes. Its methods may be called concurrently.
type Store interface {
	// PutObject creates the object from the concatenation of parts, and returns once the object and its name are
	// durable. It fails with fs.ErrExist if the key exists. After any other error the key may hold a part of the data.
	PutObject(ctx context.Context, key string, parts ...[]byte) error
	// ReadObject fills buffer from offset on, and returns the count of bytes read. That count is lower only with
	// an error, which is io.EOF at the end of the object and matches fs.ErrNotExist if there is none.
	ReadObject(ctx context.Context, key string, offset int64, buffer []byte) (int, error)
	// DeleteObject deletes the object. An absent one is no error.
	DeleteObject(ctx context.Context, key string) error
	// ListObjects iterates, in no particular order, over the objects below prefix, which ends in a slash. It includes
	// each object that exists throughout.
	ListObjects(ctx context.Context, prefix string) iter.Seq2[Info, error]
}

// Info describes a stored object.
type Info struct {
	Key  string
	Size int64
	// ModifyTime is by the clock of the storage.
	ModifyTime time.Time
}
