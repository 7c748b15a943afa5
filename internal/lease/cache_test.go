package lease

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	cacheTestDuration   = 5 * time.Second
	cacheTestFileSystem = 7
	cacheTestPartition  = 3
)

// newCacheReply grants the entry (parent, name) and renews the timer.
func newCacheReply(address string, epoch, sequence uint64, sentAt time.Duration, parent uint64, name string, child uint64) CacheReply {
	return CacheReply{
		Address: address, SentAt: sentAt, FileSystemID: cacheTestFileSystem, PartitionID: cacheTestPartition, Path: name,
		Status: &pb.LeaseStatus{Epoch: epoch, RevocationSequence: sequence, RenewedNanoseconds: int64(cacheTestDuration)},
		Grants: []*pb.LeaseGrant{{Parent: parent, Inode: child, ParentMode: 0o750, ParentUid: 10, ParentGid: 20}},
	}
}

func newCacheRevocation(epoch, sequence, parent uint64, name string) *pb.LeaseRevocation {
	return &pb.LeaseRevocation{
		Epoch: epoch, Sequence: sequence, FileSystemId: cacheTestFileSystem, PartitionId: cacheTestPartition,
		Keys: []*pb.LeaseKey{{Parent: parent, Name: []byte(name)}},
	}
}

func isCached(cache *Cache, parent uint64, path string, now time.Duration) bool {
	return cache.Resolve(cacheTestFileSystem, parent, path, nil, now).Rest == ""
}

func TestCacheCountsTheTimerFromTheSendTime(t *testing.T) {
	cache := NewCache(10)
	require.True(t, cache.NeedsRenewal("a", 0))
	cache.ApplyReply(newCacheReply("a", 1, 0, time.Second, 1, "x", 2), 3*time.Second)
	require.False(t, cache.NeedsRenewal("a", 3*time.Second))
	require.True(t, cache.NeedsRenewal("a", 3500*time.Millisecond))
	require.True(t, isCached(cache, 1, "x", 6*time.Second-1))
	require.False(t, isCached(cache, 1, "x", 6*time.Second))
}

func TestCacheGrantWithoutRenewalLeavesTheTimerUnchanged(t *testing.T) {
	cache := NewCache(10)
	reply := newCacheReply("a", 1, 0, 1, 1, "x", 2)
	reply.Status.RenewedNanoseconds = 0
	cache.ApplyReply(reply, 2)
	require.Equal(t, []string{"a"}, cache.Resolve(cacheTestFileSystem, 1, "x", nil, 3).ExpiredServers)
}

func TestCacheReportsEveryExpiredServerOnThePath(t *testing.T) {
	cache := NewCache(10)
	cache.ApplyReply(newCacheReply("a", 1, 0, 4*time.Second, 1, "w", 2), 4*time.Second)
	cache.ApplyReply(newCacheReply("b", 1, 0, 0, 2, "x", 3), 0)
	cache.ApplyReply(newCacheReply("a", 1, 0, 0, 3, "y", 4), 0)
	cache.ApplyReply(newCacheReply("c", 1, 0, 0, 4, "z", 5), 0)
	now := 6 * time.Second
	require.Equal(t, CachedPrefix{Directory: 2, Rest: "x/y/z/f", ComponentCount: 1, ExpiredServers: []string{"b", "c"}},
		cache.Resolve(cacheTestFileSystem, 1, "w/x/y/z/f", nil, now))

	cache.RecordRenewalFailure("b", now)
	require.Equal(t, CachedPrefix{Directory: 2, Rest: "x/y/z/f", ComponentCount: 1},
		cache.Resolve(cacheTestFileSystem, 1, "w/x/y/z/f", nil, now))
}

func TestCacheChecksSearchPermission(t *testing.T) {
	cache := NewCache(10)
	cache.ApplyReply(newCacheReply("a", 1, 0, 0, 1, "x", 2), 0)
	for caller, isDenied := range map[*pb.Credentials]bool{
		{Uid: 10}: false, {Uid: 11, Groups: []uint32{20}}: false, {Uid: 11, Gid: 21}: true, {}: false,
	} {
		require.Equal(t, isDenied, cache.Resolve(cacheTestFileSystem, 1, "x", caller, 0).IsDenied, caller)
	}
}

