package contents

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// OpenOptions modify [FileSystem.OpenInode].
type OpenOptions struct {
	// Flag has the access mode, and optionally os.O_TRUNC, and os.O_SYNC or O_DSYNC, which commit each write.
	// os.O_APPEND announces that the writes are appends, which saves a request.
	Flag int
	// Credentials identify the caller. The default is those of the FileSystem.
	Credentials *client.Credentials
	// Generation, unless it is zero, makes the open fail with ESTALE if the inode has another.
	Generation uint64
	// Info saves a request. It has Contents, and the caller has got it during this open.
	Info *client.FileInfo
	// IsAuthorized states that the caller has checked the permissions, or has created the file.
	IsAuthorized bool
	// AllowsDeleted makes the open succeed if the inode was deleted after Info was read, as if the deletion had followed it.
	AllowsDeleted bool
	// Job makes its end abandon the calls of [File.WriteChanges] on the inode, earlier and later ones, until the File is released.
	Job Job
}

// OpenInode opens the regular file with the inode number. The File sees every commit that has ended before the call.
func (s *FileSystem) OpenInode(ctx context.Context, number uint64, options OpenOptions) (*File, error) {
	name := fmt.Sprint("inode ", number)
	file, err := s.openInode(ctx, name, number, options)
	return file, wrapError("open", name, err)
}

func (s *FileSystem) openInode(ctx context.Context, name string, number uint64, options OpenOptions) (*File, error) {
	required := getRequiredPermission(options.Flag)
	switch {
	case s.lifetime.Err() != nil:
		return nil, fs.ErrClosed
	case s.isReadOnly.Load() && required&inode.PermissionWrite != 0:
		return nil, syscall.EROFS
	}
	info, generation := options.Info, options.Generation
	if info != nil && info.Contents == nil {
		info = nil
	}
	if info == nil && generation == 0 {
		fetched, err := s.metadata.WithContents().WithRemovedInodes().LstatAt(ctx, number, "")
		if err != nil {
			return nil, err
		}
		info = &fetched
	}
	if info != nil {
		if err := checkRegularFile(info); err != nil {
			return nil, err
		}
		if generation != 0 && generation != info.Contents.Generation {
			return nil, syscall.ESTALE
		}
		generation = info.Contents.Generation
	}
	state, recentVersion := s.acquireInode(number, generation)
	file := state.addHandle(name, options)
	isAllowedDeletion := func(err error) bool { return options.AllowsDeleted && info != nil && errors.Is(err, syscall.ESTALE) }
	err := state.prepareView(ctx, info, recentVersion)
	if isAllowedDeletion(err) {
		err = state.setDeletedView(ctx, *info)
	}
	if err == nil && !options.IsAuthorized {
		credentials, attributes := file.metadata.Credentials(), state.getView().info.Attributes
		if info != nil {
			attributes = info.Attributes
		}
		if err = file.metadata.ResolveACLs(ctx, number, &attributes); err == nil && !attributes.Permits(&pb.Credentials{Uid: credentials.UID, Gid: credentials.GID, Groups: credentials.Groups}, required) {
			err = syscall.EACCES
		}
	}
	switch {
	case err != nil:
	case options.Flag&os.O_TRUNC != 0:
		_, err = file.SetAttr(ctx, client.AttributeChange{Fields: client.FieldSize})
	case file.isWritable() && options.Flag&os.O_APPEND == 0:
		// An outage can begin before the first write. If the close gives up, only the extents show what others have written since.
		if err = state.fetchUnknownExtents(ctx); isAllowedDeletion(err) {
			err = nil
		}
	}
	if err != nil {
		file.Release()
		return nil, err
	}
	return file, nil
}

func checkRegularFile(info *client.FileInfo) error {
	switch {
	case info.IsDir():
		return syscall.EISDIR
	case !info.Mode().IsRegular():
		return fmt.Errorf("mode %v is not that of a regular file: %w", info.Mode(), syscall.EINVAL)
	case info.Contents == nil:
		return fmt.Errorf("contents need cluster version 3: %w", syscall.EOPNOTSUPP)
	}
	return nil
}

func getRequiredPermission(flag int) (required inode.Permission) {
	if flag&syscall.O_ACCMODE != os.O_WRONLY {
		required |= inode.PermissionRead
	}
	if flag&(syscall.O_ACCMODE|os.O_TRUNC) != os.O_RDONLY {
		required |= inode.PermissionWrite
	}
	return required
}

// prepareView makes the view at least as recent as info, or refreshes it if that is nil. info may precede a commit of this
// FileSystem, whose write has ended before the open. So it is trusted only if no other version is known.
func (s *inodeState) prepareView(ctx context.Context, info *client.FileInfo, recentVersion uint64) error {
	s.mutex.Lock()
	ticket := s.lastTicket + 1
	if info != nil && s.view == nil && s.lastTicket == 0 && (recentVersion == 0 || recentVersion == info.Contents.Version) {
		s.view, s.checkedAt = newView(*info), time.Now()
	}
	isCurrent := info != nil && s.view != nil && s.view.getVersion() == info.Contents.Version &&
		s.view.info.Attributes.ChangeTime == info.Attributes.ChangeTime
	s.mutex.Unlock()
	if isCurrent {
		return nil
	}
	return s.refresh(ctx, ticket)
}

