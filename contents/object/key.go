package object

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
)

// Prefix starts the key of each object that [Write] creates.
const Prefix = "objects/"

// A process takes turns among activeDirectoryCount random directories, and puts objectsPerDirectory objects into each. The
// first use of a directory costs a lookup or a mkdir, and another sync. A single one would serialize the creates.
const activeDirectoryCount, objectsPerDirectory = 8, 256

var (
	directorySeed = maphash.MakeSeed()
	drawCount     atomic.Uint64
)

func drawID() uint64 {
	count := drawCount.Add(1)
	directory := maphash.Comparable(directorySeed, [2]uint64{count % activeDirectoryCount, count / (activeDirectoryCount * objectsPerDirectory)})
	return directory<<48 | rand.Uint64N(spilledMask)
}

// FormatKey returns the key of an object of an inode: objects/XX/YY/INODE-ID in hexadecimal, where XX and YY are the first
// bytes of id. An id of zero names the inode's content file.
func FormatKey(inode, id uint64) string {
	if id == 0 {
		return fmt.Sprintf("files/%02x/%x", inode&0xff, inode)
	}
	return fmt.Sprintf(Prefix+"%02x/%02x/%x-%016x", id>>56, id>>48&0xff, inode, id)
}

// ParseKey is the inverse of [FormatKey] for the keys that start with [Prefix].
func ParseKey(key string) (inode, id uint64, isValid bool) {
	inodeText, idText, _ := strings.Cut(key[strings.LastIndexByte(key, '/')+1:], "-")
	inode, inodeError := strconv.ParseUint(inodeText, 16, 64)
	id, idError := strconv.ParseUint(idText, 16, 64)
	if inodeError != nil || idError != nil || id == 0 || FormatKey(inode, id) != key {
		return 0, 0, false
	}
	return inode, id, true
}
