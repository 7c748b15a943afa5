package client

import (
	"syscall"

	pb "github.com/mulberry-render-works/rangefs/proto"
)

// cancelSequence makes one attempt to store ECANCELED as the result of the mutation of x. That has no effect if an
// attempt of x has applied. The next attempt of x gets the stored result in both cases.
func (o *operation) cancelSequence(x *exchange) {
	cancellation := o.client.acquireExchange()
	defer o.client.releaseExchange(cancellation)
	cancellation.setMutation(pb.MutationKind_MUTATION_KIND_CANCEL, x.owner, "")
	cancellation.session.Sequence, cancellation.request.Session = x.session.Sequence, &x.session
	if o.send(cancellation, false) == nil {
		_, _ = o.waitForPass(cancellation, cancellation.pass.StartedAt()+routeSuspicionDelay)
	}
}

// handleCancellation turns the result of a cancelled sequence into a refusal, and makes the next attempt take a new sequence.
func (o *operation) handleCancellation(x *exchange) {
	if x.response.Status == pb.Status_STATUS_OK && x.response.Errno == uint32(syscall.ECANCELED) {
		x.response.Status, x.mayApply = pb.Status_STATUS_RETRY, false
		o.endMutation(x)
	}
}