// setDeletedView is prepareView for an inode that no server has. The later of info and the view is its last known state.
func (s *inodeState) setDeletedView(ctx context.Context, info client.FileInfo) error {
	if err := s.lockRequests(ctx); err != nil {
		return err
	}
	defer s.unlockRequests()
	r := s.beginRequest()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.view == nil || s.view.info.Attributes.ChangeTime < info.Attributes.ChangeTime {
		s.setView(r, s.view.withInfo(info), info.Contents.Version)
	}
	return nil
}

// OpenFile opens a regular file as os.OpenFile does, and checks the permissions of the FileSystem's credentials. Only its
// umask applies to permissions.
func (s *FileSystem) OpenFile(ctx context.Context, path string, flag int, permissions fs.FileMode) (*File, error) {
	for {
		info, isNew, err := s.findOrCreate(ctx, path, flag, permissions)
		if err != nil {
			return nil, wrapError("open", path, err)
		}
		options := OpenOptions{Flag: flag, Info: &info, IsAuthorized: isNew}
		if isNew { // info has no Contents if the inode is in another partition than its name.
			options.Flag &^= os.O_TRUNC
		} else if err = checkRegularFile(&info); err != nil {
			return nil, wrapError("open", path, err)
		}
		file, err := s.openInode(ctx, path, info.Inode, options)
		if isNew && err != nil { // The cause stays out of the chain, since it would mean that the call had no effect.
			err = fmt.Errorf("the file was created, but cannot be opened (%s): %w", err.Error(), client.ErrUnknownOutcome)
		}
		// ESTALE means that another client has deleted or replaced the file since its lookup.
		if !errors.Is(err, syscall.ESTALE) {
			return file, wrapError("open", path, err)
		}
	}
}

func (s *FileSystem) findOrCreate(ctx context.Context, path string, flag int, permissions fs.FileMode) (info client.FileInfo, isNew bool, err error) {
	for {
		if flag&(os.O_CREATE|os.O_EXCL) != os.O_CREATE|os.O_EXCL {
			if info, err = s.metadata.WithContents().Stat(ctx, path); flag&os.O_CREATE == 0 || !errors.Is(err, syscall.ENOENT) {
				return info, false, err
			}
		}
		switch {
		case s.isReadOnly.Load():
			return info, false, syscall.EROFS
		case strings.HasSuffix(path, "/"):
			return info, false, syscall.EISDIR
		}
		node := client.Node{Mode: client.ToUnixPermissions(permissions), Initial: client.AttributeChange{Fields: client.FieldExtents}}
		if info, err = s.metadata.Mknod(ctx, path, node); flag&os.O_EXCL != 0 || !errors.Is(err, syscall.EEXIST) {
			return info, true, err
		}
		// The name may be a dangling symbolic link. Stat reports a cycle.
		if target, err := s.metadata.Readlink(ctx, path); err == nil && strings.HasPrefix(target, "/") {
			path = target
		} else if err == nil {
			path = path[:strings.LastIndex(path, "/")+1] + target
		}
	}
}

// ReadFile returns the bytes of one version of a file.
func (s *FileSystem) ReadFile(ctx context.Context, path string) ([]byte, error) {
	file, err := s.OpenFile(ctx, path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Release()
	var data []byte
	for size := file.Info().Size(); ; size = max(file.Info().Size(), size+size/8) {
		if size >= math.MaxInt32 {
			return nil, wrapError("read", path, fmt.Errorf("size %d is too large for ReadFile, use File.ReadAt: %w", size, syscall.EFBIG))
		}
		data = slices.Grow(data[:0], int(size)+1)
		if count, err := file.ReadAt(ctx, data[:cap(data)], 0); errors.Is(err, io.EOF) {
			return data[:count], nil
		} else if err != nil {
			return nil, err
		}
	}
}

// WriteFile creates or truncates a file, and commits data to it. As with os.WriteFile, others can see the steps in between.
func (s *FileSystem) WriteFile(ctx context.Context, path string, data []byte, permissions fs.FileMode) error {
	file, err := s.OpenFile(ctx, path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, permissions)
	if err != nil {
		return err
	}
	if err := file.WriteAt(ctx, data, 0); err != nil {
		_ = file.Close(ctx) // The error of the write is the cause.
		return err
	}
	return file.Close(ctx)
}

// wrapError replaces the operation and the path of an error of package client.
func wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if pathError, isPathError := err.(*fs.PathError); isPathError { //nolint:errorlint // Only the outermost one is replaced.
		err = pathError.Err
	}
	return &fs.PathError{Op: operation, Path: name, Err: err}
}
