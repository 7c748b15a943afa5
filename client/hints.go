package client

import (
	"strings"
	"sync"

	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
)

// hint is what a name referred to when the client last saw it: a directory, or a symbolic link with a target.
type hint struct {
	child  uint64
	target string
}

// hintTable is the path cache of one file system. It holds two generations, and evicts the older as a whole, so a
// hint stays for as long as it is used in each.
type hintTable struct {
	// generationSize is zero if the cache is disabled.
	generationSize int

	mutex             sync.RWMutex
	current, previous map[edge.Key]hint
}

func (t *hintTable) find(parent uint64, name string) (found hint, exists bool) {
	key := edge.Key{Parent: parent, Name: name}
	t.mutex.RLock()
	found, isCurrent := t.current[key]
	if !isCurrent {
		found, exists = t.previous[key]
	}
	t.mutex.RUnlock()
	if exists {
		t.put(parent, name, found)
	}
	return found, exists || isCurrent
}

func (t *hintTable) put(parent uint64, name string, added hint) {
	if t.generationSize == 0 {
		return
	}
	key := edge.Key{Parent: parent, Name: strings.Clone(name)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.previous, key)
	if _, exists := t.current[key]; !exists && (t.current == nil || len(t.current) >= t.generationSize) {
		t.current, t.previous = map[edge.Key]hint{}, t.current
	}
	t.current[key] = added
}

func (t *hintTable) drop(parent uint64, name string) {
	key := edge.Key{Parent: parent, Name: name}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.current, key)
	delete(t.previous, key)
}

func (t *hintTable) getSize() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.current) + len(t.previous)
}
