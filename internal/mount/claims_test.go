package mount

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClaimLastsWhileItsThreadIsLinking(t *testing.T) {
	const number = 5
	var claims claimTable
	threadID := uint32(os.Getpid())
	claims.add(number, nameClaim{threadID: threadID, parent: 1, name: "source", repliedAt: time.Now().Add(-2 * claimDuration)})
	for _, isLinking := range []bool{false, true} {
		require.Equal(t, isLinking, claims.isContended(number, threadID+1, &lastLookup{parent: 1, name: "other"}, func(uint32) bool { return isLinking }))
	}
}

func TestClaimIsReleasedWhileItsThreadIsInspected(t *testing.T) {
	const number = 5
	var claims claimTable
	threadID := uint32(os.Getpid())
	claims.add(number, nameClaim{threadID: threadID, parent: 1, name: "source", repliedAt: time.Now().Add(-2 * claimDuration)})
	require.True(t, claims.isContended(number, threadID+1, &lastLookup{parent: 1, name: "other"}, func(uint32) bool {
		require.True(t, claims.mutex.TryLock(), "the FLUSH of an execve(2) would wait for the mutex")
		claims.mutex.Unlock()
		claims.remove(number, threadID)
		return true
	}))
}
