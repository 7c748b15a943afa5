package simulation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// stateCheckInterval is the distance, in log indexes, between two comparisons of a group's state.
const stateCheckInterval = 4

// appliedEntry is what the first replica that applied a log index observed.
type appliedEntry struct {
	nodeName                           string
	term, entryChecksum, stateChecksum uint64
}

type logAddress struct{ groupID, index uint64 }

// replicaChecker requires that all replicas of a group, in replays too, apply the same entry at each index and reach the same
// state. Unlike the final fsck, it covers the managers, deleted replicas, and differences that a snapshot later overwrites.
type replicaChecker struct {
	mutex   sync.Mutex
	entries map[logAddress]appliedEntry
	// problems has the first difference in each group.
	problems        map[uint64]string
	comparisonCount int
}

func newReplicaChecker() *replicaChecker {
	return &replicaChecker{entries: map[logAddress]appliedEntry{}, problems: map[uint64]string{}}
}

func (c *replicaChecker) observeApply(nodeName string, groupID uint64, batch *multiraft.Batch, stateMachine multiraft.StateMachine) {
	applied := appliedEntry{nodeName: nodeName, term: batch.Term, entryChecksum: computeEntryChecksum(batch)}
	var err error
	if batch.Index%stateCheckInterval == 0 {
		applied.stateChecksum, err = computeStateChecksum(groupID, stateMachine)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	address := logAddress{groupID, batch.Index}
	first, isKnown := c.entries[address]
	switch {
	case c.problems[groupID] != "":
	case err != nil:
		c.problems[groupID] = fmt.Sprintf("group %d, index %d: checksum on %s: %v", groupID, batch.Index, nodeName, err)
	case !isKnown:
		c.entries[address] = applied
	case first.term != applied.term || first.entryChecksum != applied.entryChecksum:
		c.problems[groupID] = fmt.Sprintf("group %d, index %d: replicas applied different entries: %+v and %+v", groupID, batch.Index, first, applied)
	case first.stateChecksum != applied.stateChecksum:
		c.problems[groupID] = fmt.Sprintf("group %d, index %d: replicas have different states: %+v and %+v", groupID, batch.Index, first, applied)
	default:
		c.comparisonCount++
	}
}

func computeEntryChecksum(batch *multiraft.Batch) uint64 {
	encoded := binary.AppendVarint(nil, batch.WallTime)
	for _, command := range batch.Commands {
		encoded = binary.LittleEndian.AppendUint64(encoded, xxhash.Sum64(command))
	}
	return xxhash.Sum64(encoded)
}

func computeStateChecksum(groupID uint64, stateMachine multiraft.StateMachine) (uint64, error) {
	snapshot := stateMachine.Snapshot()
	defer snapshot.Release()
	if groupID != manager.GroupID {
		return snapshot.(interface{ GetChecksum() (uint64, error) }).GetChecksum()
	}
	var encoded bytes.Buffer
	if _, err := snapshot.WriteTo(&encoded); err != nil {
		return 0, err
	}
	var checkpoint pb.ManagerCheckpoint
	if err := checkpoint.UnmarshalVT(encoded.Bytes()); err != nil {
		return 0, err
	}
	return sumRecordChecksums(&checkpoint)
}

// sumRecordChecksums ignores the order of the records of checkpoint, which is that of Go's maps.
func sumRecordChecksums(checkpoint *pb.ManagerCheckpoint) (sum uint64, err error) {
	addRecord := func(record proto.Message) {
		encoded, marshalErr := proto.MarshalOptions{Deterministic: true}.Marshal(record)
		sum, err = sum+xxhash.Sum64(encoded), cmp.Or(err, marshalErr)
	}
	message := checkpoint.ProtoReflect()
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.IsList() && field.Message() != nil {
			for index := range value.List().Len() {
				addRecord(value.List().Get(index).Message().Interface())
			}
			message.Clear(field)
		}
		return true
	})
	addRecord(checkpoint)
	return sum, err
}
