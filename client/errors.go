package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
)

var (
	// ErrUnavailable means that the call gave up, had no effect and will have none.
	ErrUnavailable = errors.New("temporarily unavailable")
	// ErrUnknownOutcome means that the call gave up on a mutation that may have been applied, or may
	// still be, at most once.
	ErrUnknownOutcome = errors.New("outcome unknown")
	// ErrClosed means that the Client was closed. It accompanies ErrUnavailable or ErrUnknownOutcome.
	ErrClosed = errors.New("client is closed")
	// ErrNoAttributes is the error of [DirEntry.Info] for an entry that was listed without attributes.
	ErrNoAttributes = errors.New("entry has no attributes")

	errFileSystemDeleted = fmt.Errorf("file system was deleted: %w", syscall.ESTALE)
	errMalformedResponse = fmt.Errorf("malformed response: %w", syscall.EIO)
)

// newAbandonedError describes a call that gave up. It keeps only the text of cause, so that the errno of
// a socket is never taken for the result. interruption is the error of a context, ErrClosed or nil.
func newAbandonedError(mayApply bool, cause, interruption error) error {
	err := ErrUnavailable
	if mayApply {
		err = ErrUnknownOutcome
	}
	if interruption != nil {
		err = fmt.Errorf("%w: %w", err, interruption)
	}
	if cause != nil && !errors.Is(cause, interruption) {
		err = fmt.Errorf("%w: %s", err, cause.Error())
	}
	return err
}

// convertManagerError maps an error of package admin to those of this package.
func convertManagerError(isMutation bool, err, interruption error) error {
	if errors.Is(err, admin.ErrUnavailable) {
		return newAbandonedError(isMutation, errors.New(err.Error()), interruption)
	}
	return err
}

func wrapPathError(operationName, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operationName, Path: path, Err: err}
}

func wrapLinkError(operationName, oldPath, newPath string, err error) error {
	if err == nil {
		return nil
	}
	return &os.LinkError{Op: operationName, Old: oldPath, New: newPath, Err: err}
}
