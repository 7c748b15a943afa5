package client

import (
	"sync"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// creationTable finds the files that a process removes after it has created them, with no listing of their directory in between.
// It evicts nothing, since a restore would bring back a forgotten journal. [FileSystem.ForgetCreation] bounds it.
type creationTable struct {
	mutex    sync.Mutex
	byName   map[createdName]*creation
	byInode  map[uint64]*creation
	creators map[creatorKey]*creator
	// recentCreators has hashDirectory of the processes that have added a name of any kind, also after its record has ended.
	recentCreators recentMap[struct{}]
	// forgotten has the latest creations of ForgetCreation, oldest first. A closed lock file may still be removed.
	forgotten []*creation
}

const maxForgottenCreations = 4096

func (t *creationTable) recordCreator(directory uint64, processID uint32) {
	if processID != 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.recentCreators.put(hashDirectory(directory, processID), struct{}{})
	}
}

type createdName struct {
	directory uint64
	name      string
}

type creatorKey struct {
	directory uint64
	processID uint32
}

// creator is a process with fileCount creations in one directory.
type creator struct {
	creatorKey
	fileCount, listingCount uint64
}

type creation struct {
	createdName
	number  uint64
	creator *creator
	// listingCount is that of the creator at the creation.
	listingCount uint64
}

func (t *creationTable) add(name createdName, number uint64, processID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byName == nil {
		t.byName, t.byInode, t.creators = map[createdName]*creation{}, map[uint64]*creation{}, map[creatorKey]*creator{}
	}
	t.removeLocked(t.byName[name])
	t.removeLocked(t.byInode[number])
	key := creatorKey{name.directory, processID}
	if t.creators[key] == nil {
		t.creators[key] = &creator{creatorKey: key}
	}
	created := &creation{name, number, t.creators[key], t.creators[key].listingCount}
	created.creator.fileCount++
	t.byName[name], t.byInode[number] = created, created
}

// removeLocked ignores nil.
func (t *creationTable) removeLocked(created *creation) {
	if created == nil {
		return
	}
	delete(t.byName, created.createdName)
	delete(t.byInode, created.number)
	if created.creator.fileCount--; created.creator.fileCount == 0 {
		delete(t.creators, created.creator.creatorKey)
	}
}

// forgetName is for a name that a rename may give to another file.
func (t *creationTable) forgetName(directory uint64, name []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(t.byName[createdName{directory, string(name)}])
}

func (t *creationTable) recordListing(key creatorKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if lister := t.creators[key]; lister != nil {
		lister.listingCount++
	}
}

// inspectRemoval reports whether processID has created a file in the directory of mutation, and whether that unlinks a temporary one.
func (t *creationTable) inspectRemoval(mutation *pb.Mutation, processID uint32) (isCreator, isTemporary bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	remover, created := t.creators[creatorKey{mutation.Inode, processID}], t.byName[createdName{mutation.Inode, string(mutation.Name)}]
	_, isRecentCreator := t.recentCreators.get(hashDirectory(mutation.Inode, processID))
	return remover != nil || isRecentCreator, created != nil && created.creator == remover && created.listingCount == remover.listingCount &&
		mutation.Kind == pb.MutationKind_MUTATION_KIND_UNLINK && (mutation.ExpectedRemovedInode == 0 || mutation.ExpectedRemovedInode == created.number)
}

// WithProcessID returns a handle for the calls of one of several processes, as a mount needs. Zero stands for an unknown one. A file
// that the process creates outside a batch and then removes, without listing its directory in between, is temporary:
// [FileSystem.RestoreTrash] of a directory omits it. The client remembers each such creation until [FileSystem.ForgetCreation].
func (f *FileSystem) WithProcessID(processID uint32) *FileSystem {
	other := f.WithCredentials(f.Credentials())
	other.options.processID = processID
	return other
}

// ForgetCreation frees the record that a handle of [FileSystem.WithProcessID] has made for the inode number, once 4,096 later calls
// have found one too. A mount calls it when the kernel drops the inode.
func (f *FileSystem) ForgetCreation(number uint64) {
	t := &f.state.creations
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if created := t.byInode[number]; created != nil {
		t.forgotten = append(t.forgotten, created)
	}
	if len(t.forgotten) > maxForgottenCreations {
		if oldest := t.forgotten[0]; t.byInode[oldest.number] == oldest {
			t.removeLocked(oldest)
		}
		t.forgotten = t.forgotten[1:]
	}
}
