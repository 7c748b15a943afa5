package transaction

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

const (
	partitionCount = 3
	rangeSize      = 100_000
	// latency is the duration of a commit, of a revocation, and of each direction of a call.
	latency        = time.Millisecond
	requestTimeout = 700 * time.Millisecond
	// searchTimeout is when the router gives up on a partition without a leader.
	searchTimeout = time.Second
)

var dispositionNames = map[partition.Disposition]string{
	partition.Done: "done", partition.Locked: "locked", partition.Outdated: "outdated", partition.NeedsTransaction: "needs transaction",
	partition.NeedsRelease: "needs release", partition.NotOpen: "not open",
}

// cluster is a file system of real partitions and executors, without Raft or a network. It implements Peers, and runs in virtual time.
type cluster struct {
	t        *testing.T
	ctx      context.Context
	tasks    sync.WaitGroup
	replicas [partitionCount + 1]*testReplica

	mutex sync.Mutex
	// nextPlacement is the partition of new directories.
	nextPlacement uint64
	events        []event
}

type event struct {
	time time.Time
	text string
}

// testReplica implements Replica.
type testReplica struct {
	*cluster
	id       uint64
	executor *Executor

	stateMutex    sync.RWMutex
	state         *partition.Partition
	entry         partition.Entry
	applied       chan struct{}
	recoveryCount uint64
	isLost        bool
}

func newCluster(ctx context.Context, t *testing.T) *cluster {
	c := &cluster{t: t, ctx: ctx}
	for id := uint64(1); id <= partitionCount; id++ {
		r := &testReplica{cluster: c, id: id, state: partition.New(), entry: partition.Entry{Term: 1}, applied: make(chan struct{})}
		r.executor, c.replicas[id] = NewExecutor(id, r, c, time.Now), r
		_, _ = r.Commit(&pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: 1, Start: (id-1)*rangeSize + inode.Root, AllocationLimit: id*rangeSize + inode.Root}})
	}
	return c
}

func (c *cluster) recordEvent(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.events = append(c.events, event{time.Now(), fmt.Sprintf(format, arguments...)})
}

func (c *cluster) countIntents() (count int) {
	for _, r := range c.replicas[1:] {
		r.executor.inspect(func(state *partition.Partition) {
			for range state.Intents() {
				count++
			}
		})
	}
	return count
}

func (c *cluster) FindOwner(number uint64) uint64 { return (number + rangeSize - 1) / rangeSize }
func (c *cluster) RefreshRoute(context.Context)   {}
func (c *cluster) ReportRefusal(Placement, bool)  {}

func (c *cluster) ChoosePartition(request PlacementRequest) (Placement, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !request.IsDirectory {
		return Placement{PartitionID: request.PartitionID}, nil
	}
	return Placement{PartitionID: cmp.Or(c.nextPlacement, request.PartitionID)}, nil
}

func (c *cluster) Call(ctx context.Context, partitionID uint64, request *pb.TransactionRequest) (*pb.Response, error) {
	r := c.replicas[partitionID]
	if r.checkIsLost() {
		return nil, cmp.Or(clock.Sleep(ctx, searchTimeout), context.DeadlineExceeded)
	}
	time.Sleep(latency)
	serverContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := r.serve(serverContext, request.CloneVT())
	if err != nil {
		response = &pb.Response{Status: pb.Status_STATUS_RETRY, Message: err.Error()}
	}
	return response, clock.Sleep(ctx, latency)
}

// serve does what the server does with a request of another partition.
func (r *testReplica) serve(ctx context.Context, request *pb.TransactionRequest) (response *pb.Response, err error) {
	var outcome partition.Outcome
	response = &pb.Response{}
	fetchKey := func(key *pb.LeaseKey) (fetched *pb.Fetched) {
		view, fetched := r.LockState().NewView(), &pb.Fetched{}
		defer r.UnlockState()
		fetched.IsUnavailable = view.Fetch(key, fetched) != partition.Done
		return fetched
	}
	if resolve := cmp.Or(request.EarlierResolve, request.Resolve); resolve != nil {
		_, _ = r.Commit(&pb.PartitionCommand{Resolve: resolve})
		response.ResolvedCount = 1
	}
	switch {
	case request.Prepare != nil && r.executor.IsPrepareDirect(request):
		outcome, err = r.Commit(&pb.PartitionCommand{Prepare: request.Prepare})
		r.executor.FinishPrepare(request, &outcome)
	case request.Prepare != nil:
		outcome, err = r.executor.Prepare(ctx, request)
	case request.Claim != nil:
		outcome.Disposition = r.executor.ClaimKeys(ctx, request.Claim)
	case request.Query != nil:
		response.Participants, err = r.executor.Query(ctx, request.Query)
	case request.Fetch != nil:
		r.recordEvent("p%d: fetch", r.id)
		outcome.Disposition = r.executor.RepeatWhileLocked(ctx, request.Fetch.Parent, func() partition.Disposition {
			fetched := fetchKey(request.Fetch)
			response.Attributes, response.HasMore, response.Inode, response.Type = fetched.Attributes, fetched.HasEntries, fetched.Inode, fetched.Type
			if fetched.IsUnavailable {
				return partition.Locked
			}
			return partition.Done
		})
	case len(request.Fetches) > 0:
		r.recordEvent("p%d: fetch %d keys", r.id, len(request.Fetches))
		for _, key := range request.Fetches {
			response.Fetched = append(response.Fetched, fetchKey(key))
		}
	}
	response.IntentIndex, response.Inode = outcome.IntentIndex, cmp.Or(response.Inode, outcome.Result.Inode)
	if outcome.Disposition != partition.Done {
		response.Status = pb.Status_STATUS_CONFLICT
	}
	return response, err
}

