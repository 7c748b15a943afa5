// Package lease implements both ends of the leases under which clients cache paths. It has no I/O,
// clock or goroutine: callers pass the time and deliver the messages.
//
// A grant covers the dentry of one directory and the permission bits of its parent, or a filter of
// the parent's names in place of the dentry, with which the client answers for absent names. A client has one
// timer for all of its grants from one server, and counts it from the time at which it sent the
// renewing request. Before leased data changes, the server pushes a revocation and waits until the
// client acknowledges it or the timer expires.
//
// Replies and revocations may be processed in any order. The epoch and the revocation sequence that
// each carries let the client discard a grant that a revocation has overtaken, and detect a
// revocation that it has missed.
package lease
