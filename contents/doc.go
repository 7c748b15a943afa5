// Package contents reads and writes the bytes of files. They are in immutable objects of an [object.Store], and the metadata
// maps each range of a file to an object.
//
// A read returns the bytes of one committed version, plus the buffered writes of this [FileSystem], or an error. A write is
// buffered. Other clients see it after its commit, which follows at [File.Sync], [File.Close] or after Config.CommitDelay.
//
// Commits run in the background, and continue through outages of the cluster. So a call that waits for one, or for buffer
// space, has no timeout but that of its context. Errors match a syscall.Errno, client.ErrUnavailable, client.ErrUnknownOutcome
// or the error of the context. All methods may be called concurrently.
package contents
