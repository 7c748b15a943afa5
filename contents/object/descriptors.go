package object

import (
	"maps"
	"os"
	"sync"
	"time"
)

const (
	maxCachedDescriptors = 256
	// descriptorLifetime bounds the time for which a descriptor keeps the space of a deleted object, or hides its replacement.
	descriptorLifetime = 3 * time.Second
)

// descriptorCache keeps objects open between reads. The Close of an os.File lets the reads in progress finish, and makes
// later ones fail, so there are no reference counts.
type descriptorCache struct {
	mutex   sync.Mutex
	entries map[string]cachedDescriptor
}

type cachedDescriptor struct {
	file  *os.File
	timer *time.Timer
}

func (c *descriptorCache) find(key string) *os.File {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[key].file
}

// add reports whether the cache has taken file. A full cache evicts a random entry.
func (c *descriptorCache) add(key string, file *os.File) bool {
	var evicted *os.File
	defer func() { evicted.Close() }() // Close accepts nil, and must not hold the mutex.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[key].file != nil {
		return false
	}
	if c.entries == nil {
		c.entries = map[string]cachedDescriptor{}
	}
	if len(c.entries) == maxCachedDescriptors {
		for evictedKey, entry := range c.entries {
			evicted = entry.file
			entry.timer.Stop()
			delete(c.entries, evictedKey)
			break
		}
	}
	c.entries[key] = cachedDescriptor{file, time.AfterFunc(descriptorLifetime, func() { c.evict(key, file) })}
	return true
}

func (c *descriptorCache) evict(key string, file *os.File) {
	c.mutex.Lock()
	if entry := c.entries[key]; entry.file == file {
		entry.timer.Stop()
		delete(c.entries, key)
	}
	c.mutex.Unlock()
	file.Close()
}

func (c *descriptorCache) evictAll() {
	c.mutex.Lock()
	entries := maps.Clone(c.entries)
	c.mutex.Unlock()
	for key, entry := range entries {
		c.evict(key, entry.file)
	}
}
