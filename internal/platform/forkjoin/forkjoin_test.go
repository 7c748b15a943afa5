package forkjoin

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func recordMaximum(maximum *atomic.Int64, value int64) {
	for previous := maximum.Load(); value > previous && !maximum.CompareAndSwap(previous, value); {
		previous = maximum.Load()
	}
}

func TestRunBoundsConcurrencyAndGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, fanOut, depth = 8, 20, 3
		var running, maxRunning, maxGoroutines atomic.Int64
		var countLeaves func(task *Task, level int, total *atomic.Int64) error
		countLeaves = func(task *Task, level int, total *atomic.Int64) error {
			recordMaximum(&maxRunning, running.Add(1))
			time.Sleep(time.Millisecond)
			recordMaximum(&maxGoroutines, int64(runtime.NumGoroutine()))
			running.Add(-1)
			if level == depth {
				total.Add(1)
				return nil
			}
			var subtotal atomic.Int64
			for range fanOut {
				task.Fork(func(task *Task) error { return countLeaves(task, level+1, &subtotal) })
			}
			err := task.Join()
			total.Add(subtotal.Load())
			return err
		}
		var total atomic.Int64
		baseline := runtime.NumGoroutine()
		require.NoError(t, Run(t.Context(), limit, func(task *Task) error { return countLeaves(task, 0, &total) }))
		require.EqualValues(t, fanOut*fanOut*fanOut, total.Load())
		require.EqualValues(t, limit, maxRunning.Load())
		require.LessOrEqual(t, maxGoroutines.Load(), int64(baseline+limit*(depth+1)))
	})
}

func TestFirstErrorCancelsOtherTasks(t *testing.T) {
	failure := errors.New("failure")
	err := Run(t.Context(), 2, func(task *Task) error {
		task.Fork(func(task *Task) error {
			<-task.Context().Done()
			return task.Context().Err()
		})
		task.Fork(func(*Task) error { return failure })
		task.Fork(func(*Task) error { panic("a task was started after an error") })
		return nil
	})
	require.Equal(t, failure, err)
}