func TestCacheRevocationScopes(t *testing.T) {
	for name, test := range map[string]struct {
		revocation *pb.LeaseRevocation
		expected   []string
	}{
		"dentry":        {newCacheRevocation(1, 1, 1, "x"), []string{"y", "z", "other partition", "other server"}},
		"parent":        {newCacheRevocation(1, 1, 1, ""), []string{"z", "other partition", "other server"}},
		"partition":     {&pb.LeaseRevocation{Epoch: 1, Sequence: 1, PartitionId: cacheTestPartition}, []string{"other partition", "other server"}},
		"gap":           {newCacheRevocation(1, 2, 1, "x"), []string{"other server"}},
		"another epoch": {newCacheRevocation(2, 1, 1, "x"), []string{"other server"}},
	} {
		t.Run(name, func(t *testing.T) {
			cache := NewCache(10)
			replies := []CacheReply{
				newCacheReply("a", 1, 0, 0, 1, "x", 2), newCacheReply("a", 1, 0, 0, 1, "y", 3), newCacheReply("a", 1, 0, 0, 2, "z", 4),
				newCacheReply("a", 1, 0, 0, 100, "other partition", 5), newCacheReply("b", 1, 0, 0, 200, "other server", 6),
			}
			replies[3].PartitionID++
			for _, reply := range replies {
				cache.ApplyReply(reply, 0)
			}
			acknowledgement := cache.ApplyRevocation("a", test.revocation, 1)
			require.Equal(t, test.revocation.Epoch, acknowledgement.Epoch)
			require.Equal(t, test.revocation.Sequence, acknowledgement.Sequence)
			var remaining []string
			for _, reply := range replies {
				if isCached(cache, reply.Grants[0].Parent, reply.Path, 1) {
					remaining = append(remaining, reply.Path)
				}
			}
			require.Equal(t, test.expected, remaining)
			require.Equal(t, len(test.expected), cache.Len())
		})
	}
}

func TestCacheIgnoresAGrantThatItsRevocationOvertook(t *testing.T) {
	for _, isEpochKnown := range []bool{false, true} {
		cache := NewCache(10)
		if isEpochKnown {
			cache.ApplyReply(CacheReply{Address: "a", Status: &pb.LeaseStatus{Epoch: 1}}, 0)
		}
		cache.ApplyRevocation("a", newCacheRevocation(1, 1, 1, "x"), 2)
		cache.ApplyReply(newCacheReply("a", 1, 0, 1, 1, "x", 2), 3)
		require.Zero(t, cache.Len())
	}
}

func TestCacheNewGrantDoesNotReviveAMissedRevocation(t *testing.T) {
	for name, later := range map[string]CacheReply{
		"gap":           newCacheReply("a", 1, 1, time.Minute, 1, "y", 3),
		"another epoch": newCacheReply("a", 2, 0, time.Minute, 1, "y", 3),
	} {
		cache := NewCache(10)
		cache.ApplyReply(newCacheReply("a", 1, 0, 0, 1, "x", 2), 0)
		cache.ApplyReply(later, time.Minute)
		require.False(t, isCached(cache, 1, "x", time.Minute), name)
		require.True(t, isCached(cache, 1, "y", time.Minute), name)
	}
}

func TestCacheIgnoresADelayedReplyOfAnEarlierEpoch(t *testing.T) {
	cache := NewCache(10)
	cache.ApplyRevocation("a", newCacheRevocation(1, 1, 1, "x"), 2)
	cache.ApplyReply(newCacheReply("a", 2, 0, 3, 1, "y", 3), 4)
	cache.ApplyReply(newCacheReply("a", 1, 0, 1, 1, "x", 2), 5)
	require.False(t, isCached(cache, 1, "x", 5))
	require.True(t, isCached(cache, 1, "y", 5))
}

func TestCacheIsBounded(t *testing.T) {
	cache := NewCache(10)
	for index := range uint64(100) {
		cache.ApplyReply(newCacheReply("a", 1, 0, 0, index+1, "x", index+2), 0)
		require.True(t, isCached(cache, index+1, "x", 0))
	}
	require.Equal(t, 10, cache.Len())
	require.Len(t, cache.childCounts, 10)
}

