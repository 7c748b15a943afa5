package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

var (
	// ErrBlocked means that an administrator has blocked the client's host. The request had no effect, unless the error also
	// matches ErrUnknownOutcome. The client works again once the host is unblocked.
	ErrBlocked = errors.New("blocked by an administrator")
	// ErrRateLimited accompanies ErrUnavailable or ErrUnknownOutcome if a call gave up while servers delayed the requests of the
	// client's host because of its limit.
	ErrRateLimited = errors.New("limited by an administrator")
)

const (
	// limitMemory exceeds the time for which a server delays a request.
	limitMemory = 10 * time.Second
	// minExtendedTimeout is the longest delay of a request by a limit. A caller with a shorter timeout does not expect to wait.
	minExtendedTimeout = 5 * time.Second
	// ruleLogInterval is the least time between two warnings about the same rule.
	ruleLogInterval = time.Minute
)

// observedRule is the rule that has last delayed or refused a request. The times are of the client's clock.
type observedRule struct {
	rule                 *pb.ClientRule
	observedAt, loggedAt time.Duration
}

func newRuleError(rule *pb.ClientRule) error {
	if rule.IsBlocked {
		return fmt.Errorf("host %s is %w; 'rangefs client unblock %[1]s' ends that", rule.Host, ErrBlocked)
	}
	return fmt.Errorf("host %s is %w to %d requests per second", rule.Host, ErrRateLimited, rule.RequestsPerSecond)
}

// observeRule records the rule in a response. It logs the rule, since a limit otherwise shows only as slow calls.
func (c *Client) observeRule(response *pb.Response) {
	rule, now, previous := response.ClientRule, c.clock.Now(), c.lastRule.Load()
	// A server admits a batch at once, and then refuses the host until the batch's share of the limit has passed.
	isOwnDebt := response.LimitDebtNanoseconds > 0 && c.timeout >= minExtendedTimeout && c.hasServedBatch.Swap(false)
	if response.Status == pb.Status_STATUS_OK || isOwnDebt {
		c.delayedServedAt.Store(max(c.delayedServedAt.Load(), int64(now)+response.LimitDebtNanoseconds))
	}
	next := &observedRule{rule, now, now}
	isLogged := previous != nil && previous.rule.EqualVT(rule) && now-previous.loggedAt < ruleLogInterval
	if isLogged {
		next.loggedAt = previous.loggedAt
	}
	if c.lastRule.CompareAndSwap(previous, next) && !isLogged {
		c.logger.Warn("servers delay or refuse the requests of this host", "error", newRuleError(rule))
	}
}

// isServedUnderLimit reports whether a limit has recently delayed a request of the client that was then executed. A call that waits
// behind such requests does not time out, or a bulk job would fail where it should be slow.
func (c *Client) isServedUnderLimit() bool {
	servedAt := time.Duration(c.delayedServedAt.Load())
	return servedAt != 0 && c.clock.Now()-servedAt < limitMemory
}

// addLimitError explains the error of a call that gave up, if a limit has recently delayed the client.
func (c *Client) addLimitError(err error) error {
	if last := c.lastRule.Load(); last != nil && !last.rule.IsBlocked && c.clock.Now()-last.observedAt < limitMemory {
		return fmt.Errorf("%w: %w", newRuleError(last.rule), err)
	}
	return err
}

// newBlockedError returns the result of a request that was refused because of rule.
func newBlockedError(rule *pb.ClientRule, mayApply bool) error {
	if mayApply {
		return fmt.Errorf("%w: %w", ErrUnknownOutcome, newRuleError(rule))
	}
	return newRuleError(rule)
}
