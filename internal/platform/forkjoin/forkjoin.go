// Package forkjoin runs recursive work in parallel with bounded memory.
//
// There is no queue: a task gets its own goroutine if fewer than the limit are running, and otherwise
// runs in its parent's. A tree traversal therefore holds at most limit × depth frames, however wide
// the tree is.
package forkjoin

import (
	"context"
	"sync"
)

// Task is a running task. Only its own goroutine may use it.
type Task struct {
	run         *run
	children    sync.WaitGroup
	hasChildren bool
}

// run is the state that the tasks of one Run share.
type run struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	slots  chan struct{} // one element per goroutine that is not in Join
}

// Run executes root and all the tasks that it forks, at most limit at a time. The first error cancels
// the context of every task, and is the result.
func Run(ctx context.Context, limit int, root func(*Task) error) error {
	r := &run{slots: make(chan struct{}, limit)}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	defer r.cancel(nil)
	r.slots <- struct{}{}
	r.executeTask(root)
	return context.Cause(r.ctx)
}

func (r *run) executeTask(function func(*Task) error) {
	if r.ctx.Err() != nil {
		return
	}
	task := &Task{run: r}
	if err := function(task); err != nil {
		r.cancel(err)
	}
	_ = task.Join() // Run returns the cause.
}

// Context returns the context that the first error cancels.
func (t *Task) Context() context.Context { return t.run.ctx }

// Fork starts function as a child task. It may run the child to completion before it returns. After
// an error, children are skipped.
func (t *Task) Fork(function func(*Task) error) {
	select {
	case t.run.slots <- struct{}{}:
		t.hasChildren = true
		t.children.Go(func() {
			t.run.executeTask(function)
			<-t.run.slots
		})
	default:
		t.run.executeTask(function)
	}
}

// Join waits for the children, during which the task does not count toward the limit. It returns the
// first error of any task. A task that returns joins its children implicitly.
func (t *Task) Join() error {
	if t.hasChildren {
		<-t.run.slots
		t.children.Wait()
		t.run.slots <- struct{}{}
		t.hasChildren = false
	}
	return context.Cause(t.run.ctx)
}
