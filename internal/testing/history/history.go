// Package history runs a concurrent random workload on a file system, records every call with its result, and
// checks the record against a sequential model that shares no code with the servers.
//
// The workload is divided into subtrees, each below its own top-level directory. No operation spans two, so
// each is checked for linearizability by itself. A subtree is retired after a bounded number of operations or
// of unknown outcomes, which bounds the search.
//
// A caller creates a [Workload], calls [Workload.Run] while it injects faults, ends the faults, calls
// [Workload.ReadFinalState], and passes [Workload.GetHistory] to [Check].
package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"
)

// FormatVersion is the version of the JSON encoding of a [History].
const FormatVersion = 1

// Kind is the kind of an operation.
type Kind string

// The mutations.
const (
	KindCreate      Kind = "create"
	KindMkdir       Kind = "mkdir"
	KindSymlink     Kind = "symlink"
	KindLink        Kind = "link"
	KindUnlink      Kind = "unlink"
	KindRmdir       Kind = "rmdir"
	KindRename      Kind = "rename"
	KindChmod       Kind = "chmod"
	KindChown       Kind = "chown"
	KindTruncate    Kind = "truncate"
	KindSetLayout   Kind = "set_layout"
	KindSetXattr    Kind = "set_xattr"
	KindRemoveXattr Kind = "remove_xattr"
	KindRelease     Kind = "release"
)

// The reads. KindReadPage is one atomic page of names; KindList iterates over all pages; KindSnapshot observes
// the whole subtree at one instant.
const (
	KindLookup     Kind = "lookup"
	KindLstat      Kind = "lstat"
	KindStat       Kind = "stat"
	KindReadlink   Kind = "readlink"
	KindGetLayout  Kind = "get_layout"
	KindGetXattr   Kind = "get_xattr"
	KindListXattrs Kind = "list_xattrs"
	KindReadPage   Kind = "read_page"
	KindList       Kind = "list"
	KindSnapshot   Kind = "snapshot"
)

// IsMutation reports whether an operation of this kind can change the file system.
func (k Kind) IsMutation() bool {
	switch k {
	case KindLookup, KindLstat, KindStat, KindReadlink, KindGetLayout, KindGetXattr, KindListXattrs, KindReadPage, KindList, KindSnapshot:
		return false
	}
	return true
}

func (k Kind) isCreation() bool { return k == KindCreate || k == KindMkdir || k == KindSymlink }

// Flag modifies KindRename or KindSetXattr.
type Flag string

// FlagExclusive is RENAME_NOREPLACE or XATTR_CREATE; FlagExisting is RENAME_EXCHANGE or XATTR_REPLACE.
const (
	FlagExclusive Flag = "exclusive"
	FlagExisting  Flag = "existing"
)

const (
	// XattrName is the only extended attribute that the workload uses.
	XattrName = "user.history"
	// UnprivilegedID is the uid and the gid of a caller with Input.IsUnprivileged.
	UnprivilegedID = 1000
)

// Location is Path relative to the inode Base. An empty Path is Base itself. If Base is zero, Path is
// absolute, and its first component is the root of the subtree.
type Location struct {
	Base uint64 `json:"base,omitzero"`
	Path string `json:"path,omitzero"`
}

// Input is the arguments of an operation.
type Input struct {
	Kind Kind `json:"kind"`
	Location
	// Destination is the new name of a rename or a link.
	Destination Location `json:"destination,omitzero"`
	Flag        Flag     `json:"flag,omitzero"`
	// Number is a mode, a uid, a size, a page limit, or the inode that an unlink retains.
	Number uint64 `json:"number,omitzero"`
	// Value is a link target, a layout, an extended attribute, or the name after which a page starts.
	Value          string `json:"value,omitzero"`
	IsUnprivileged bool   `json:"is_unprivileged,omitzero"`
}

// Outcome classifies a result.
type Outcome string

// The outcomes.
const (
	// OutcomeDone is success or an errno.
	OutcomeDone Outcome = "done"
	// OutcomeUnavailable claims that the operation had no effect and will have none.
	OutcomeUnavailable Outcome = "unavailable"
	// OutcomeUnknown means that the mutation may apply at any later time, at most once.
	OutcomeUnknown Outcome = "unknown"
	// OutcomeInvalid is an error that the API does not allow. It fails the check.
	OutcomeInvalid Outcome = "invalid"
)

// Attributes are the fields of an inode that the model predicts.
type Attributes struct {
	// Mode includes the type bits.
	Mode      uint32 `json:"mode"`
	UID       uint32 `json:"uid,omitzero"`
	LinkCount uint32 `json:"link_count"`
	Size      uint64 `json:"size,omitzero"`
	// Parent is the parent of a directory, or zero if the target does not report it.
	Parent uint64 `json:"parent,omitzero"`
}

// Entry is one entry of a listing.
type Entry struct {
	Name  string `json:"name"`
	Inode uint64 `json:"inode"`
	// Type holds the type bits of the mode.
	Type uint32 `json:"type"`
	// Attributes are those of the inode at some instant of the call, or zero.
	Attributes Attributes `json:"attributes,omitzero"`
}

