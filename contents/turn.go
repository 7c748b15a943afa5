package contents

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

const (
	// minConflictsForTurn is the count of conflicts after which a commit requests a turn, since a faster client could starve it.
	minConflictsForTurn = 2
	// A turn lasts for attemptsPerTurn of the refused attempts, within these bounds. The commit ends it earlier.
	attemptsPerTurn  = 4
	minTurn, maxTurn = 50 * time.Millisecond, 8 * time.Second
	// A backoff lasts for up to backoffFactor times the time since the first conflict. Without maxBackoff, the oldest commit would starve.
	backoffFactor, maxBackoff = 2, time.Second
	// maxRepetitionDelay is the time after a refusal within which a TryWriteAt counts as its repetition.
	maxRepetitionDelay = time.Second
)

// contention is what a commit has met of other clients.
type contention struct {
	// conflictCount counts its refusals and its waits for a turn, since firstConflictAt.
	conflictCount   int
	firstConflictAt time.Time
	// attemptDuration is that of the last refused attempt.
	attemptDuration time.Duration
	// mayRequestTurn allows one request after each conflict.
	mayRequestTurn bool
	// needsBackoff is set by a refusal that a turn has not prevented.
	needsBackoff bool
	// passedTurn is the turn of this commit, or the last one for which it has waited.
	passedTurn uint64
	// lacksTurns is set once the servers have ignored the request of one, as they do before cluster version 4.
	lacksTurns bool
}

func (c *contention) recordConflict() {
	if c.conflictCount++; c.conflictCount == 1 {
		c.firstConflictAt = time.Now()
	}
	c.mayRequestTurn = c.conflictCount >= minConflictsForTurn
}

// negotiateTurn precedes the plan for version. It fails with errRepeat after it has requested a turn, or waited for another's.
func (c *commit) negotiateTurn(ctx context.Context, version uint64) error {
	if c.needsBackoff {
		c.needsBackoff = false
		return cmp.Or(c.waitForBackoff(ctx, maxBackoff), errRepeat)
	}
	if version == c.passedTurn {
		return nil
	}
	// A longer turn replaces a shorter one. So a commit that is slow, or has waited for long, need not find the file without one.
	own, other := c.getTurnDuration(), inode.GetTurnDuration(version)
	if c.mayRequestTurn && !c.lacksTurns && own > other {
		c.mayRequestTurn = false
		c.requestTurn(ctx, own)
		return errRepeat
	}
	if other == 0 {
		return nil
	}
	c.recordConflict()
	for end := time.Now().Add(other); c.getView().getVersion() == version && time.Now().Before(end); {
		if err := c.waitForBackoff(ctx, time.Until(end)); err != nil {
			return err
		}
	}
	c.passedTurn = version
	return errRepeat
}

func (c *contention) getTurnDuration() time.Duration {
	return min(max(minTurn, attemptsPerTurn*c.attemptDuration, time.Since(c.firstConflictAt)), maxTurn)
}

// refusal is the contention of a TryWriteAt that has failed with EUCLEAN. Its caller may repeat it at the new end of the file.
type refusal struct {
	contention
	refusedAt time.Time
}

// recordRefusal requests a turn for the next repetition if the commit was one, since each could find another client's append.
func (c *commit) recordRefusal(isRepetition bool) {
	if c.recordConflict(); isRepetition && !c.lacksTurns {
		c.mayRequestTurn = false
		c.requestTurn(c.fileSystem.lifetime, c.getTurnDuration())
	}
	c.lastRefusal = refusal{c.contention, time.Now()}
}

// waitForBackoff refreshes the view after a random delay of up to limit, which grows with the time since the first conflict. So the
// attempts of many clients spread until few of them meet.
func (c *commit) waitForBackoff(ctx context.Context, limit time.Duration) error {
	if err := clock.Sleep(ctx, time.Millisecond+rand.N(min(backoffFactor*time.Since(c.firstConflictAt), maxBackoff, limit)+1)); err != nil {
		return err
	}
	err := c.refresh(ctx, c.getNextTicket())
	if err == nil {
		c.recordProgress()
	}
	return err
}

// recordProgress follows an answer of the servers that shows another client's commit or turn. Without turns, those need never end.
func (c *commit) recordProgress() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.lacksTurns {
		c.progressedAt = time.Now()
		c.fileSystem.counters.turnWaits.Add(1)
	}
}

// requestTurn replaces the version by a turn. After a failure, the next attempt meets any lasting error.
func (c *commit) requestTurn(ctx context.Context, duration time.Duration) {
	if c.lockRequests(ctx) != nil {
		return
	}
	defer c.unlockRequests()
	r, change := c.beginRequest(), client.NewVersionChange()
	change.Attributes.Fields, change.Attributes.Turn = change.Attributes.Fields|client.FieldOpenForWrite, duration
	result, err := c.metadata.ChangeExtents(ctx, c.number, change) // An attempt that applies late changes no byte.
	if err != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.passedTurn, c.lacksTurns = result.Contents.Version, inode.GetTurnDuration(result.Contents.Version) == 0
	c.advanceDepartures(&change, result, nil)
	c.setView(r, c.view.withChange(&change, result), result.Contents.PreviousVersion)
}
