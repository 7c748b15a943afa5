package client

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A walk takes directories and symbolic links from hints, and the next request carries those edges to a leader that
// checks them. No result of a call comes from an edge that was not checked. See journal/checked-paths.md.

const (
	// maxRefusalCount is the number of refusals after which a call uses no hint.
	maxRefusalCount = 2
	// typicalEdgesSize holds the edges of most paths.
	typicalEdgesSize = 128
	// The wait for fileSystemState.walkTurn doubles from minWalkTurnWait to maxWalkTurnWait. An attempt with hints follows each.
	minWalkTurnWait = 250 * time.Millisecond
	maxWalkTurnWait = 4 * time.Second
)

// errPathRefused means that a request had no effect, and that the call must resolve its paths again.
var errPathRefused = errors.New("a cached path was refused")

// errPathUnverified is a refusal without a failed edge: the partition of an ancestor has not granted its copy in time.
var errPathUnverified = fmt.Errorf("%w, because the partition of an ancestor directory has not confirmed it", errPathRefused)

// errSearchDenied is a refusal of the caller. The hints are current, and other users of the client may depend on them.
var errSearchDenied = fmt.Errorf("%w, because the caller may not search one of its directories", errPathRefused)

// assumedEdges are the hints that a call has used since its last request.
type assumedEdges struct {
	encoded []byte
	count   int
}

// runWithHints runs call, which resolves paths and sends the requests for them, and repeats it after a refusal. No walk
// outside of it or runBatchWithHints uses a hint. If it is nested, the outermost repeats.
func (o *operation) runWithHints(call func() error) error {
	if o.isRepeatable {
		return call()
	}
	var err error
	var deadline time.Duration
	for refusalCount, turnWait := 0, minWalkTurnWait; ; refusalCount++ {
		usesHints, hasTurn := refusalCount < maxRefusalCount, false
		if !usesHints && errors.Is(err, errPathUnverified) {
			// That partition may be overloaded, and a walk goes there. So only one call of the client walks at a time.
			if o.hasRepetitionTimedOut(&deadline) {
				return newAbandonedError(false, err, nil)
			}
			hasTurn = o.waitForWalkTurn(min(turnWait, deadline-o.client.clock.Now()))
			usesHints, turnWait = !hasTurn, min(2*turnWait, maxWalkTurnWait)
		}
		o.isRepeatable, o.usesHints, o.sharesLookups = true, usesHints, true
		if err = call(); hasTurn {
			<-o.walkTurn
		}
		hasUncheckedEdges := o.endHints()
		if hasUncheckedEdges {
			refusalCount, err = maxRefusalCount, nil // The call has ended without a request, as for ELOOP.
		} else if errors.Is(err, errSearchDenied) {
			refusalCount = maxRefusalCount
		} else if !errors.Is(err, errPathRefused) {
			return err
		}
		o.lastParent = resolvedParent{}
	}
}

// waitForWalkTurn reports whether the call holds walkTurn.
func (o *operation) waitForWalkTurn(timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case o.walkTurn <- struct{}{}:
		return true
	case <-timer.C:
	case <-o.ctx.Done():
	}
	return false
}

func (o *operation) endHints() (hasUncheckedEdges bool) {
	hasUncheckedEdges = o.edges.count > 0
	o.isRepeatable, o.usesHints, o.sharesLookups, o.edges = false, false, false, assumedEdges{}
	return hasUncheckedEdges
}

// batchRunner is runPipeline or runMutations.
type batchRunner func(count int, prepare func(index int, x *exchange) error, finish func(index int, x *exchange, err error))

