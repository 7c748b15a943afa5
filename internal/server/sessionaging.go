package server

import (
	"context"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// sessionAgingInterval is the serving time between two age_sessions commands. An idle session expires after
	// partition.SessionEpochCount of them, which is 60 to 90 s. The client's observedIndexLifetime is a part of that.
	sessionAgingInterval = 30 * time.Second
	// A leader that inherits sessions commits its serving time after firstSessionTimerInterval, and then at doubling
	// intervals, so that sessions also expire if every term is shorter than sessionAgingInterval.
	firstSessionTimerInterval = time.Second
)

// sessionTimer is the serving time that the leader commits next. It is immutable.
type sessionTimer struct {
	// startedAt is a time of the server's clock. interval is zero while the command is in flight.
	startedAt, interval time.Duration
}

func (r *replica) startSessionTimer(now time.Duration) {
	timer := &sessionTimer{now, sessionAgingInterval}
	if r.getStatus().hasSessions {
		timer.interval = firstSessionTimerInterval
	}
	r.sessionTimer.Store(timer)
}

// ageSessions commits the serving time or the end of the session epoch, if one is due. It does not block.
func (r *replica) ageSessions(now time.Duration) {
	timer := r.sessionTimer.Load()
	elapsed, remaining := now-timer.startedAt, sessionAgingInterval-r.getStatus().servedTime
	if timer.interval == 0 || elapsed < min(timer.interval, remaining) {
		return
	}
	suspended := new(sessionTimer)
	if !r.sessionTimer.CompareAndSwap(timer, suspended) {
		return
	}
	command := &pb.PartitionCommand{AgeSessions: elapsed >= remaining}
	if !command.AgeSessions {
		command.ServedNanoseconds = int64(elapsed)
	}
	r.server.tasks.spawn(func(context.Context) {
		_, _ = r.Commit(command)
		// The interval starts after the commit, so a slow commit cannot shorten a session's lifetime.
		next := &sessionTimer{r.server.clock.Now(), min(2*timer.interval, sessionAgingInterval)}
		r.sessionTimer.CompareAndSwap(suspended, next)
	})
}
