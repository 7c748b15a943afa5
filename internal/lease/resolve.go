package lease

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// minShortcutLength is the least number of components for which a shortcut saves time.
const minShortcutLength = 2

// shortcut is the result of resolving several components, so that one map access replaces one for each.
type shortcut struct {
	directory      uint64
	componentCount int
	// expiresAt is the earliest refreshAt of the entries. A renewal does not extend it.
	expiresAt time.Duration
	// caller may search every parent on the way. It is nil if every user may.
	caller *pb.Credentials
}

// CachedPrefix is the part of a path that the cache resolves.
type CachedPrefix struct {
	// Directory is the inode reached, and Rest the components that follow it.
	Directory      uint64
	Rest           string
	ComponentCount int
	// IsDenied is set if the caller may not search Directory.
	IsDenied bool
	// IsAbsent is set if Directory lacks the first component of Rest.
	IsAbsent bool
	// ExpiredServers are the addresses whose renewal would extend the prefix.
	ExpiredServers []string
	// ExpiringServer, unless empty, is an address whose timer is still valid and should be renewed. It is reported
	// once per timer.
	ExpiringServer string
}

// Resolve follows the components of path, which single slashes separate, from directory for as long
// as they have entries that are valid at now. caller must never be modified afterwards.
func (c *Cache) Resolve(fileSystemID, directory uint64, path string, caller *pb.Credentials, now time.Duration) CachedPrefix {
	prefix := CachedPrefix{Directory: directory, Rest: path}
	start := directoryKey{fileSystemID, directory}
	// A path usually ends in a file, or else it is the parent of one.
	parentLength := strings.LastIndexByte(path, '/')
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if parentLength > 0 {
		for _, length := range [...]int{parentLength, len(path)} {
			found, isFound := c.shortcuts[dentryKey{start, path[:length]}]
			if isFound && now < found.expiresAt && (found.caller == nil || found.caller == caller) {
				prefix = CachedPrefix{Directory: found.directory, Rest: path[min(length+1, len(path)):], ComponentCount: found.componentCount}
				c.followEntries(fileSystemID, &prefix, caller, now)
				return prefix
			}
		}
	}
	followed := c.followEntries(fileSystemID, &prefix, caller, now)
	if prefix.ComponentCount >= minShortcutLength && !strings.Contains(prefix.Rest, "/") {
		if len(c.shortcuts) >= c.capacity {
			clear(c.shortcuts)
		}
		components := strings.TrimSuffix(path[:len(path)-len(prefix.Rest)], "/")
		c.shortcuts[dentryKey{start, strings.Clone(components)}] = followed
	}
	return prefix
}

// followEntries advances prefix one component at a time, and returns the shortcut for that advance.
func (c *Cache) followEntries(fileSystemID uint64, prefix *CachedPrefix, caller *pb.Credentials, now time.Duration) shortcut {
	followed := shortcut{expiresAt: math.MaxInt64}
	for directory, path := prefix.Directory, prefix.Rest; path != ""; {
		name, rest, _ := strings.Cut(path, "/")
		entry, found := c.findEntry(directoryKey{fileSystemID, directory}, name)
		if !found {
			break
		}
		if server := entry.server; now >= server.expiresAt {
			if now < server.suspectedUntil {
				break
			}
			if !slices.Contains(prefix.ExpiredServers, server.address) {
				prefix.ExpiredServers = append(prefix.ExpiredServers, server.address)
			}
		} else if now >= server.refreshAt && prefix.ExpiringServer == "" {
			prefix.ExpiringServer, server.refreshAt = server.address, server.expiresAt
		}
		if entry.filter != "" {
			// The filter outlives an rmdir, after which the error is ENOENT for every caller.
			prefix.IsAbsent = len(prefix.ExpiredServers) == 0 && entry.permitsSearch(caller)
			break
		}
		directory, path = entry.inode, rest
		if len(prefix.ExpiredServers) > 0 {
			continue
		}
		if entry.parentMode&0o111 != 0o111 {
			if !entry.permitsSearch(caller) {
				prefix.IsDenied = true
				break
			}
			followed.caller = caller
		}
		prefix.Directory, prefix.Rest = directory, path
		prefix.ComponentCount++
		followed.directory, followed.expiresAt = directory, min(followed.expiresAt, entry.server.refreshAt)
		followed.componentCount++
	}
	return followed
}

// findEntry returns the dentry of name, or a filter of parent that excludes it.
func (c *Cache) findEntry(parent directoryKey, name string) (entry cachedDentry, found bool) {
	entry, found = c.entries[dentryKey{parent, name}]
	if found || c.filterBytes == 0 || name == "." || name == ".." || len(name) > inode.MaxNameLength {
		return entry, found
	}
	entry = c.entries[dentryKey{parent, inode.NameFilterKey}]
	return entry, entry.filter.Excludes(name)
}

func (e *cachedDentry) permitsSearch(caller *pb.Credentials) bool {
	parent := inode.Attributes{Mode: e.parentMode | inode.TypeDirectory.Mode(), UID: e.parentUID, GID: e.parentGID}
	return parent.Permits(caller, inode.PermissionExecute)
}
