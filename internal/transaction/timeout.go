package transaction

import (
	"context"
	"errors"
	"time"

	pb "github.com/mulberry-render-works/rangefs/proto"
)

// slowPrepareTimeout covers three writes of the slowest disk that keeps its leaderships.
const slowPrepareTimeout = 3 * time.Second

// callPrepare is call for a prepare. If the last prepare of that participant outlasted its ctx, this one gets
// slowPrepareTimeout instead, since every attempt with the same timeout would fail too.
func (d *Driver) callPrepare(ctx context.Context, partitionID uint64, request *pb.TransactionRequest) (*pb.Response, error) {
	callContext := ctx
	if _, isSlow := d.slowParticipants.Load(partitionID); isSlow && ctx.Err() == nil {
		extended, cancel := context.WithTimeout(context.WithoutCancel(ctx), slowPrepareTimeout)
		defer cancel()
		defer context.AfterFunc(ctx, func() {
			if errors.Is(ctx.Err(), context.Canceled) {
				cancel()
			}
		})()
		callContext = extended
	}
	response, err := d.call(callContext, partitionID, request)
	if ctx.Err() != nil {
		d.slowParticipants.Store(partitionID, nil)
	} else if err == nil {
		d.slowParticipants.Delete(partitionID)
	}
	return response, err
}