// SnapshotRead is one read of a copy of the file system.
type SnapshotRead struct {
	Input  Input  `json:"input"`
	Output Output `json:"output"`
}

// Output is the result of an operation. An Inode or Attributes that is zero is not checked.
type Output struct {
	Outcome    Outcome       `json:"outcome"`
	Errno      syscall.Errno `json:"errno,omitzero"`
	Error      string        `json:"error,omitzero"`
	Inode      uint64        `json:"inode,omitzero"`
	Attributes Attributes    `json:"attributes,omitzero"`
	Value      string        `json:"value,omitzero"`
	Entries    []Entry       `json:"entries,omitzero"`
	HasMore    bool          `json:"has_more,omitzero"`
	// Reads are the result of KindSnapshot.
	Reads []SnapshotRead `json:"reads,omitzero"`
	// RouteVersion is that of the target after the call.
	RouteVersion uint64 `json:"route_version,omitzero"`
}

// IsSuccess reports whether the operation is known to have succeeded.
func (o *Output) IsSuccess() bool { return o.Outcome == OutcomeDone && o.Errno == 0 }

// Target is one client of the file system. It must be safe for concurrent use.
type Target interface {
	// Execute returns one output for each input. Several inputs are a batch: they have the same Base, and the
	// same Kind, which is KindCreate, KindUnlink or KindStat.
	Execute(ctx context.Context, inputs []Input) []Output
}

// PausableTarget is a Target whose process can be suspended. A call counts as begun only after WaitUntilReady.
type PausableTarget interface {
	Target
	WaitUntilReady()
}

// Operation is one recorded call.
type Operation struct {
	// Target is an index into Config.Targets.
	Target int `json:"target"`
	// CallOrder and ReturnOrder are positions in the total order of all calls and returns.
	CallOrder   int64 `json:"call_order"`
	ReturnOrder int64 `json:"return_order"`
	// CallTime and ReturnTime are relative to History.StartTime.
	CallTime   time.Duration `json:"call_time"`
	ReturnTime time.Duration `json:"return_time"`
	Input      Input         `json:"input"`
	Output     Output        `json:"output"`
}

// String formats the operation as one line.
func (o *Operation) String() string {
	input, _ := json.Marshal(o.Input) // neither type has a field that can fail to encode
	output, _ := json.Marshal(o.Output)
	return fmt.Sprintf("[%d, %d] %v..%v target %d %s -> %s", o.CallOrder, o.ReturnOrder, o.CallTime, o.ReturnTime, o.Target, input, output)
}

// Subtree is the operations on one top-level directory, in the order in which they returned.
type Subtree struct {
	Name  string `json:"name"`
	Inode uint64 `json:"inode"`
	// HasFinalState is set once every inode of the subtree has been read after its last mutation.
	HasFinalState bool         `json:"has_final_state"`
	Operations    []*Operation `json:"operations"`
}

// History is the record of a workload.
type History struct {
	Version   int       `json:"version"`
	StartTime time.Time `json:"start_time"`
	// MinRetention is the time for which a retained inode must outlive the call that retained it.
	MinRetention time.Duration `json:"min_retention"`
	// HasSystemCalls is set if the operations passed through the kernel.
	HasSystemCalls bool       `json:"has_system_calls,omitempty"`
	Subtrees       []*Subtree `json:"subtrees"`
}

// Write encodes the history as JSON.
func (h *History) Write(writer io.Writer) error { return json.NewEncoder(writer).Encode(h) }

// Read decodes what [History.Write] wrote.
func Read(reader io.Reader) (*History, error) {
	var history History
	if err := json.NewDecoder(reader).Decode(&history); err != nil {
		return nil, fmt.Errorf("decode history: %w", err)
	}
	if history.Version != FormatVersion {
		return nil, fmt.Errorf("history has format version %d, expected %d", history.Version, FormatVersion)
	}
	for _, subtree := range history.Subtrees {
		if subtree == nil || slices.Contains(subtree.Operations, nil) {
			return nil, errors.New("history has a null subtree or operation")
		}
	}
	return &history, nil
}

// Statistics count operations.
type Statistics struct {
	// AcknowledgedCount counts the operations with OutcomeDone, and MutationCount the successful mutations.
	AcknowledgedCount int `json:"acknowledged_count"`
	MutationCount     int `json:"mutation_count"`
	UnavailableCount  int `json:"unavailable_count"`
	UnknownCount      int `json:"unknown_count"`
}

// Add adds the counts of other.
func (s *Statistics) Add(other Statistics) {
	s.AcknowledgedCount += other.AcknowledgedCount
	s.MutationCount += other.MutationCount
	s.UnavailableCount += other.UnavailableCount
	s.UnknownCount += other.UnknownCount
}

func (s *Statistics) addOperation(operation *Operation) {
	switch operation.Output.Outcome {
	case OutcomeDone:
		s.AcknowledgedCount++
		if operation.Output.Errno == 0 && operation.Input.Kind.IsMutation() {
			s.MutationCount++
		}
	case OutcomeUnavailable:
		s.UnavailableCount++
	case OutcomeUnknown:
		s.UnknownCount++
	}
}
