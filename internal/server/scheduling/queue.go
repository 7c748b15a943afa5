package scheduling

import (
	"container/heap"
	"slices"
)

// quantum is the cost that a flow may start in one turn. A larger request is a debt for later turns.
const quantum = 16

// fifo is a queue. The zero value is empty.
type fifo[Value any] struct{ values []Value }

func (q *fifo[Value]) isEmpty() bool    { return len(q.values) == 0 }
func (q *fifo[Value]) push(value Value) { q.values = append(q.values, value) }
func (q *fifo[Value]) peek() Value      { return q.values[0] }

func (q *fifo[Value]) pop() Value {
	value := q.values[0]
	clear(q.values[:1])
	q.values = q.values[1:]
	return value
}

// ageQueue is a heap of requests, ordered by the first attempt of their call and then by arrival. The zero value is empty.
type ageQueue []*Ticket

func (q *ageQueue) isEmpty() bool  { return len(*q) == 0 }
func (q *ageQueue) push(t *Ticket) { heap.Push(q, t) }
func (q *ageQueue) peek() *Ticket  { return (*q)[0] }
func (q *ageQueue) pop() *Ticket   { return heap.Pop(q).(*Ticket) }

func (q *ageQueue) remove(t *Ticket) { heap.Remove(q, t.index) }

// removeFunc removes the requests for which isRemoved returns true.
func (q *ageQueue) removeFunc(isRemoved func(*Ticket) bool) {
	length := len(*q)
	if *q = slices.DeleteFunc(*q, isRemoved); len(*q) < length {
		for index, t := range *q {
			t.index = index
		}
		heap.Init(q)
	}
}

func (q *ageQueue) Len() int           { return len(*q) }
func (q *ageQueue) Less(i, j int) bool { return (*q)[i].isOlderThan((*q)[j]) }

func (q *ageQueue) Swap(i, j int) {
	(*q)[i], (*q)[j] = (*q)[j], (*q)[i]
	(*q)[i].index, (*q)[j].index = i, j
}

func (q *ageQueue) Push(added any) {
	t := added.(*Ticket)
	t.index, *q = len(*q), append(*q, t)
}

func (q *ageQueue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return t
}

func (t *Ticket) isOlderThan(other *Ticket) bool {
	return t.startedAt < other.startedAt || t.startedAt == other.startedAt && t.sequence < other.sequence
}

// selectOlder accepts nil for no request.
func selectOlder(first, second *Ticket) *Ticket {
	if first == nil || second != nil && second.isOlderThan(first) {
		return second
	}
	return first
}

// turn is the state of a flow in a roundRobin.
type turn struct {
	credit   int64
	isMember bool
}

func (t *turn) getTurn() *turn    { return t }
func (t *turn) charge(cost int64) { t.credit -= cost }

type flow interface {
	getTurn() *turn
	hasRequests() bool
}

// roundRobin is deficit round robin: over time, the flows that have requests are charged equally.
type roundRobin[Flow flow] struct{ flows fifo[Flow] }

func (r *roundRobin[Flow]) add(added Flow) {
	if state := added.getTurn(); !state.isMember {
		state.isMember = true
		r.flows.push(added)
	}
}

// getNext returns the flow whose turn it is, and drops those without a request.
func (r *roundRobin[Flow]) getNext() (next Flow, exists bool) {
	for !r.flows.isEmpty() {
		first := r.flows.peek()
		switch state := first.getTurn(); {
		case !first.hasRequests():
			r.flows.pop()
			state.isMember, state.credit = false, min(state.credit, 0)
		case state.credit > 0:
			return first, true
		default:
			state.credit += quantum
			r.flows.push(r.flows.pop())
		}
	}
	return next, false
}

// all yields the members, some of which may have no request.
func (r *roundRobin[Flow]) all(yield func(Flow) bool) {
	for _, member := range r.flows.values {
		if !yield(member) {
			return
		}
	}
}
