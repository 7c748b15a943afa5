package manager

import "github.com/mulberry-render-works/rangefs/internal/access/admin"

// A leader that is paused, or lacks its majority, can keep its term. It accepts no heartbeat meanwhile, so what its controller
// concludes about the servers is false. It discards that controller, and collects the reports again as a new leader does.
// See journal/manager-interruptions.md.

// maxConfirmationAge is the time after which a server abandons a heartbeat. Each manager's own heartbeat passes a read barrier
// twice in that time.
const maxConfirmationAge = admin.AttemptTimeout

// isInterrupted reports whether no request has passed a read barrier for maxConfirmationAge. The caller holds m.mutex.
func (m *manager) isInterrupted() bool {
	return m.node.Clock.Now()-m.confirmationTime >= maxConfirmationAge
}

// expireController discards the controller of an interrupted leader. The caller holds m.mutex.
func (m *manager) expireController() {
	if m.controller != nil && m.isInterrupted() {
		m.node.Logger.Warn("the managers' leader was paused or lacked its majority; discarding the servers' reports", "duration", m.node.Clock.Now()-m.confirmationTime)
		m.controller, m.expiredController = nil, m.controller
	}
}

// confirmLeadership records that a request has passed a read barrier.
func (m *manager) confirmLeadership() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.expireController()
	if m.confirmationTime = m.node.Clock.Now(); m.controller == nil {
		m.wakeReconciler()
	}
}

// continueTerm keeps the versions that a term publishes rising, if expired is a controller of the same term.
func (c *controller) continueTerm(expired *controller) {
	if expired != nil && expired.term == c.term {
		c.openVersion, c.storageFailures = expired.openVersion, expired.storageFailures
		c.catalog.current, c.catalog.isChanged = expired.catalog.current, true
	}
}
