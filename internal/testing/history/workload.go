package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	// A subtree is retired at either limit. Each unknown outcome multiplies the cost of its check.
	maxSubtreeOperations      = 200
	maxSubtreeUnknownOutcomes = 2
	// retryDelay follows a call that gave up.
	retryDelay           = 50 * time.Millisecond
	finalReadParallelism = 16
	// meanBurstLength is the mean count of a worker's actions in one burst.
	meanBurstLength = 4
)

// Config describes a workload. Only Targets is required.
type Config struct {
	// Targets are clients of one file system, with the credentials of root.
	Targets []Target
	Seed    uint64
	// NamePrefix starts the names of the subtrees in the root directory. The default derives from Seed.
	NamePrefix string
	// GroupCount is the count of subtrees in use at a time, 4 by default. Raise it to raise the load.
	GroupCount int
	// GroupSize is the count of workers that share a subtree, 3 by default. The cost of the check is
	// exponential in it.
	GroupSize int
	// BurstInterval, if set, makes the workers run a few calls each at every multiple of it, so that calls
	// overlap even at a low rate. By default they never pause.
	BurstInterval time.Duration
	// MinRetention is History.MinRetention. The default, 45 s, suits the default configuration of a server.
	MinRetention time.Duration
	// SystemCallsOnly limits the workload to what a [MountTarget] can execute.
	SystemCallsOnly bool
}

// Workload generates and records operations.
type Workload struct {
	config    Config
	startTime time.Time
	// skippedPauseBudget, while positive, makes the workers continue instead of waiting for the next burst.
	skippedPauseBudget atomic.Int64

	mutex      sync.Mutex
	order      int64
	nameCount  int
	runCount   uint64
	subtrees   []*activeSubtree
	statistics Statistics
}

// activeSubtree is a Subtree with what the generator knows of it. Workload.mutex guards it.
type activeSubtree struct {
	Subtree
	// estimate results from applying the mutations in the order in which they returned. It steers the
	// generator toward calls that succeed, and plays no part in the check.
	estimate     *state
	unknownCount int
	// created holds every file and directory that the estimate has had.
	created  []node
	retained map[uint64]bool
}

// workerGroup is the workers that share a subtree. Workload.mutex guards it.
type workerGroup struct {
	subtree     *activeSubtree
	isReplacing bool
}

// NewWorkload returns a workload that has not run.
func NewWorkload(config Config) (*Workload, error) {
	if len(config.Targets) == 0 {
		return nil, errors.New("Config.Targets is empty")
	}
	if config.GroupCount < 0 || config.GroupSize < 0 || config.BurstInterval < 0 {
		return nil, fmt.Errorf("Config.GroupCount (%d), GroupSize (%d) and BurstInterval (%v) must not be negative",
			config.GroupCount, config.GroupSize, config.BurstInterval)
	}
	config.NamePrefix = cmp.Or(config.NamePrefix, fmt.Sprintf("history-%d", config.Seed))
	config.GroupCount, config.GroupSize = cmp.Or(config.GroupCount, 4), cmp.Or(config.GroupSize, 3)
	config.MinRetention = cmp.Or(config.MinRetention, 45*time.Second)
	return &Workload{config: config, startTime: time.Now()}, nil
}

// Run generates operations until ctx ends, and then waits for the calls in progress, which only the timeouts
// of the targets bound. It may be called again, and then uses new subtrees.
func (w *Workload) Run(ctx context.Context) {
	w.mutex.Lock()
	w.runCount++
	runCount := w.runCount
	w.mutex.Unlock()
	var workers sync.WaitGroup
	for groupIndex := range w.config.GroupCount {
		group := new(workerGroup)
		for member := range w.config.GroupSize {
			index := groupIndex*w.config.GroupSize + member
			random := rand.New(rand.NewPCG(w.config.Seed, runCount<<32|uint64(index)))
			workers.Go(func() { w.runWorker(ctx, group, index%len(w.config.Targets), random) })
		}
	}
	workers.Wait()
}

func (w *Workload) runWorker(ctx context.Context, group *workerGroup, target int, random *rand.Rand) {
	callContext := context.WithoutCancel(ctx)
	for ctx.Err() == nil {
		delay := retryDelay
		if subtree := w.acquireSubtree(callContext, group, target); subtree != nil {
			g := generator{Workload: w, ctx: callContext, subtree: subtree, target: target, random: random}
			if g.runAction() {
				if delay = 0; w.config.BurstInterval > 0 && random.IntN(meanBurstLength) == 0 && w.skippedPauseBudget.Add(-1) < 0 {
					delay = w.GetTimeUntilBurst()
				}
			}
		}
		if delay > 0 {
			_ = clock.Sleep(ctx, delay) // the loop checks ctx
		}
	}
}

// GetTimeUntilBurst returns the time until the next multiple of Config.BurstInterval, which must be set.
func (w *Workload) GetTimeUntilBurst() time.Duration {
	return w.config.BurstInterval - time.Since(w.startTime)%w.config.BurstInterval
}

