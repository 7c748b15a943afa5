package contents_test

import (
	"context"
	"io/fs"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
)

// failStep makes each call of the store that reaches step fail with cause.
func (f *fixture) failStep(step object.Step, cause error) {
	f.store.SetFault(func(current object.Step, _ string) error {
		if current == step {
			return cause
		}
		return nil
	})
}

func TestUploadOutlastsAnOutageOfTheStorage(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{})
		file, expected := f.open(m), ""
		steps := []object.Step{object.StepCreate, object.StepSync, object.StepReply}
		for index, cause := range []error{syscall.EIO, syscall.ESTALE, syscall.EMFILE, syscall.EACCES, syscall.EROFS, fs.ErrNotExist, object.ErrNoRoot} {
			f.failStep(steps[index%len(steps)], cause)
			f.write(file, "x", int64(index))
			require.ErrorIs(t, file.Sync(f.withTimeout(time.Minute)), context.DeadlineExceeded)
			require.ErrorIs(t, m.Statistics().StorageError, cause)
			require.Equal(t, expected, f.readCommitted())
			f.store.SetFault(nil)
			require.NoError(t, file.Sync(f.withTimeout(10*time.Second)))
			expected += "x"
			require.Equal(t, expected, f.readCommitted())
			require.Equal(t, index+1, f.store.Len(), "the failed attempts have left no object")
		}
		require.Zero(t, m.Statistics().FailedCommitCount)
	})
}

func TestUploadOfAFormerEpochIsReadAgainAfterAnOutage(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		file, text := f.open(f.addMachine(contents.Config{})), generateText(1, 8<<20)
		require.NoError(t, file.AppendPart(f.ctx, []byte(text)))
		time.Sleep(time.Second)
		f.failStep(object.StepDelete, syscall.EIO)
		require.NoError(t, f.sweep())
		f.failStep(object.StepRead, syscall.ESTALE)
		file.EndAppend()
		require.ErrorIs(t, file.Sync(f.withTimeout(time.Minute)), context.DeadlineExceeded)
		f.store.SetFault(nil)
		require.NoError(t, file.Sync(f.ctx))
		require.True(t, text == f.readCommitted())
	})
}