func TestCacheAcceptsNothingAfterClose(t *testing.T) {
	cache := NewCache(10)
	cache.ApplyReply(newCacheReply("long expired", 1, 0, 0, 1, "x", 2), 0)
	cache.ApplyReply(newCacheReply("just expired", 1, 0, time.Minute-cacheTestDuration, 1, "y", 3), time.Minute)
	require.Equal(t, []string{"just expired"}, cache.Close(time.Minute))
	cache.ApplyReply(newCacheReply("a", 1, 0, time.Minute, 1, "z", 4), time.Minute)
	require.Zero(t, cache.Len())
}

// cacheModel is a server whose messages are delayed, reordered and lost. It changes a name once the
// client has acknowledged the revocation or every timer that covered the grant has expired.
type cacheModel struct {
	cache                          *Cache
	now, expiresAt, restartedUntil time.Duration
	epoch, sequence, acknowledged  uint64
	inodes                         map[string]uint64
	revocations                    map[string]cacheModelRevocation
	messages                       []func()
}

type cacheModelRevocation struct {
	epoch, sequence uint64
	deadline        time.Duration
}

func (m *cacheModel) lookUp(t *rapid.T) {
	name := rapid.SampledFrom([]string{"x", "y"}).Draw(t, "name")
	reply := newCacheReply("a", m.epoch, m.sequence, m.now, 1, name, m.inodes[name])
	if _, isBlocked := m.revocations[name]; isBlocked {
		reply.Grants = nil
	}
	if rapid.Bool().Draw(t, "renew") {
		m.expiresAt = m.now + cacheTestDuration
	} else {
		reply.Status.RenewedNanoseconds = 0
	}
	m.messages = append(m.messages, func() { m.cache.ApplyReply(reply, m.now) })
}

func (m *cacheModel) change(t *rapid.T) {
	name := rapid.SampledFrom([]string{"x", "y"}).Draw(t, "name")
	pending, isPending := m.revocations[name]
	if isPending {
		if m.now >= m.restartedUntil && (m.now >= pending.deadline || pending.epoch == m.epoch && m.acknowledged >= pending.sequence) {
			m.inodes[name]++
			delete(m.revocations, name)
		}
		return
	}
	m.sequence++
	m.revocations[name] = cacheModelRevocation{m.epoch, m.sequence, m.expiresAt}
	revocation := newCacheRevocation(m.epoch, m.sequence, 1, name)
	m.messages = append(m.messages, func() {
		if acknowledgement := m.cache.ApplyRevocation("a", revocation, m.now); acknowledgement.Epoch == m.epoch {
			m.acknowledged = max(m.acknowledged, acknowledgement.Sequence)
		}
	})
}

func TestCacheNeverServesAChangedEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &cacheModel{cache: NewCache(10), epoch: 1, inodes: map[string]uint64{"x": 100, "y": 200}, revocations: map[string]cacheModelRevocation{}}
		deliver := func(t *rapid.T) {
			if len(m.messages) > 0 {
				index := rapid.IntRange(0, len(m.messages)-1).Draw(t, "index")
				m.messages[index]()
				m.messages = slices.Delete(m.messages, index, index+1)
			}
		}
		actions := map[string]func(*rapid.T){
			"advance": func(t *rapid.T) {
				m.now += rapid.SampledFrom([]time.Duration{1, time.Second, cacheTestDuration}).Draw(t, "duration")
			},
			"restart": func(*rapid.T) { m.epoch, m.sequence, m.acknowledged, m.restartedUntil = m.epoch+1, 0, 0, m.expiresAt },
			"": func(t *rapid.T) {
				for name, expected := range m.inodes {
					if prefix := m.cache.Resolve(cacheTestFileSystem, 1, name, nil, m.now); prefix.Rest == "" {
						require.Equal(t, expected, prefix.Directory)
					}
				}
			},
		}
		for weight := range 4 {
			actions[fmt.Sprint("look up ", weight)], actions[fmt.Sprint("change ", weight)] = m.lookUp, m.change
			actions[fmt.Sprint("deliver ", weight)] = deliver
		}
		t.Repeat(actions)
	})
}
