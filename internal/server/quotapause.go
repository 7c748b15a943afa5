package server

import (
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
)

// A move within a tree is a decrease that makes no room, so steady moves leave every audit inconclusive. After such an audit, the
// quota's leader pauses the moves of the tree, and the replies to reports carry that downward. No answer depends on a pause.

const (
	// auditsPerMovePause covers the way of the pause down, the moves in flight, and an audit that meets none.
	auditsPerMovePause         = 4
	minMovePause, maxMovePause = 100 * time.Millisecond, time.Second
)

var errMovePaused = fmt.Errorf("%w: a quota above the directory is at its limit, and is being audited", transaction.ErrRetry)

func getMovePause(auditDuration time.Duration) time.Duration {
	return min(max(auditsPerMovePause*auditDuration, minMovePause), maxMovePause)
}

// movePauses has the pauses of a partition's directories, in the time of the server's clock. Its mutex is a leaf.
type movePauses struct {
	// latestEnd lets mutations skip the mutex. It is zero without a pause.
	latestEnd atomic.Int64

	mutex  sync.Mutex
	pauses map[uint64]movePause
}

// movePause admits no other pause of its directory before expiry, which leaves the moves at least half of the time.
type movePause struct{ end, expiry time.Duration }

func (p *movePauses) begin(directory uint64, now, duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now < p.pauses[directory].expiry {
		return
	}
	if now >= time.Duration(p.latestEnd.Load()) {
		maps.DeleteFunc(p.pauses, func(_ uint64, pause movePause) bool { return now >= pause.expiry })
	}
	putInMap(&p.pauses, directory, movePause{now + duration, now + 2*duration})
	p.latestEnd.Store(max(p.latestEnd.Load(), int64(now+duration)))
}

// listMovePauses returns pb.UsageReply.MovePauses for directories.
func (r *replica) listMovePauses(directories []uint64) (remaining []int64) {
	p := &r.usage.pauses
	if latestEnd := time.Duration(p.latestEnd.Load()); latestEnd == 0 || r.server.clock.Now() >= latestEnd {
		return nil
	}
	now, remaining := r.server.clock.Now(), make([]int64, len(directories))
	r.Inspect(func(state *partition.Partition) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for index, directory := range directories {
			for ancestor := range state.GetTables().ListAncestors(directory) {
				remaining[index] = max(remaining[index], int64(p.pauses[ancestor].end-now))
			}
		}
	})
	return remaining
}

// isMovePaused also covers a link, after which an unlink moves the charge of the file.
func (r *replica) isMovePaused(mutation *pb.Mutation) bool {
	if mutation.Kind != pb.MutationKind_MUTATION_KIND_LINK && (mutation.Kind != pb.MutationKind_MUTATION_KIND_RENAME || mutation.NewParent == mutation.Inode) {
		return false
	}
	remaining := r.listMovePauses([]uint64{mutation.Inode})
	return remaining != nil && remaining[0] > 0
}
