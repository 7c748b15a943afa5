package client

import (
	"context"
	"time"
)

// idlePollInterval is how often a client without requests asks for the route and the managers' addresses. It follows
// a cluster in which the last known manager and the last known server leave at least two intervals apart.
const idlePollInterval = 10 * time.Second

// idlePoller is the state of pollIfIdle, whose runs do not overlap.
type idlePoller struct {
	requestCount uint64
	// server answered the last poll. Staying with it keeps an idle client at one connection.
	server string
}

// scheduleIdlePoll repeats until the client is closed or the file system is deleted.
func (s *fileSystemState) scheduleIdlePoll(poller *idlePoller) {
	time.AfterFunc(idlePollInterval, func() {
		s.client.startTask(idlePollInterval, func(ctx context.Context) {
			if s.pollIfIdle(ctx, poller); !s.isDeleted.Load() {
				s.scheduleIdlePoll(poller)
			}
		})
	})
}

// pollIfIdle learns what the responses to a busy client would have announced. It has its own connection, since a
// poll that is lost in an outage would delay the next request until TCP retransmits it.
func (s *fileSystemState) pollIfIdle(ctx context.Context, poller *idlePoller) {
	previousCount := poller.requestCount
	if poller.requestCount = s.client.counters.requests.Load(); poller.requestCount != previousCount || s.route.Load().Version() == 0 {
		return
	}
	for _, poller.server = range s.chooseRouteServers(poller.server) {
		attempt, cancel := context.WithTimeout(ctx, managerDiscoveryInterval)
		hasAnswered := s.client.fetchManagers(attempt, s.client.idlePool, s.id, poller.server)
		cancel()
		if hasAnswered {
			s.fetchRouteFromServer(ctx, s.client.idlePool, poller.server, func() {})
			return
		}
	}
	poller.server = ""
	s.askManagers(ctx)
}
