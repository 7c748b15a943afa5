package client

import (
	"errors"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

var errOwnerChanged = errors.New("the sequence to cancel belongs to the session of another partition")

// cancelSequence makes one attempt to store ECANCELED as the result of the mutation of x, and reports whether it is
// stored. It has no effect if an attempt of x has applied. The next attempt of x gets the stored result in both cases.
func (o *operation) cancelSequence(x *exchange) bool {
	cancellation := o.client.acquireExchange()
	defer o.client.releaseExchange(cancellation)
	cancellation.setMutation(pb.MutationKind_MUTATION_KIND_CANCEL, x.owner, "")
	cancellation.entry, cancellation.session.Sequence, cancellation.request.Session = x.entry, x.session.Sequence, &x.session
	cancellation.firstSentAt, cancellation.deadline = x.firstSentAt, o.client.clock.Now()+routeSuspicionDelay
	if o.send(cancellation, false) != nil {
		return false
	}
	_, err := o.waitForSearch(cancellation, cancellation.search.StartedAt()+routeSuspicionDelay)
	return err == nil && isCancelled(&cancellation.response)
}

// renewSession stores a result under a new sequence. The session would otherwise expire while x waits for its turn, and the outcome of
// an attempt without a response would then stay unknown.
func (o *operation) renewSession(x *exchange) {
	renewal := o.client.acquireExchange()
	defer o.client.releaseExchange(renewal)
	renewal.setMutation(pb.MutationKind_MUTATION_KIND_CANCEL, x.owner, "")
	renewal.entry, renewal.firstSentAt = x.entry, x.firstSentAt
	o.beginRenewalSequence(x.entry.PartitionId, &renewal.session)
	defer o.endMutation(renewal)
	if o.send(renewal, false) == nil {
		_, _ = o.waitForSearch(renewal, renewal.search.StartedAt()+routeSuspicionDelay) // The next renewal repeats a failure.
	}
}

func isCancelled(response *pb.Response) bool {
	return response.Status == pb.Status_STATUS_OK && response.Errno == uint32(syscall.ECANCELED)
}

// handleCancellation turns the result of a cancelled sequence into a refusal, and makes the next attempt take a new sequence.
func (o *operation) handleCancellation(x *exchange) {
	if isCancelled(&x.response) && x.mutation.Kind != pb.MutationKind_MUTATION_KIND_CANCEL {
		x.response.Status, x.mayApply = pb.Status_STATUS_RETRY, false
		o.endMutation(x)
	}
}
