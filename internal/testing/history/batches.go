package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// BatchConfig describes a [BatchWorkload].
type BatchConfig struct {
	// FileSystems are clients of one empty file system. Each gets one worker.
	FileSystems    []*client.FileSystem
	Seed           uint64
	MaxBatchLength int
	// WaitForTurn, if set, is called before each call of the client with this index.
	WaitForTurn func(index int)
	// IsRefusal, if set, selects the errnos that an injected fault causes. They must have no effect.
	IsRefusal func(error) bool
}

// BatchWorkload checks what is too large for the model: long batches, and paged listings of a directory that
// changes. All workers use the root directory, but each name belongs to one worker, which therefore knows the
// result of each call on it. Every call goes through a random client.
type BatchWorkload struct {
	config  BatchConfig
	workers []*batchWorker

	mutex sync.Mutex
	// issuedNames holds the name of each inode number that has been seen.
	issuedNames map[uint64]string
	statistics  Statistics
}

// expectedFile is what a worker knows about one of its names. A name without one must be absent.
type expectedFile struct {
	// inode is zero until a result reports it.
	inode uint64
	// size is the initial size, which differs between all files of a worker.
	size uint64
	// isUncertain is set after an unknown outcome. The worker then no longer changes the name.
	isUncertain bool
}

type batchWorker struct {
	*BatchWorkload
	random    *rand.Rand
	prefix    string
	nameCount int
	files     map[string]expectedFile
}

// NewBatchWorkload returns a workload that has not run.
func NewBatchWorkload(config BatchConfig) *BatchWorkload {
	b := &BatchWorkload{config: config, issuedNames: map[uint64]string{}}
	for index := range config.FileSystems {
		random := rand.New(rand.NewPCG(config.Seed, uint64(index)))
		b.workers = append(b.workers, &batchWorker{BatchWorkload: b, random: random, prefix: fmt.Sprintf("w%d-", index), files: map[string]expectedFile{}})
	}
	return b
}

