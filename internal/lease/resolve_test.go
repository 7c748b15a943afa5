package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// newCacheWithShortcut caches x/y/z from two servers, of which "b" expires first, and resolves a file below it.
func newCacheWithShortcut(t *testing.T, caller *pb.Credentials) *Cache {
	t.Helper()
	cache := NewCache(10)
	cache.ApplyReply(newCacheReply("a", 1, 0, time.Second, 1, "x", 2), time.Second)
	cache.ApplyReply(newCacheReply("b", 1, 0, 0, 2, "y", 3), 0)
	cache.ApplyReply(newCacheReply("a", 1, 0, time.Second, 3, "z", 4), time.Second)
	for range 2 {
		require.Equal(t, CachedPrefix{Directory: 4, Rest: "f", ComponentCount: 3}, cache.Resolve(cacheTestFileSystem, 1, "x/y/z/f", caller, time.Second))
		require.Equal(t, CachedPrefix{Directory: 4, ComponentCount: 3}, cache.Resolve(cacheTestFileSystem, 1, "x/y/z", caller, time.Second))
		require.Len(t, cache.shortcuts, 1)
	}
	return cache
}

func TestShortcutEndsWithItsEarliestTimer(t *testing.T) {
	cache := newCacheWithShortcut(t, nil)
	require.Equal(t, []string{"b"}, cache.Resolve(cacheTestFileSystem, 1, "x/y/z/f", nil, cacheTestDuration).ExpiredServers)
}

func TestShortcutEndsWithARevocation(t *testing.T) {
	cache := newCacheWithShortcut(t, nil)
	cache.ApplyRevocation("b", newCacheRevocation(1, 1, 2, "y"), time.Second)
	require.Equal(t, "y/z/f", cache.Resolve(cacheTestFileSystem, 1, "x/y/z/f", nil, time.Second).Rest)
}

func TestShortcutDoesNotAdmitAnotherCaller(t *testing.T) {
	cache := newCacheWithShortcut(t, &pb.Credentials{Uid: 10})
	require.True(t, cache.Resolve(cacheTestFileSystem, 1, "x/y/z/f", &pb.Credentials{Uid: 11}, time.Second).IsDenied)
}
