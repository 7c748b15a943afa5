package dump

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
)

// rangeParallelism is the count of ranges whose chunks alternate in a dump, and so are also loaded in parallel.
const rangeParallelism = 16

var errIncompleteSnapshot = errors.New("the snapshot was deleted during the dump, or a recovery has lost a part of it")

// Options configure Write and Load.
type Options struct {
	// OnProgress, if set, is called after each chunk.
	OnProgress func(Summary)
	// AddHold, if set, is called by Write before the cut, and returns the partitions that have the hold.
	AddHold func(context.Context) ([]client.Partition, error)
	// SnapshotID, unless it is zero, makes Write dump only that snapshot.
	SnapshotID uint64
	// Timeout bounds the retries of each request. The default is 30 s.
	Timeout time.Duration
}

func (o Options) getTimeout() time.Duration { return cmp.Or(o.Timeout, 30*time.Second) }

func (o Options) reportProgress(summary Summary) {
	if o.OnProgress != nil {
		o.OnProgress(summary)
	}
}

// Write writes one consistent cut of the file system called name. After an error the output is incomplete,
// and Load refuses it.
func Write(ctx context.Context, cluster cut.Cluster, name string, output io.Writer, options Options) (Summary, error) {
	lookupContext, cancel := context.WithTimeout(ctx, options.getTimeout())
	defer cancel()
	info, err := cluster.Admin.GetFileSystem(lookupContext, name)
	if err != nil {
		return Summary{}, err
	}
	if info.HasUncheckedRecovery { // In the loaded file system, a removal could delete a file that has another name.
		return Summary{}, fmt.Errorf("file system %q has a recovered partition whose link counts are unchecked; run 'rangefs fsck %s --link-orphans' first", name, name)
	}
	taken, err := takeHeldCut(ctx, cluster, info.Id, options)
	if err != nil {
		return Summary{}, err
	}
	defer taken.Close()
	dumpTime := cluster.Clock.WallTime().Add(-time.Since(taken.StartTime))
	if info.Settings != nil {
		info.Settings.Holds = nil
	}
	header := &pb.DumpHeader{FileSystemName: name, Settings: info.Settings, Time: dumpTime.UnixNano(), ClusterId: info.ClusterId, FileSystemId: info.Id}
	if header.RangeLimits, err = listRangeLimits(ctx, cluster, name, taken.Parts, options); err != nil {
		return Summary{}, err
	}
	encoder := newEncoder(interruptibleStream{ctx, output.Write})
	encoder.summary.PauseMilliseconds = float64(taken.Pause) / float64(time.Millisecond)
	if err := encoder.writeFrame(header); err != nil {
		return Summary{}, err
	}

	ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	chunks := make(chan *pb.DumpChunk, rangeParallelism)
	var exportError error
	go func() {
		defer close(chunks)
		exportError = exportParts(ctx, taken, options.SnapshotID, chunks)
	}()
	var linkBalance uint64
	for chunk := range chunks {
		if err != nil {
			continue
		}
		encoder.summary.addChunk(chunk)
		linkBalance += chunk.Summary.GetLinkBalance()
		// Only the whole shows whether a partition without the snapshot is newer than it, or has lost it.
		if options.SnapshotID != 0 && encoder.summary.PartitionCount == len(taken.Parts) && (linkBalance != 0 || encoder.summary.InodeCount == 0) {
			err = errIncompleteSnapshot
		} else {
			err = encoder.writeFrame(chunk)
		}
		if err != nil {
			cancel()
		}
		options.reportProgress(encoder.summary)
	}
	return encoder.summary, cmp.Or(err, ctx.Err(), exportError)
}

// listRangeLimits returns the end of each range. That of the tail is its allocation limit as the managers
// state it after the cut, which is above every number that it had issued.
func listRangeLimits(ctx context.Context, cluster cut.Cluster, name string, parts []*cut.Part, options Options) (limits []uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, options.getTimeout())
	defer cancel()
	list, err := cluster.Admin.ListPartitions(ctx, name)
	if err != nil {
		return nil, err
	}
	tail := parts[len(parts)-1].Entry
	tailIndex := slices.IndexFunc(list.Partitions, func(info *pb.PartitionInfo) bool { return info.Id == tail.PartitionId })
	if tailIndex < 0 {
		return nil, fmt.Errorf("file system %q was deleted during the dump", name)
	}
	for _, part := range parts[1:] {
		limits = append(limits, part.Entry.Start)
	}
	return append(limits, list.Partitions[tailIndex].AllocationLimit), nil
}

func exportParts(ctx context.Context, taken *cut.Cut, snapshotID uint64, chunks chan<- *pb.DumpChunk) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rangeParallelism)
	for index, part := range taken.Parts {
		group.Go(func() error {
			return taken.Export(ctx, part, snapshotID, func(chunk *pb.DumpChunk) error {
				chunk.RangeIndex = uint32(index)
				chunks <- chunk
				return ctx.Err()
			})
		})
	}
	return group.Wait()
}
