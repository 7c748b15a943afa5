package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

// remotePath is an argument of the form FS:/a/b.
type remotePath struct {
	fileSystemName string
	path           string // absolute, and otherwise as typed
	fileSystem     *client.FileSystem
}

func (p remotePath) String() string { return p.fileSystemName + ":" + p.path }

func (p remotePath) getBaseName() string { return path.Base(p.path) }

func (p remotePath) joinName(name string) remotePath {
	p.path = treewalk.JoinPath(p.path, name)
	return p
}

func parseRemotePath(argument string) (remotePath, error) {
	name, path, found := strings.Cut(argument, ":")
	if !found || name == "" || strings.Contains(name, "/") {
		return remotePath{}, newUsageError("invalid path %q: expected FS:/path, such as show1:/shots", argument)
	}
	if !strings.HasPrefix(path, "/") {
		path = "/" + path
	}
	return remotePath{fileSystemName: name, path: path}, nil
}

// session is the connection of one namespace command.
type session struct {
	*globalOptions
	connection  *client.Client
	fileSystems map[string]openResult
	// heapBallast is never accessed, so it is not resident. See reduceCollections.
	heapBallast []byte
}

type openResult struct {
	fileSystem *client.FileSystem
	err        error
}

// runWithSession returns a RunE function that calls run with a session.
func (o *globalOptions) runWithSession(run func(ctx context.Context, s *session, arguments []string) error) func(*cobra.Command, []string) error {
	return o.runWithClient(func(ctx context.Context, connection *client.Client, arguments []string) error {
		return run(ctx, &session{globalOptions: o, connection: connection, fileSystems: map[string]openResult{}}, arguments)
	})
}

// openPath parses argument and opens its file system.
func (s *session) openPath(ctx context.Context, argument string) (remotePath, error) {
	parsed, err := parseRemotePath(argument)
	if err != nil {
		return parsed, err
	}
	result, found := s.fileSystems[parsed.fileSystemName]
	if !found {
		notice := s.scheduleWaitNotice()
		result.fileSystem, result.err = s.connection.OpenFileSystem(ctx, parsed.fileSystemName)
		notice.Stop()
		s.fileSystems[parsed.fileSystemName] = result
	}
	parsed.fileSystem = result.fileSystem
	return parsed, result.err
}

// applyToPaths calls apply for each argument in order. It first rejects any malformed argument. A
// failure is reported under the name operation, and the other arguments are still processed.
func (s *session) applyToPaths(ctx context.Context, operation string, arguments []string, apply func(remotePath) error) error {
	for _, argument := range arguments {
		if _, err := parseRemotePath(argument); err != nil {
			return err
		}
	}
	for _, argument := range arguments {
		target, err := s.openPath(ctx, argument)
		if err == nil {
			err = apply(target)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if errors.As(err, &outputError{}) {
			return err
		}
		if !errors.As(err, &transferError{}) {
			err = treewalk.ReplacePath(operation, target.String(), err)
		}
		s.reportError(err)
	}
	return nil
}

func (s *session) newTree(start remotePath, inode uint64) treewalk.Tree {
	s.reduceCollections()
	return treewalk.Tree{FileSystem: start.fileSystem, Inode: inode, StartPath: start.path, Path: start.String(), OnError: s.reportError}
}

// transferError is the failure of an operation with a source and a destination.
type transferError struct {
	operation, source string
	destination       remotePath
	cause             error
}

func (e transferError) Error() string {
	return fmt.Sprintf("%s %s to %s: %v", e.operation, e.source, e.destination, e.cause)
}

func (e transferError) Unwrap() error { return e.cause }

func wrapTransferError(operation, source string, destination remotePath, err error) error {
	if err == nil {
		return nil
	}
	return transferError{operation, source, destination, treewalk.UnwrapPath(err)}
}

// destination is the last argument of mv or ln.
type destination struct {
	remotePath
	// isDirectory means that the sources get their base names inside it.
	isDirectory bool
}

func (d destination) resolveSource(sourcePath string) remotePath {
	if d.isDirectory {
		return d.joinName(path.Base(sourcePath))
	}
	return d.remotePath
}

// destinationRules are the flags of mv and ln that decide whether the last argument is a directory.
type destinationRules struct {
	noTargetDirectory bool // -T
	noDereference     bool // -n of ln
}

// openDestination interprets the last of arguments as coreutils does.
func (s *session) openDestination(ctx context.Context, arguments []string, rules destinationRules) (destination, error) {
	sourceCount := len(arguments) - 1
	if rules.noTargetDirectory && sourceCount > 1 {
		return destination{}, newUsageError("-T takes exactly two paths, received %d", len(arguments))
	}
	target, err := s.openPath(ctx, arguments[sourceCount])
	if err != nil || rules.noTargetDirectory {
		return destination{remotePath: target}, treewalk.ReplacePath("open", target.String(), err)
	}
	info, err := statPath(ctx, target, !rules.noDereference)
	if err == nil && !info.IsDir() {
		err = syscall.ENOTDIR
	}
	if err != nil && (sourceCount > 1 || !isErrno(err)) {
		return destination{}, treewalk.ReplacePath("target", target.String(), err)
	}
	return destination{remotePath: target, isDirectory: err == nil}, nil
}

// isErrno reports whether err is a definite answer of the file system.
func isErrno(err error) bool { return getErrnoName(err) != "" }

func statPath(ctx context.Context, target remotePath, followsSymlink bool) (client.FileInfo, error) {
	if followsSymlink {
		return target.fileSystem.Stat(ctx, target.path)
	}
	return target.fileSystem.Lstat(ctx, target.path)
}

// getUmask returns the umask of the process. It must not overlap the creation of a local file.
func getUmask() fs.FileMode {
	mask := syscall.Umask(0)
	syscall.Umask(mask)
	return fs.FileMode(mask)
}

// resolveLinkTarget returns the absolute path that a symbolic link at linkPath refers to.
func resolveLinkTarget(linkPath, target string) string {
	if path.IsAbs(target) {
		return target
	}
	parent, _ := path.Split(linkPath)
	return parent + target
}

// resolveParent returns the path of target with no symbolic link, "." or ".." before its last component.
func resolveParent(ctx context.Context, target remotePath) (string, error) {
	remaining, _ := path.Split(strings.TrimRight(target.path, "/"))
	resolved, lastComponent := "/", target.path[len(remaining):]
	for symlinkCount := 0; remaining != ""; {
		var name string
		name, remaining, _ = strings.Cut(remaining, "/")
		linkTarget, err := target.fileSystem.Readlink(ctx, path.Join(resolved, name))
		if errors.Is(err, syscall.EINVAL) {
			resolved = path.Join(resolved, name)
			continue
		}
		if err != nil {
			return "", err
		}
		if symlinkCount++; symlinkCount > maxSymlinkCount {
			return "", syscall.ELOOP
		}
		if remaining = linkTarget + "/" + remaining; path.IsAbs(linkTarget) {
			resolved = "/"
		}
	}
	return strings.TrimSuffix(resolved, "/") + "/" + lastComponent, nil
}
