package scheduling

import (
	"slices"
	"time"
)

const (
	// A client gets its first notice once a request has waited for noticeDelay, which is before it would probe other replicas.
	noticeDelay = 100 * time.Millisecond
	// A notice lasts twice the current wait, within these bounds, and is renewed after two thirds of that.
	minNoticeDuration, maxNoticeDuration = 450 * time.Millisecond, 6 * time.Second
	noticeInterval                       = 25 * time.Millisecond
)

// noticeTimer is the time of the next notice to a client, if that has a queued request then.
type noticeTimer struct {
	client *Client
	dueAt  time.Duration
}

// notice is a pending call of Client.AnnounceBacklog.
type notice struct {
	client   *Client
	duration time.Duration
}

// noticeTable tells the clients whose requests wait in a queue that the server is alive.
type noticeTable struct {
	timers      []noticeTimer
	nextCheckAt time.Duration
	// recentWait is the longest wait of the requests that have left a queue since the last check, and lastWait that of the interval before.
	recentWait, lastWait time.Duration
}

// recordQueued is called before t counts toward unstartedCount.
func (n *noticeTable) recordQueued(t *Ticket) {
	client, sentAt := t.client, t.sentAt
	if client.unstartedCount.Load() == 0 {
		client.waitingSince = sentAt
	}
	if !client.hasNoticeTimer && client.AnnounceBacklog != nil {
		client.hasNoticeTimer = true
		n.timers = append(n.timers, noticeTimer{client, sentAt + noticeDelay})
	}
}

func (n *noticeTable) recordDequeued(t *Ticket, now time.Duration) {
	n.recentWait, t.client.waitingSince = max(n.recentWait, now-t.sentAt), now
}

func (n *noticeTable) takeDueNotices(now time.Duration) (due []notice) {
	if now < n.nextCheckAt {
		return nil
	}
	if n.nextCheckAt = now + noticeInterval; n.recentWait > 0 {
		n.lastWait, n.recentWait = n.recentWait, 0
	}
	for index := range n.timers {
		switch timer := &n.timers[index]; {
		case now < timer.dueAt:
		case timer.client.unstartedCount.Load() == 0:
			timer.client.hasNoticeTimer, timer.client = false, nil
		default:
			duration := min(max(2*max(n.lastWait, now-timer.client.waitingSince), minNoticeDuration), maxNoticeDuration)
			due, timer.dueAt = append(due, notice{timer.client, duration}), now+duration*2/3
		}
	}
	n.timers = slices.DeleteFunc(n.timers, func(timer noticeTimer) bool { return timer.client == nil })
	return due
}

// clear is called when no request is queued.
func (n *noticeTable) clear() {
	for _, timer := range n.timers {
		timer.client.hasNoticeTimer = false
	}
	*n = noticeTable{timers: slices.Delete(n.timers, 0, len(n.timers))}
}
