// Package client is the Go API of rangefs.
//
// [Dial] returns a [Client], and [Client.OpenFileSystem] a [FileSystem], whose methods follow package
// os. Both are safe for concurrent use, and neither runs a goroutine while it is idle.
//
// # Paths
//
// Paths are resolved as on Linux. A name is up to 255 bytes other than '/' and NUL. Absolute paths and
// absolute symbolic links start at the root of the file system. A method Xxx resolves a relative path
// from the root, and XxxAt from the inode number in its directory argument. In an XxxAt call on an
// existing inode, an empty path means that inode itself, whatever its type, as with AT_EMPTY_PATH.
//
// The directories and symbolic links on a path are cached, and checked by the server that executes a call.
// With a warm cache, a call is one request at any depth.
//
// # Errors
//
// Errors are of type [*io/fs.PathError] or [*os.LinkError], and match one of these with [errors.Is]:
//
//   - a [syscall.Errno]: the final result. ESTALE means that an inode number no longer exists.
//   - [ErrBlocked]: an administrator has blocked the host.
//   - [ErrUnavailable]: the call had no effect and will have none. It is safe to repeat.
//   - [ErrUnknownOutcome]: the mutation may have been applied, or may still be, at most once.
//
// The last two also match the context's error or [ErrClosed] if that ended the call, and [ErrRateLimited] if the host's
// limit has delayed it. A mismatch of certificates, protocol version or cluster matches none of these, and is not retried.
//
// The client retries through failovers by itself, until Config.Timeout or the end of the context.
package client