// acquireSubtree returns the subtree of a group, after replacing a retired one. It returns nil if there is none now.
func (w *Workload) acquireSubtree(ctx context.Context, group *workerGroup, target int) *activeSubtree {
	w.mutex.Lock()
	current := group.subtree
	if current != nil && (len(current.Operations) >= maxSubtreeOperations || current.unknownCount >= maxSubtreeUnknownOutcomes) {
		current = nil
	}
	mustReplace := current == nil && !group.isReplacing
	if mustReplace {
		group.isReplacing = true
		w.nameCount++
	}
	name := fmt.Sprintf("%s-%d", w.config.NamePrefix, w.nameCount)
	w.mutex.Unlock()
	if !mustReplace {
		return current
	}
	current = w.createSubtree(ctx, name, target)
	w.mutex.Lock()
	group.subtree, group.isReplacing = current, false
	w.mutex.Unlock()
	if current != nil {
		// Two chains of directories are the least that two moves need to form a cycle of ancestors.
		for _, path := range []string{"a", "b", "a/a", "b/b"} {
			input := Input{Kind: KindMkdir, Location: Location{Path: "/" + name + "/" + path}, Number: rootMode}
			if w.execute(ctx, current, target, input)[0].Outcome != OutcomeDone {
				break
			}
		}
	}
	return current
}

func (w *Workload) createSubtree(ctx context.Context, name string, target int) *activeSubtree {
	w.waitForTarget(target)
	output := w.config.Targets[target].Execute(ctx, []Input{{Kind: KindMkdir, Location: Location{Path: "/" + name}, Number: rootMode}})[0]
	if output.Outcome == OutcomeUnavailable || output.Outcome == OutcomeUnknown {
		return nil
	}
	subtree := &activeSubtree{
		Subtree: Subtree{Name: name, Inode: output.Inode}, estimate: &state{tree: newTree(output.Inode)}, retained: map[uint64]bool{},
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.subtrees = append(w.subtrees, subtree)
	if !output.IsSuccess() {
		// The name is new, so no errno is correct.
		output.Outcome = OutcomeInvalid
		subtree.Operations = []*Operation{{Target: target, Input: Input{Kind: KindMkdir, Location: Location{Path: "/" + name}}, Output: output}}
		return nil
	}
	return subtree
}

func (w *Workload) waitForTarget(target int) {
	if pausable, isPausable := w.config.Targets[target].(PausableTarget); isPausable {
		pausable.WaitUntilReady()
	}
}

func (w *Workload) takeTimestamp() (order int64, elapsed time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.order++
	return w.order, time.Since(w.startTime)
}

// execute makes one call, which is a batch if it has several inputs, and records it.
func (w *Workload) execute(ctx context.Context, subtree *activeSubtree, target int, inputs ...Input) []Output {
	w.waitForTarget(target)
	callOrder, callTime := w.takeTimestamp()
	outputs := w.config.Targets[target].Execute(ctx, inputs)
	returnOrder, returnTime := w.takeTimestamp()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, input := range inputs {
		operation := &Operation{target, callOrder, returnOrder, callTime, returnTime, input, outputs[index]}
		w.statistics.addOperation(operation)
		subtree.addOperation(operation)
	}
	return outputs
}

func (s *activeSubtree) addOperation(operation *Operation) {
	s.Operations = append(s.Operations, operation)
	if operation.Output.Outcome == OutcomeUnknown {
		s.unknownCount++
	}
	if !operation.Output.IsSuccess() || !operation.Input.Kind.IsMutation() {
		return
	}
	c, err := newCall(operation, len(s.Operations))
	if err != nil {
		return // Check reports it
	}
	estimate := s.estimate
	for _, next := range c.getSteps() {
		results := new(model).applyStep(estimate, next)
		if len(results) == 0 {
			return
		}
		estimate = results[0]
	}
	s.estimate = estimate
	if created := estimate.tree.getNode(c.id); created != nil && created.getType() != syscall.S_IFLNK {
		s.created = append(s.created, *created)
	}
}

// GetStatistics counts the operations so far. It may be called during Run.
func (w *Workload) GetStatistics() Statistics {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.statistics
}

// GetHistory returns the operations that have returned. It must not be called during Run.
func (w *Workload) GetHistory() *History {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	history := &History{Version: FormatVersion, StartTime: w.startTime, MinRetention: w.config.MinRetention, HasSystemCalls: w.config.SystemCallsOnly}
	for _, subtree := range w.subtrees {
		history.Subtrees = append(history.Subtrees, new(subtree.Subtree))
	}
	return history
}

// ReadFinalState reads and records every inode of every subtree, so that the check covers each acknowledged
// mutation. It repeats a read that is unavailable, and fails when ctx ends. It must not be called during Run.
func (w *Workload) ReadFinalState(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(finalReadParallelism)
	for index, subtree := range w.listSubtrees() {
		group.Go(func() error {
			reader := treeReader{ctx: ctx, readsLayouts: !w.config.SystemCallsOnly, execute: func(input Input) Output {
				return w.execute(ctx, subtree, index%len(w.config.Targets), input)[0]
			}}
			reader.readInode("/"+subtree.Name, syscall.S_IFDIR)
			w.mutex.Lock()
			defer w.mutex.Unlock()
			subtree.HasFinalState = reader.err == nil
			return reader.err
		})
	}
	return group.Wait()
}