func (r *testReplica) update(change func()) {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	change()
}

func (r *testReplica) checkIsLost() bool {
	r.stateMutex.RLock()
	defer r.stateMutex.RUnlock()
	return r.isLost
}

func (r *testReplica) GetServingTerm() uint64 {
	r.stateMutex.RLock()
	defer r.stateMutex.RUnlock()
	return r.entry.Term
}

func (r *testReplica) DecideQuota(*partition.QuotaWait) namespace.Decision {
	return namespace.Decision{}
}

func (r *testReplica) StartQuotaWork() <-chan struct{} { return nil }

func (r *testReplica) GetApplySignal() <-chan struct{} {
	r.stateMutex.RLock()
	defer r.stateMutex.RUnlock()
	return r.applied
}

func (r *testReplica) LockState() *partition.Partition {
	r.stateMutex.RLock()
	return r.state
}

func (r *testReplica) UnlockState()                                  { r.stateMutex.RUnlock() }
func (r *testReplica) GetRecoveryCount() uint64                      { return r.recoveryCount }
func (r *testReplica) IsFull() bool                                  { return false }
func (r *testReplica) WaitReadBarrier(context.Context) error         { return nil }
func (r *testReplica) WaitForLeases(context.Context) (uint64, error) { return r.GetServingTerm(), nil }
func (r *testReplica) Spawn(task func(context.Context))              { r.tasks.Go(func() { task(r.ctx) }) }

func (r *testReplica) SpawnMutation(task func(context.Context)) bool {
	r.Spawn(task)
	return true
}

func (r *testReplica) Commit(commands ...*pb.PartitionCommand) (outcome partition.Outcome, err error) {
	time.Sleep(latency)
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	r.entry.Index, r.entry.Time = r.entry.Index+1, time.Now().UnixNano()
	r.state.BeginEntry(r.entry)
	var descriptions []string
	for _, command := range commands {
		command.RecoveryCount = r.recoveryCount
		partition.SetVersion(command, schema.Version3)
		encoded, err := command.MarshalVT()
		assert.NoError(r.t, err)
		outcome, err = new(partition.Applier).Apply(r.state, r.entry, encoded)
		assert.NoError(r.t, err)
		descriptions = append(descriptions, describeCommand(command))
	}
	r.recordEvent("p%d: %s: %s", r.id, strings.Join(descriptions, " + "), dispositionNames[outcome.Disposition])
	close(r.applied)
	r.applied = make(chan struct{})
	return outcome, nil
}

func describeCommand(command *pb.PartitionCommand) string {
	description := strings.ToLower(strings.TrimPrefix(command.Kind.String(), "COMMAND_KIND_"))
	if command.Resolve != nil && command.Resolve.CommittedIntentIndex == 0 {
		description = "abort"
	}
	if count := len(command.Decision.GetBatchedResults()); count > 0 {
		description += fmt.Sprintf(" of %d", count+1)
	}
	if command.CheckedTerm != 0 {
		description += fmt.Sprintf(" checked in term %d", command.CheckedTerm)
	}
	return description
}

func (r *testReplica) CompleteProposals(proposals []multiraft.Proposal, outcomes []partition.Outcome) {
	for index, proposal := range proposals {
		proposal.(*testProposal).complete(&outcomes[index])
	}
}

func (r *testReplica) RevokeEdges(ctx context.Context, keys []*pb.LeaseKey) (*pb.EdgeRelease, func(), error) {
	release := &pb.EdgeRelease{FlushedRecoveryCount: r.recoveryCount}
	r.executor.inspect(func(state *partition.Partition) {
		for _, key := range keys {
			for record := range state.EdgeRecords(key) {
				release.Records = append(release.Records, record)
			}
		}
	})
	_ = clock.Sleep(ctx, 5*latency) // A prepare that was sent in parallel commits meanwhile.
	r.recordEvent("p%d: revoke %d records while %d intents are held", r.id, len(release.Records), r.countIntents())
	for _, record := range release.Records {
		if r.replicas[record.Holder].checkIsLost() {
			return nil, nil, fmt.Errorf("%w: partition %d does not answer", ErrRetry, record.Holder)
		}
	}
	return release, func() { r.recordEvent("p%d: resume registrations", r.id) }, nil
}

// testProposal is a request of a client.
type testProposal struct {
	Mutation
	replica *testReplica
	result  chan string
}

func (p *testProposal) Command() []byte { return nil }
func (p *testProposal) Fail(err error)  { p.result <- err.Error() }

// execute does what the server does with a mutation, and returns the result or the error.
func (p *testProposal) execute() string {
	p.Proposal = p
	if x := p.replica.executor; x.IsDirect(p.Mutation.Command.Mutation) || x.Submit(&p.Mutation) {
		outcome, _ := p.replica.Commit(&p.Mutation.Command)
		p.complete(&outcome)
	}
	return <-p.result
}

func (p *testProposal) complete(outcome *partition.Outcome) {
	switch {
	case !p.replica.executor.Finish(&p.Mutation, outcome):
	case outcome.Result.Errno != 0:
		p.result <- outcome.Result.Errno.Error()
	default:
		p.result <- dispositionNames[outcome.Disposition]
	}
}
