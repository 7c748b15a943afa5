package dump

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// maxPendingChunks bounds the chunks that have been read and not committed. See journal/dump-and-load.md.
	maxPendingChunks = 256
	// renewalInterval is well below the 30 s after which the managers abort a load.
	renewalInterval = 2 * time.Second
	// abortTimeout bounds the cleanup after a failure. If it expires, the managers clean up by themselves.
	abortTimeout = 5 * time.Second
)

type loader struct {
	cluster cut.Cluster
	options Options
	caller  *router.Caller
	// identity holds the name and the request id of the load.
	identity     *pb.FileSystemRequest
	fileSystemID uint64
	route        atomic.Pointer[route.Table]
}

// Load creates the file system called name from a dump. The file system becomes visible only when all of
// the dump has been verified and committed; after an error before that, it is deleted.
func Load(ctx context.Context, cluster cut.Cluster, name string, input io.Reader, options Options) (Summary, error) {
	decoder, err := newDecoder(interruptibleStream{ctx, input.Read})
	if err != nil {
		return Summary{}, err
	}
	if err := checkClusterVersion(ctx, cluster, options); err != nil {
		return Summary{}, err
	}
	l := &loader{
		cluster: cluster, options: options, caller: router.NewCaller(cluster.Pool, cluster.Clock),
		identity: &pb.FileSystemRequest{Name: name, RequestId: admin.NewRequestID(), Settings: decoder.header.Settings},
	}
	if err = l.run(ctx, decoder); err != nil {
		abortContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_, _ = l.sendAction(abortContext, pb.LoadAction_LOAD_ACTION_ABORT, nil)
	}
	return decoder.summary, err
}

const versionPollInterval = 250 * time.Millisecond

// checkClusterVersion applies to every dump: only a partition of version 3 records that it was loaded, which protects the contents.
func checkClusterVersion(ctx context.Context, cluster cut.Cluster, options Options) error {
	ctx, cancel := context.WithTimeout(ctx, options.getTimeout())
	defer cancel()
	for {
		status, err := cluster.Admin.GetStatus(ctx)
		version := schema.DecodeVersion(status.GetClusterVersion())
		if err != nil || version >= schema.Version3 {
			return err
		}
		// A new cluster reaches its version once every daemon has sent a heartbeat.
		if deadline, _ := ctx.Deadline(); time.Until(deadline) < 2*versionPollInterval || clock.Sleep(ctx, versionPollInterval) != nil {
			return fmt.Errorf("a load needs cluster version 3, not %d; finish the upgrade of all managers and servers, or load with the former program", version)
		}
	}
}

func (l *loader) sendAction(ctx context.Context, action pb.LoadAction, rangeLimits []uint64) (*pb.FileSystemInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, l.options.getTimeout())
	defer cancel()
	return l.cluster.Admin.ControlLoad(ctx, &pb.LoadRequest{Action: action, FileSystem: l.identity, RangeLimits: rangeLimits})
}

func (l *loader) run(ctx context.Context, decoder *decoder) error {
	info, err := l.sendAction(ctx, pb.LoadAction_LOAD_ACTION_BEGIN, decoder.header.RangeLimits)
	if err != nil {
		return err
	}
	l.fileSystemID = info.Id
	loadContext, cancel := context.WithCancelCause(ctx)
	renewalEnded := make(chan struct{})
	go func() {
		defer close(renewalEnded)
		cancel(l.renewPeriodically(loadContext))
	}()
	err = l.sendChunks(loadContext, decoder)
	err = cmp.Or(context.Cause(loadContext), err)
	cancel(nil)
	<-renewalEnded
	if err != nil {
		return err
	}
	if _, err = l.sendAction(ctx, pb.LoadAction_LOAD_ACTION_FINISH, nil); errors.Is(err, admin.ErrUnavailable) {
		return fmt.Errorf("the dump was loaded, and the file system may have become visible: %w", err)
	}
	return err
}

// renewPeriodically returns when ctx ends or the managers have aborted the load.
func (l *loader) renewPeriodically(ctx context.Context) error {
	for clock.Sleep(ctx, renewalInterval) == nil {
		if _, err := l.sendAction(ctx, pb.LoadAction_LOAD_ACTION_RENEW, nil); admin.IsRefusal(err) {
			return err
		}
	}
	return ctx.Err()
}

// sendChunks commits the chunks of each range in order, and different ranges in parallel.
func (l *loader) sendChunks(ctx context.Context, decoder *decoder) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPendingChunks)
	// lastCommitted is closed when the last chunk that was read of a range has been committed.
	lastCommitted := make([]chan struct{}, len(decoder.header.RangeLimits))
	for ctx.Err() == nil {
		chunk, err := decoder.readChunk()
		if err != nil {
			cancel()
			_ = group.Wait() // The chunks fail only because of the cancellation.
			return err
		}
		if chunk == nil {
			break
		}
		previous, committed := lastCommitted[chunk.RangeIndex], make(chan struct{})
		lastCommitted[chunk.RangeIndex] = committed
		group.Go(func() error {
			if previous != nil {
				select {
				case <-previous:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			if err := l.sendChunk(ctx, chunk); err != nil {
				return fmt.Errorf("load range %d: %w", chunk.RangeIndex, err)
			}
			close(committed)
			return nil
		})
		l.options.reportProgress(decoder.summary)
	}
	interruption := ctx.Err()
	return cmp.Or(group.Wait(), interruption)
}

// sendChunk repeats a chunk until it is committed. Committing it twice changes nothing.
func (l *loader) sendChunk(ctx context.Context, chunk *pb.DumpChunk) error {
	ctx, cancel := context.WithTimeout(ctx, l.options.getTimeout())
	defer cancel()
	request := &pb.Request{FileSystemId: l.fileSystemID, Load: chunk}
	cause := "the managers have not placed its partition; a majority of the managers and of the servers must be up"
	for start := time.Now(); ; l.refreshRoute(ctx) {
		if entries := l.route.Load().Entries(); int(chunk.RangeIndex) < len(entries) {
			response := &pb.Response{}
			_, err := l.caller.Call(ctx, entries[chunk.RangeIndex], pb.Method_METHOD_LOAD, request, response)
			switch {
			case rpc.IsConfigurationError(err):
				return err
			case err != nil:
				cause = err.Error()
			case response.Status == pb.Status_STATUS_OK:
				return nil
			case response.Status == pb.Status_STATUS_INVALID:
				return errors.New(response.Message)
			default:
				cause = response.Message
			}
		}
		if clock.Sleep(ctx, router.GetBackoff(time.Since(start))) != nil {
			return fmt.Errorf("%w: %s", client.ErrUnavailable, cause)
		}
	}
}

// refreshRoute leaves the route unchanged if the managers do not answer; the next attempt may still succeed.
func (l *loader) refreshRoute(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, admin.AttemptTimeout)
	defer cancel()
	old := l.route.Load()
	if delta, err := l.cluster.Admin.GetRoute(ctx, l.fileSystemID, old.Version()); err == nil {
		if table, err := old.Apply(delta); err == nil {
			l.route.CompareAndSwap(old, table)
		}
	}
}
