package multiraft

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// The data of a normal log entry is empty, or holds uvarints and length-prefixed commands:
//
//	entryVersion wallTime command...
//
// The data of a configuration entry is a raftpb.ConfChange whose context is a pb.RaftMemberChange.
const entryVersion = 1

func appendEntryHeader(buffer []byte, wallTime int64) []byte {
	return appendIntegers(buffer, entryVersion, uint64(wallTime))
}

// decodeCommands calls visit with each command of a normal entry. The commands alias data.
func decodeCommands(data []byte, visit func(command []byte)) (wallTime int64, err error) {
	if len(data) == 0 {
		return 0, nil
	}
	d := decoder{data: data}
	if version := d.readInteger(); version != entryVersion {
		return 0, fmt.Errorf("entry format version is %d, expected %d", version, entryVersion)
	}
	wallTime = int64(d.readInteger())
	for len(d.data) > 0 {
		visit(d.readBytes())
	}
	return wallTime, d.err
}

func encodeMemberChange(change *pb.RaftMemberChange) (*raftpb.ConfChange, error) {
	context, err := change.MarshalVT()
	return &raftpb.ConfChange{Context: context}, err
}

func decodeMemberChange(data []byte) (*pb.RaftMemberChange, error) {
	var wrapper raftpb.ConfChange
	if err := proto.Unmarshal(data, &wrapper); err != nil {
		return nil, err
	}
	change := &pb.RaftMemberChange{}
	return change, change.UnmarshalVT(wrapper.Context)
}

var memberChangeSchema = schema.New(&pb.RaftMemberChange{})

// checkMemberChangeIsKnown fails for a change that only a later release can apply.
func checkMemberChangeIsKnown(change *pb.RaftMemberChange) error {
	if change.Type > uint32(forceSoleVoter) {
		return fmt.Errorf("type %d is %w", change.Type, schema.ErrUnknown)
	}
	encoded, err := change.MarshalVT()
	return cmp.Or(err, memberChangeSchema.Check(encoded))
}

// validateEntry keeps an entry that could not be applied out of the log.
func validateEntry(entry *raftpb.Entry) error {
	var err error
	switch entry.GetType() {
	case raftpb.EntryNormal:
		_, err = decodeCommands(entry.Data, func([]byte) {})
	case raftpb.EntryConfChange:
		_, err = decodeMemberChange(entry.Data)
	default:
		err = fmt.Errorf("entry type %d is not supported", entry.GetType())
	}
	return err
}
