package mount

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// After a GETATTR has overtaken a change, the kernel can still lower its size, and discard the stores to a page that a READ has added.
func TestPageReadIsRefusedUntilAnOvertakenChangeHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, file, change := new(fileSystem), &openFile{number: 7}, newResize(7, 0)
		f.loop.attributeChanges.put(file.number, change)
		require.NoError(t, f.waitForOvertakenChange(file))

		change.isOvertaken.Store(true)
		require.ErrorIs(t, f.waitForOvertakenChange(file), errChangeUnapplied)
		require.NoError(t, f.waitForOvertakenChange(&openFile{number: 8}))

		time.AfterFunc(maxReplyDelay/2, func() { f.loop.attributeChanges.expireChange(change) })
		startTime := time.Now()
		require.NoError(t, f.waitForOvertakenChange(file))
		require.Equal(t, maxReplyDelay/2, time.Since(startTime))
	})
}
