package server

import (
	"context"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func (e *exchange) hasSnapshot() (found bool) {
	e.replica.Inspect(func(state *partition.Partition) { found = state.FindSnapshot(e.request.SnapshotId) != nil })
	return found
}

// startSnapshotRead passes the barrier of every read. The data of a snapshot never changes, but its existence and the client rules do.
func (e *exchange) startSnapshotRead() {
	if len(e.request.Edges) > 0 {
		e.refuse(pb.Status_STATUS_INVALID, "a read of a snapshot takes no edges")
		return
	}
	e.startReadBarrier(func(err error) {
		switch {
		case err != nil:
			e.fail(err)
		case e.hasSnapshot():
			e.spawnSnapshotRead()
		default: // It was deleted, or a recovery has lost it.
			e.response.Errno = uint32(syscall.EIO)
			e.reply()
		}
	})
}

func (e *exchange) spawnSnapshotRead() {
	s := e.server
	if e.exceedsFairShare() || !s.tasks.spawnWaiter(&s.clientWaiters, func(ctx context.Context) {
		if err := s.useView(ctx, snapshotKey{replica: e.replica, id: e.request.SnapshotId}, func(reader *partition.SnapshotReader) {
			e.setDisposition(reader.Read(&e.credentials, &e.read, &e.response))
		}); err != nil {
			e.fail(err)
			return
		}
		e.reply()
	}) {
		e.refuseOverloaded()
	}
}
