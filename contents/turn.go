package contents

import (
	"context"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

const (
	// maxRefusalsWithoutTurn is the count of refusals after which a commit requests a turn, since a faster client could starve it.
	maxRefusalsWithoutTurn = 2
	// A turn lasts for attemptsPerTurn of the refused attempts, within these bounds. The commit ends it earlier.
	attemptsPerTurn  = 4
	minTurn, maxTurn = 50 * time.Millisecond, 8 * time.Second
)

// requestTurn replaces the version by a turn, and makes the view current. It requires requestLock.
func (c *commit) requestTurn(ctx context.Context, duration time.Duration) error {
	r, change := c.beginRequest(), client.ExtentChange{Kind: client.ExtentWrite}
	change.Attributes = client.AttributeChange{Fields: client.FieldOpenForWrite, Turn: duration}
	result, err := c.metadata.ChangeExtents(ctx, c.number, change) // An attempt that applies late changes no byte.
	if err != nil {
		return c.fetchPage(c.fileSystem.lifetime, c.getRefreshStart()) // The next attempt meets any lasting error.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.passedTurn = result.Contents.Version
	c.advanceDepartures(&change, result)
	c.setView(r, c.view.withChange(&change, result), result.Contents.PreviousVersion)
	return nil
}

// waitForTurn fails with errRepeat after it has waited for the end of another client's turn.
func (c *commit) waitForTurn(ctx context.Context, version uint64) error {
	duration := inode.GetTurnDuration(version)
	if duration == 0 || version == c.passedTurn {
		return nil
	}
	for delay, end := time.Millisecond, time.Now().Add(duration); c.getView().getVersion() == version && time.Now().Before(end); delay *= 2 {
		if err := clock.Sleep(ctx, min(delay, duration/8)); err != nil {
			return err
		}
		if err := c.refresh(ctx, c.getNextTicket()); err != nil {
			return err
		}
		delay = min(delay, duration)
	}
	c.passedTurn = version
	return errRepeat
}
