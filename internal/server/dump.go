package server

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// sendExport reads one pb.ExportRequest from a stream and writes the chunks of its part. After a failure the
// stream ends before the summary.
func (s *server) sendExport(stream *rpc.Stream) {
	request := pb.ExportRequest{Part: &pb.CutPart{}}
	payload, err := stream.ReadFrame()
	if err == nil {
		err = request.UnmarshalVT(payload)
	}
	if err == nil {
		err = s.readCut(s.tasks.ctx, request.Part, func(snapshot *heldSnapshot) error {
			defer snapshot.closeOnEviction(stream)()
			for chunk := range snapshot.Export(&request, func(int64) bool { return snapshot.eviction.Err() == nil }) {
				if err := stream.WriteFrame(chunk); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err != nil {
		s.node.Logger.Warn("cannot send a partition for a dump", "partition", request.Part.PartitionId, "error", err)
	}
}

func (s *server) handleLoad(conn *rpc.ServerConn, requestID uint64, payload []byte) {
	size := len(payload)
	s.handleBlocking(conn, requestID, payload, func(e *exchange, _ context.Context) error {
		if e.request.Load == nil {
			e.response.Status, e.response.Message = pb.Status_STATUS_INVALID, "a load needs a chunk"
			return nil
		}
		if e.replica.group.IsMemoryExhausted() {
			e.response.Status, e.response.Message = pb.Status_STATUS_INVALID, "a server of the partition is near its memory limit; see 'rangefs status'"
			return nil
		}
		if !e.admitGrowth(size) {
			return multiraft.ErrOverloaded
		}
		if !e.passFence() {
			return nil
		}
		command := &pb.PartitionCommand{Load: e.request.Load}
		if e.session.FenceVersion != 0 {
			command.Session = &pb.Session{FenceVersion: e.session.FenceVersion}
		}
		return e.commit(command)
	})
}