// runBatchWithHints is runWithHints for each element of run.
func (o *operation) runBatchWithHints(run batchRunner, indexes []int, prepare func(index int, x *exchange) error, finish func(index int, x *exchange, err error)) {
	for refusalCount := 0; len(indexes) > 0; refusalCount++ {
		var refused []int
		run(len(indexes), func(position int, x *exchange) error {
			o.isRepeatable, o.usesHints = true, refusalCount < maxRefusalCount
			err := prepare(indexes[position], x)
			if err == nil {
				o.attachEdges(x)
			}
			// After errIndirect, the element starts again as a call of its own.
			if o.endHints() && !errors.Is(err, errIndirect) {
				return errPathRefused
			}
			return err
		}, func(position int, x *exchange, err error) {
			if errors.Is(err, errPathRefused) {
				refused = append(refused, indexes[position])
			} else {
				finish(indexes[position], x, err)
			}
		})
		indexes, o.lastParent = refused, resolvedParent{}
	}
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// attachEdges makes x carry the assumed edges. The call can then end only with its result.
func (o *operation) attachEdges(x *exchange) {
	if o.edges.count > 0 {
		x.request.Edges, o.edges = o.edges.encoded, assumedEdges{}
	}
}

// assumeEdge returns the hint for the first of components, and appends it to the assumed edges.
func (o *operation) assumeEdge(directory uint64, components string, policy symlinkPolicy) (found hint, isAssumed bool) {
	name, _, hasRest := strings.Cut(components, "/")
	// Only a request for directory checks its generation.
	if !o.usesHints || o.edges.count == edge.MaxCount || !hasRest && policy == keepSymlink || o.options.getGeneration(directory) != 0 {
		return hint{}, false
	}
	found, exists := o.hints.find(directory, name)
	required := hintLastDirectory
	if found.target != "" {
		required = followSymlink
	}
	if !exists || !hasRest && policy&required == 0 {
		return hint{}, false
	}
	o.appendEdge(directory, name, found.child)
	return found, true
}

// countAssumableEdges returns how many of components assumeEdge would take from hints, if they are directories.
func (o *operation) countAssumableEdges(directory uint64, components string, policy symlinkPolicy) int {
	if !o.usesHints || o.hints.generationSize == 0 || o.options.getGeneration(directory) != 0 {
		return 0
	}
	count := strings.Count(components, "/")
	if policy&hintLastDirectory != 0 && policy&expectDirectory != 0 {
		count++
	}
	return min(count, edge.MaxCount-o.edges.count)
}

func (o *operation) appendEdge(directory uint64, name string, child uint64) {
	if o.edges.encoded == nil {
		o.edges.encoded = make([]byte, 0, typicalEdgesSize)
	}
	o.edges = assumedEdges{edge.Append(o.edges.encoded, directory, name, child), o.edges.count + 1}
	o.client.counters.cacheHits.Add(1)
}

// checkEdgeResponse returns errPathRefused, and drops the failed hint, unless the response of x says that its edges hold.
func (o *operation) checkEdgeResponse(x *exchange) error {
	response := &x.response
	switch {
	case len(x.request.Edges) == 0:
		return nil
	case x.isMutation():
		// Any other result is that of an attempt whose edges held. A batch has a result for each element.
		if response.FailedEdge == 0 || !isCancelled(response) && (x.mayApply || response.Status != pb.Status_STATUS_REDIRECT) {
			return nil
		}
	case response.Status == pb.Status_STATUS_OK || response.Status == pb.Status_STATUS_INDIRECT:
		if response.EdgesChecked || response.IsHint {
			return nil
		}
	case response.Status != pb.Status_STATUS_PATH_REFUSED:
		return nil
	}
	if response.IsSearchDenied {
		return errSearchDenied
	}
	if !o.dropFailedHint(x) && response.FailedEdge != 0 {
		return errPathUnverified
	}
	return errPathRefused
}

func (o *operation) dropFailedHint(x *exchange) (hasDropped bool) {
	return !x.response.IsSearchDenied && o.dropHints(x, func(index int, _ edge.Edge) bool { return index == int(x.response.FailedEdge)-1 })
}

// dropHintsToPartition drops the hints that have led x to its partition, which a stale one must not tie the path to. It keeps
// those within the partition: only that could replace them, and calls to other partitions need them.
func (o *operation) dropHintsToPartition(x *exchange) (hasDropped bool) {
	route := o.route.Load()
	return o.dropHints(x, func(_ int, assumed edge.Edge) bool {
		return route.Lookup(assumed.Child).GetPartitionId() == x.entry.PartitionId && route.Lookup(assumed.Parent).GetPartitionId() != x.entry.PartitionId
	})
}

func (o *operation) dropHints(x *exchange, isDropped func(index int, assumed edge.Edge) bool) (hasDropped bool) {
	edges, _ := edge.Decode(nil, x.request.Edges) // The client has encoded them.
	for index, assumed := range edges {
		if isDropped(index, assumed) {
			o.hints.drop(assumed.Parent, string(assumed.Name))
			hasDropped = true
		}
	}
	return hasDropped
}

// updateHints records what the final response of x shows. Only a cluster that checks edges returns resolved inodes.
func (o *operation) updateHints(x *exchange) {
	response, mutation := &x.response, &x.mutation
	directory, rest := x.read.Inode, x.path
	for index, child := range response.ResolvedInodes {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		switch isLast := index == len(response.ResolvedInodes)-1; {
		case (lastComponent{name: name}).isSpecial():
		case !isLast || inode.Type(response.Type) == inode.TypeDirectory:
			o.hints.put(directory, name, hint{child: child})
		case inode.Type(response.Type) == inode.TypeSymlink && len(response.Value) > 0:
			o.hints.put(directory, name, hint{child: child, target: string(response.Value)})
		}
		directory = child
	}
	if len(response.ResolvedInodes) > 0 && !o.checksEdges.Load() {
		o.checksEdges.Store(true)
	}
	if response.Status != pb.Status_STATUS_OK || response.Errno != 0 || !o.checksEdges.Load() {
		return
	}
	switch mutation.Kind {
	case pb.MutationKind_MUTATION_KIND_CREATE:
		if inode.TypeOf(mutation.Mode) == inode.TypeDirectory && response.Inode != 0 {
			o.hints.put(mutation.Inode, string(mutation.Name), hint{child: response.Inode})
		}
	case pb.MutationKind_MUTATION_KIND_RENAME:
		o.hints.drop(mutation.NewParent, string(mutation.NewName))
		fallthrough
	case pb.MutationKind_MUTATION_KIND_UNLINK, pb.MutationKind_MUTATION_KIND_RMDIR:
		o.hints.drop(mutation.Inode, string(mutation.Name))
	}
}