// Run makes calls, on average one per worker and interval, until ctx ends. It returns the first violation.
func (b *BatchWorkload) Run(ctx context.Context, interval time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, w := range b.workers {
		group.Go(func() error {
			steps := []func(context.Context) error{w.createFiles, w.statFiles, w.listFiles, w.unlinkFiles}
			for index := 0; clock.Sleep(ctx, time.Duration(w.random.Int64N(int64(2*interval)))) == nil; index++ {
				if err := steps[index%len(steps)](context.WithoutCancel(ctx)); err != nil && !errors.Is(err, client.ErrUnavailable) {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// CheckFinalState compares one more listing with what each worker expects. It must not be called during Run.
// An error that matches client.ErrUnavailable is no violation.
func (b *BatchWorkload) CheckFinalState(ctx context.Context) error {
	for _, w := range b.workers {
		if err := w.listFiles(ctx); err != nil {
			return err
		}
	}
	return nil
}

// GetStatistics counts the elements of the batches so far.
func (b *BatchWorkload) GetStatistics() Statistics {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.statistics
}

func (w *batchWorker) chooseClient() *client.FileSystem {
	index := w.random.IntN(len(w.config.FileSystems))
	if w.config.WaitForTurn != nil {
		w.config.WaitForTurn(index)
	}
	return w.config.FileSystems[index]
}

// drawLength is uniform in the logarithm.
func (w *batchWorker) drawLength() int {
	return int(math.Round(math.Pow(float64(w.config.MaxBatchLength), w.random.Float64())))
}

func (w *batchWorker) formatName(number int) string { return fmt.Sprintf("%s%d", w.prefix, number) }

// classifyResult counts the result of one element.
func (w *batchWorker) classifyResult(kind Kind, err error) Output {
	if err != nil && w.config.IsRefusal != nil && w.config.IsRefusal(err) {
		err = client.ErrUnavailable
	}
	operation := Operation{Input: Input{Kind: kind}, Output: completeOutput(Output{}, err)}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.statistics.addOperation(&operation)
	return operation.Output
}

func (w *batchWorker) createFiles(ctx context.Context) error {
	requests := make([]client.CreateRequest, w.drawLength())
	for index := range requests {
		w.nameCount++
		initial := client.AttributeChange{Fields: client.FieldSize, Size: uint64(w.nameCount)}
		requests[index] = client.CreateRequest{Path: w.formatName(w.nameCount), Node: client.Node{Mode: 0o644, Initial: initial}}
	}
	for index, result := range w.chooseClient().CreateBatch(ctx, client.RootInode, requests) {
		name, output := requests[index].Path, w.classifyResult(KindCreate, result.Err)
		switch expected := (expectedFile{size: requests[index].Node.Initial.Size, isUncertain: output.Outcome == OutcomeUnknown}); {
		case output.IsSuccess():
			w.files[name] = expected
			if err := w.checkPresence(name, result.Info.Inode, &result.Info.Attributes); err != nil {
				return fmt.Errorf("batch create: %w", err)
			}
		case expected.isUncertain:
			w.files[name] = expected
		case output.Outcome != OutcomeUnavailable:
			return fmt.Errorf("batch create of the new name %q: %w", name, result.Err)
		}
	}
	return nil
}

// unlinkFiles leaves a random count of files, so that the size of the directory is bounded.
func (w *batchWorker) unlinkFiles(ctx context.Context) error {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(w.files)), func(name string) bool { return w.files[name].isUncertain })
	w.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[min(w.drawLength(), len(names)):]
	for index, err := range w.chooseClient().UnlinkBatch(ctx, client.RootInode, names) {
		switch name, output := names[index], w.classifyResult(KindUnlink, err); {
		case output.IsSuccess():
			delete(w.files, name)
		case output.Outcome == OutcomeUnknown:
			w.files[name] = expectedFile{inode: w.files[name].inode, size: w.files[name].size, isUncertain: true}
		case output.Outcome != OutcomeUnavailable:
			return fmt.Errorf("batch unlink of the existing name %q: %w", name, err)
		}
	}
	return nil
}

// statFiles reads the most recent names, which include some that were removed or never created.
func (w *batchWorker) statFiles(ctx context.Context) error {
	names := make([]string, min(2*w.drawLength(), w.nameCount))
	for index := range names {
		names[index] = w.formatName(w.nameCount - index)
	}
	for index, result := range w.chooseClient().StatBatch(ctx, client.RootInode, names) {
		err := result.Err
		switch output := w.classifyResult(KindStat, err); {
		case output.Outcome == OutcomeUnavailable:
			continue
		case err == nil:
			err = w.checkPresence(names[index], result.Info.Inode, &result.Info.Attributes)
		case errors.Is(err, fs.ErrNotExist):
			err = w.checkAbsence(names[index])
		}
		if err != nil {
			return fmt.Errorf("batch stat: %w", err)
		}
	}
	return nil
}

func (w *batchWorker) listFiles(ctx context.Context) error {
	unlisted, previousName := maps.Clone(w.files), ""
	options := client.ListOptions{Limit: 1 + w.config.MaxBatchLength/8 + w.drawLength()}
	for entry, err := range w.chooseClient().ListAt(ctx, client.RootInode, "", options) {
		if err == nil && entry.Name() <= previousName {
			err = fmt.Errorf("name %q follows %q", entry.Name(), previousName)
		} else if err == nil && strings.HasPrefix(entry.Name(), w.prefix) {
			err = w.checkPresence(entry.Name(), entry.Inode, &entry.Attributes)
		}
		if err != nil {
			return fmt.Errorf("paged listing: %w", err)
		}
		previousName = entry.Name()
		delete(unlisted, previousName)
	}
	for name := range unlisted {
		if err := w.checkAbsence(name); err != nil {
			return fmt.Errorf("paged listing: %w", err)
		}
	}
	return nil
}

func (w *batchWorker) checkPresence(name string, number uint64, attributes *client.Attributes) error {
	expected, mayExist := w.files[name]
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch owner, isIssued := w.issuedNames[number]; {
	case !mayExist:
		return fmt.Errorf("%q exists as inode %d, but was unlinked or its creation was refused", name, number)
	case isIssued && owner != name:
		return fmt.Errorf("%q has inode number %d, which was issued for %q", name, number, owner)
	case expected.inode != 0 && expected.inode != number || attributes.Size != expected.size || attributes.Mode != syscall.S_IFREG|0o644 || attributes.LinkCount != 1:
		return fmt.Errorf("%q has inode %d and attributes %+v, expected %+v", name, number, *attributes, expected)
	}
	expected.isUncertain = expected.isUncertain && expected.inode != 0 // The first sight settles a creation.
	expected.inode, w.issuedNames[number] = number, name
	w.files[name] = expected
	return nil
}

func (w *batchWorker) checkAbsence(name string) error {
	expected, mayExist := w.files[name]
	if mayExist && !expected.isUncertain {
		return fmt.Errorf("%q is absent, but was created as inode %d", name, expected.inode)
	}
	if expected.inode != 0 {
		delete(w.files, name) // It existed, so its creation cannot apply again.
	}
	return nil
}
