package cut

import (
	"bufio"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// checksumTimeout allows a server to hash a large partition.
	checksumTimeout = time.Minute
	// silenceTimeout bounds the wait for the next data of a stream.
	silenceTimeout = 2 * requestTimeout
)

// Content is the state of one partition in a cut, with every transaction resolved. Tables must be freed.
type Content struct {
	Tables     *namespace.Tables
	Assignment *pb.PartitionAssignment
	// NextInode is above every number that the partition had issued.
	NextInode uint64
}

func (p *Part) getName() *pb.CutPart {
	return &pb.CutPart{PartitionId: p.Entry.PartitionId, Index: p.Index}
}

// tryReplicas calls try with the address of each replica until one succeeds. Servers that have failed come last, so
// that a silent one does not cost a timeout for each of its partitions.
func (c *Cut) tryReplicas(p *Part, try func(address string) error) (err error) {
	var addresses, failedAddresses []string
	for _, replica := range p.Entry.Replicas {
		if _, hasFailed := c.failedAddresses.Load(replica.Address); hasFailed {
			failedAddresses = append(failedAddresses, replica.Address)
		} else {
			addresses = append(addresses, replica.Address)
		}
	}
	for _, address := range append(addresses, failedAddresses...) {
		if err = try(address); err == nil {
			return nil
		}
		c.failedAddresses.Store(address, true)
	}
	return fmt.Errorf("partition %d: %w: no replica has its snapshot, which a server drops at a restart or at its memory limit: %v", p.Entry.PartitionId, client.ErrUnavailable, err) //nolint:errorlint // The cause must not decide the class of the error.
}

func (c *Cut) inspect(ctx context.Context, address string, action pb.CutAction, parts ...*pb.CutPart) (*pb.CutResponse, error) {
	response := &pb.CutResponse{}
	err := c.cluster.Pool.Call(ctx, address, rpc.Method(pb.Method_METHOD_INSPECT_CUT), &pb.CutRequest{Action: action, Parts: parts}, response)
	return response, err
}

func (c *Cut) loadDecisions(ctx context.Context) error {
	var mutex sync.Mutex
	c.decisions = map[partition.TransactionKey][]*pb.Participant{}
	// A server runs a bounded number of blocking calls, so these are sent a few at a time.
	slots := make(chan struct{}, 64)
	return runForEach(c.Parts, func(part *Part) error {
		slots <- struct{}{}
		defer func() { <-slots }()
		return c.tryReplicas(part, func(address string) error {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			response, err := c.inspect(ctx, address, pb.CutAction_CUT_ACTION_GET_DECISIONS, part.getName())
			mutex.Lock()
			defer mutex.Unlock()
			for _, decision := range response.Decisions {
				c.decisions[partition.GetTransactionKey(decision.Id)] = decision.Participants
			}
			return err
		})
	})
}

// GetChecksum returns the checksum of a part on the replica at address.
func (c *Cut) GetChecksum(ctx context.Context, part *Part, address string) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
	defer cancel()
	response, err := c.inspect(ctx, address, pb.CutAction_CUT_ACTION_GET_CHECKSUM, part.getName())
	return response.Checksum, err
}

// Read downloads a part from any of its replicas.
func (c *Cut) Read(ctx context.Context, part *Part) (*Content, error) {
	var state *partition.Partition
	if err := c.tryReplicas(part, func(address string) error {
		return c.readStream(ctx, address, rpc.StreamCut, part.getName(), func(stream *rpc.Stream) (err error) {
			state, err = partition.Read(bufio.NewReaderSize(timeoutReader{stream}, 256<<10))
			return err
		})
	}); err != nil {
		return nil, err
	}
	tables := state.Settle(func(key partition.TransactionKey) uint64 { return c.getCommittedIndex(part, key) })
	return &Content{Tables: tables, Assignment: state.GetAssignment(), NextInode: state.GetReport().NextInode}, nil
}

// getCommittedIndex returns the index of the intent of part with which a transaction committed, or zero.
func (c *Cut) getCommittedIndex(part *Part, key partition.TransactionKey) uint64 {
	for _, participant := range c.decisions[key] {
		if participant.PartitionId == part.Entry.PartitionId {
			return participant.IntentIndex
		}
	}
	return 0
}

// readStream opens a stream, sends request and calls read.
func (c *Cut) readStream(ctx context.Context, address string, kind rpc.StreamKind, request rpc.Message, read func(*rpc.Stream) error) error {
	dialContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	stream, err := c.cluster.Transport.DialStream(dialContext, address, kind)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	if err := stream.WriteFrame(request); err != nil {
		return err
	}
	return read(stream)
}

// timeoutReader fails a read from a server that has gone silent.
type timeoutReader struct{ stream *rpc.Stream }

func (r timeoutReader) Read(buffer []byte) (int, error) {
	if err := r.stream.SetReadDeadline(time.Now().Add(silenceTimeout)); err != nil {
		return 0, err
	}
	return r.stream.Read(buffer)
}
