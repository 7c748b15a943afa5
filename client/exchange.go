package client

import (
	"math"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// exchangePool contains plain memory, so clients and synctest bubbles can share it. It returns the exchange
// that is most likely in the CPU's cache.
var exchangePool = sync.Pool{New: func() any { return new(exchange) }}

// exchange holds one request and its response, with every message that they refer to, so that a reused
// exchange allocates nothing.
type exchange struct {
	request  pb.Request
	read     pb.Read
	session  pb.Session
	mutation pb.Mutation
	change   pb.AttributeChange
	response pb.Response
	// names is the storage of the request's names.
	names []byte
	// path is read.Path, to which resolved inodes refer.
	path string
	// condition gets its index from conditionIndexes once the partition is known.
	condition        pb.NameCondition
	conditionIndexes indexSnapshot

	method pb.Method
	// owner is the inode number that selects the partition.
	owner  uint64
	entry  *pb.RouteEntry
	leader string
	search router.LeaderSearch
	// firstSentAt is the clock's time at the first attempt, or zero before it.
	firstSentAt time.Duration
	// deadline is the clock's time at which the retries end, or zero for the first attempt.
	deadline time.Duration
	// attemptCount includes probes. overloadCount is the number of searches that ended with a refusal for overload.
	attemptCount, overloadCount int
	// mayApply is set once an attempt of the mutation has ended without a definite answer.
	mayApply bool
	// furtherSequenceCount is the number of sequences after that of session that a batch uses.
	furtherSequenceCount uint64
	// isPipelined is set while the call has other unfinished requests.
	isPipelined bool
	// wasRetried is set once the request has been sent more than once.
	wasRetried bool
	// isDeferred is set if the last search ended with STATUS_RETRY: the leader is up, and waits for something else.
	isDeferred bool
}

func (*Client) acquireExchange() *exchange { return exchangePool.Get().(*exchange) }

// releaseExchange recycles x. Of its response, only Attributes is overwritten later.
func (*Client) releaseExchange(x *exchange) {
	x.reset()
	exchangePool.Put(x)
}

func (x *exchange) reset() {
	names, attributes, nameHashes := x.names[:0], x.response.Attributes[:0], x.condition.NameHashes[:0]
	*x = exchange{}
	x.names, x.response.Attributes, x.condition.NameHashes = names, attributes, nameHashes
}

func (x *exchange) storeName(name string) []byte {
	start := len(x.names)
	x.names = append(x.names, name...)
	return x.names[start:]
}

// setRead makes x a read, and returns it for further fields.
func (x *exchange) setRead(kind pb.ReadKind, number uint64, path string) *pb.Read {
	x.method, x.owner, x.path, x.request.Read = pb.Method_METHOD_READ, number, path, &x.read
	x.read.Kind, x.read.Inode, x.read.Path = kind, number, x.storeName(path)
	return &x.read
}

// setMutation makes x a mutation, and returns it for further fields.
func (x *exchange) setMutation(kind pb.MutationKind, number uint64, name string) *pb.Mutation {
	x.method, x.owner = pb.Method_METHOD_MUTATE, number
	x.request.Mutation, x.request.Session = &x.mutation, &x.session
	x.mutation.Kind, x.mutation.Inode, x.mutation.Name = kind, number, x.storeName(name)
	return &x.mutation
}

func (x *exchange) isMutation() bool { return x.method == pb.Method_METHOD_MUTATE }

// setChange adds the selected fields of change to the mutation.
func (x *exchange) setChange(change *AttributeChange) error {
	fields, encoded := change.Fields, &x.change
	encoded.Fields, encoded.Mode, encoded.Uid, encoded.Gid = encodeFields(fields), change.Mode, change.UID, change.GID
	encoded.Size, encoded.ExpectedChangeTime, encoded.ExpectedModifyTime = change.Size, change.ExpectedChangeTime, change.ExpectedModifyTime
	if encoded.Tolerance = nil; change.Tolerance != nil {
		encoded.Tolerance = &pb.ContentsTolerance{TruncationId: change.Tolerance.TruncationID, ExtentsDigest: change.Tolerance.ExtentsDigest, Version: change.Tolerance.Version}
	}
	encoded.TurnMilliseconds = uint32(min(max(change.Turn.Milliseconds(), 0), math.MaxUint32))
	if fields&FieldAccessTime != 0 {
		encoded.AccessTime = toNanoseconds(change.AccessTime)
	}
	if fields&FieldModifyTime != 0 {
		encoded.ModifyTime = toNanoseconds(change.ModifyTime)
	}
	if fields&FieldLayout != 0 {
		if len(change.Layout) > inode.MaxValueLength {
			return syscall.E2BIG
		}
		encoded.Layout = change.Layout
	}
	x.mutation.Change = encoded
	return nil
}

// toNanoseconds clamps a time outside the years 1678 to 2262, as Linux does for the range of a file system.
func toNanoseconds(instant time.Time) int64 {
	switch {
	case instant.Before(time.Unix(0, math.MinInt64)):
		return math.MinInt64
	case instant.After(time.Unix(0, math.MaxInt64)):
		return math.MaxInt64
	}
	return instant.UnixNano()
}

// decodeEntry returns the inode of the response, or number if the response names none.
func (x *exchange) decodeEntry(number uint64) (DirEntry, error) {
	entry := DirEntry{Inode: x.response.Inode, HasAttributes: len(x.response.Attributes) > 0, Contents: decodeContentsView(x.response.Contents)}
	if entry.Inode == 0 {
		entry.Inode = number
	}
	if !entry.HasAttributes {
		entry.Attributes.Mode = inode.Type(x.response.Type).Mode()
	} else if entry.Attributes.Decode(x.response.Attributes) != nil {
		return DirEntry{}, errMalformedResponse
	}
	return entry, nil
}
