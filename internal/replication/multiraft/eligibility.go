package multiraft

// A replica that has just started may be wrong about its group in two ways. Its disk may be old (catchup.go), and a
// recovery may have discarded it while it was stopped (recoverycount.go). Every acknowledgement, confirmation, vote and
// campaign passes one of the two functions below. docs/architecture.md has their table.

// mayServe reports whether a response in term may count toward the majority of a commit or a read.
func (g *Group) mayServe(term uint64) bool {
	return !g.MayBeDiscarded() && (!g.needsCatchUp.Load() || term == g.term && g.hasEnoughAnswers())
}

// mayVote reports whether this replica may vote for a candidate, or be one, whose log ends at logEnd. isTransfer is true
// if the leader has started the election.
func (g *Group) mayVote(logEnd logPosition, isTransfer bool) bool {
	return !g.MayBeDiscarded() && (!g.needsCatchUp.Load() || g.coversOtherVoters(logEnd)) &&
		(isTransfer || g.host.clock.Now() >= g.election.votingStart)
}
