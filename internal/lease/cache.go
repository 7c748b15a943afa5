package lease

import (
	"strings"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// renewalBackoff is how long the expired entries of a server count as absent after it failed to
// answer a renewal, so that a dead server does not delay every path that it once served.
const renewalBackoff = 5 * time.Second

// maxFilterBytes bounds the name filters of one cache.
const maxFilterBytes = 8 << 20

// Cache is the client end: the grants of one client from every server. It is safe for concurrent use.
type Cache struct {
	mutex    sync.Mutex
	capacity int
	servers  map[string]*serverLease
	entries  map[dentryKey]cachedDentry
	// childCounts spares the revocation of a parent without entries a scan of the cache.
	childCounts map[directoryKey]int
	// shortcuts summarize chains of entries. They are discarded whenever an entry is.
	shortcuts   map[dentryKey]shortcut
	filterBytes int
	// lastReading is that of the last ObserveClocks, and resumedAt the time of the last one that found a suspension.
	lastReading clockReading
	resumedAt   time.Duration
}

type directoryKey struct{ fileSystemID, inode uint64 }

type dentryKey struct {
	parent directoryKey
	name   string
}

type cachedDentry struct {
	server      *serverLease
	partitionID uint64
	inode       uint64
	parentMode  uint32
	parentUID   uint32
	parentGID   uint32
	// filter is set, in place of inode, under the name inode.NameFilterKey.
	filter inode.NameFilter
}

// serverLease is the state shared by all grants of one server.
type serverLease struct {
	address        string
	epoch          uint64
	sequence       uint64
	hasEpoch       bool
	epochChangedAt time.Duration
	// isEpochFromPush means that sequence may be below one that was acknowledged before the change.
	isEpochFromPush bool
	expiresAt       time.Duration
	// renewAt is the middle of the timer.
	renewAt time.Duration
	// refreshAt is three quarters into the timer. From then on a use of an entry asks for a renewal.
	refreshAt time.Duration
	// suspectedUntil ends the backoff after a failed renewal.
	suspectedUntil time.Duration
	entryCount     int
}

// NewCache returns a cache that holds at most capacity entries.
func NewCache(capacity int) *Cache {
	return &Cache{
		capacity: capacity, servers: map[string]*serverLease{},
		entries: map[dentryKey]cachedDentry{}, childCounts: map[directoryKey]int{}, shortcuts: map[dentryKey]shortcut{},
	}
}

// NeedsRenewal reports whether the timer of the server at address is unknown or past its half.
func (c *Cache) NeedsRenewal(address string, now time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	server := c.servers[address]
	return server == nil || now >= server.renewAt
}

// CacheReply is the part of a response that concerns leases, with the context of its request.
type CacheReply struct {
	Address string
	// SentAt is a time before the request was sent.
	SentAt time.Duration
	Status *pb.LeaseStatus
	// The remaining fields are set for a lookup. Path holds the components that Grants index.
	FileSystemID uint64
	PartitionID  uint64
	Path         string
	Grants       []*pb.LeaseGrant
}

// ApplyReply records the renewal and the grants of a response.
func (c *Cache) ApplyReply(reply CacheReply, now time.Duration) {
	status := reply.Status
	c.mutex.Lock()
	defer c.mutex.Unlock()
	server := c.getServer(reply.Address)
	// Epochs have no order. Only a request sent after the last change is sure to report a later state.
	if server.hasEpoch && reply.SentAt <= server.epochChangedAt && (status.Epoch != server.epoch || server.isEpochFromPush) {
		return
	}
	if !server.hasEpoch || status.Epoch != server.epoch {
		c.changeEpoch(server, status.Epoch, now)
	}
	if status.RevocationSequence > server.sequence {
		c.dropServer(server)
		server.sequence = status.RevocationSequence
	}
	if duration := time.Duration(status.RenewedNanoseconds); duration > 0 && reply.SentAt >= c.resumedAt && reply.SentAt+duration > server.expiresAt {
		server.expiresAt, server.renewAt, server.suspectedUntil = reply.SentAt+duration, reply.SentAt+duration/2, 0
		server.refreshAt = server.expiresAt - duration/4
	}
	// A revocation that has overtaken the reply may have named its grants.
	if status.RevocationSequence == server.sequence {
		c.insertGrants(server, reply)
	}
}

// ApplyRevocation drops the revoked entries. The caller sends the returned acknowledgement afterwards.
func (c *Cache) ApplyRevocation(address string, revocation *pb.LeaseRevocation, now time.Duration) *pb.LeaseAcknowledgement {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	server := c.getServer(address)
	if !server.hasEpoch || revocation.Epoch != server.epoch {
		c.changeEpoch(server, revocation.Epoch, now)
		server.isEpochFromPush = true
	}
	if revocation.Sequence > server.sequence+1 {
		c.dropServer(server)
	}
	server.sequence = max(server.sequence, revocation.Sequence)
	if len(revocation.Keys) == 0 && server.entryCount > 0 {
		c.dropMatching(func(_ dentryKey, entry cachedDentry) bool {
			return entry.server == server && entry.partitionID == revocation.PartitionId
		})
	}
	for _, key := range revocation.Keys {
		parent := directoryKey{revocation.FileSystemId, key.Parent}
		if len(key.Name) > 0 {
			c.drop(dentryKey{parent, string(key.Name)})
		} else if c.childCounts[parent] > 0 {
			c.dropMatching(func(key dentryKey, _ cachedDentry) bool { return key.parent == parent })
		}
	}
	return &pb.LeaseAcknowledgement{Epoch: revocation.Epoch, Sequence: revocation.Sequence}
}

// RecordRenewalFailure notes that the server at address did not renew its timer.
func (c *Cache) RecordRenewalFailure(address string, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.getServer(address).suspectedUntil = now + renewalBackoff
}

// Close drops every entry and refuses later grants. It returns the addresses of the servers that may
// still wait for this client, which the caller can then release.
func (c *Cache) Close(now time.Duration) (addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.capacity = 0
	for address, server := range c.servers {
		c.dropServer(server)
		// The server's timer started after the client's and has a margin.
		if now < server.expiresAt+2*(server.expiresAt-server.renewAt) || server.expiresAt == 0 {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// Len returns the number of entries, including expired ones.
func (c *Cache) Len() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.entries)
}

func (c *Cache) getServer(address string) *serverLease {
	server := c.servers[address]
	if server == nil {
		server = &serverLease{address: address}
		c.servers[address] = server
	}
	return server
}

func (c *Cache) changeEpoch(server *serverLease, epoch uint64, now time.Duration) {
	c.dropServer(server)
	*server = serverLease{address: server.address, epoch: epoch, hasEpoch: true, epochChangedAt: now}
}

func (c *Cache) insertGrants(server *serverLease, reply CacheReply) {
	if len(reply.Grants) == 0 || c.capacity == 0 {
		return
	}
	names := strings.Split(reply.Path, "/")
	for _, grant := range reply.Grants {
		if int(grant.ComponentIndex) >= len(names) {
			continue
		}
		key := dentryKey{directoryKey{reply.FileSystemID, grant.Parent}, strings.Clone(names[grant.ComponentIndex])}
		if len(grant.NameFilter) > 0 {
			key.name = inode.NameFilterKey
		}
		if key.name == "." || key.name == ".." {
			continue // no revocation names these
		}
		entry := cachedDentry{
			server: server, partitionID: reply.PartitionID, inode: grant.Inode,
			parentMode: grant.ParentMode, parentUID: grant.ParentUid, parentGID: grant.ParentGid, filter: inode.NameFilter(grant.NameFilter),
		}
		if c.entries[key] == entry {
			continue
		}
		c.drop(key)
		for len(c.entries) >= c.capacity || len(c.entries) > 0 && c.filterBytes+len(entry.filter) > maxFilterBytes {
			c.evictEntry()
		}
		c.filterBytes += len(entry.filter)
		c.entries[key] = entry
		c.childCounts[key.parent]++
		server.entryCount++
	}
}

// evictEntry drops an arbitrary entry, so that a hit needs no write for a recency list.
func (c *Cache) evictEntry() {
	for key := range c.entries {
		c.drop(key)
		return
	}
}

func (c *Cache) drop(key dentryKey) {
	entry, found := c.entries[key]
	if !found {
		return
	}
	delete(c.entries, key)
	clear(c.shortcuts)
	entry.server.entryCount--
	c.filterBytes -= len(entry.filter)
	if c.childCounts[key.parent]--; c.childCounts[key.parent] == 0 {
		delete(c.childCounts, key.parent)
	}
}

func (c *Cache) dropServer(server *serverLease) {
	if server.entryCount > 0 {
		c.dropMatching(func(_ dentryKey, entry cachedDentry) bool { return entry.server == server })
	}
}

func (c *Cache) dropMatching(matches func(dentryKey, cachedDentry) bool) {
	for key, entry := range c.entries {
		if matches(key, entry) {
			c.drop(key)
		}
	}
}
