package partition

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

var checkpointSchema = schema.New(&pb.PartitionCheckpoint{})

// getCheckpointVersion returns the version of this layout, in which integers are little-endian:
//
//	version (4 bytes) | length (4 bytes) | pb.PartitionCheckpoint | namespace.Snapshot
//
// Version 2 has further tables. It starts with the first command of version 3, so that older replicas can read every
// snapshot during an upgrade.
func getCheckpointVersion(state *pb.PartitionCheckpoint) uint32 {
	if state.Contents == nil {
		return 1
	}
	return latestCheckpointVersion
}

const latestCheckpointVersion = 2

type checkpointHeader struct{ Version, Length uint32 }

// Snapshot is an immutable copy of a partition, which another goroutine may read while the partition changes.
type Snapshot struct {
	state    *pb.PartitionCheckpoint
	sessions []session
	Tables   *namespace.Snapshot
}

// Snapshot copies the partition. The tables are copied on write, and encoding is left to GetState.
func (p *Partition) Snapshot() *Snapshot {
	snapshot := &Snapshot{
		Tables: p.tables.Snapshot(),
		state: &pb.PartitionCheckpoint{
			Assignment: p.assignment, NextInode: p.nextInode, IsSealed: p.isSealed, AppliedIndex: p.appliedIndex,
			FirstTerm: p.firstTerm, SessionEpoch: p.sessions.epoch, SessionWatermark: p.sessions.watermark,
			NameFilters: p.encodeNameFilters(), Freeze: p.freeze, FreezeTime: p.freezeTime, IsLoading: p.isLoading, QuotaThreshold: p.quotaThreshold,
			LastNameRemovalIndex: p.mutationWatches.lastRemovalIndex, NameWatches: p.mutationWatches.encodeWatches(),
			ServedNanoseconds: int64(p.sessions.servedTime), WithheldKeys: p.encodeWithheldKeys(), MaxSizeBytes: p.maxSizeBytes,
			CommandVersion: p.version, Contents: p.tables.GetContentsState(), Generations: p.generations, FlushedRecoveryCount: p.flushedRecoveryCount,
			Snapshots: p.tables.GetSnapshots(),
		},
		sessions: p.sessions.copyRecords(),
	}
	for _, intent := range p.intents {
		snapshot.state.Intents = append(snapshot.state.Intents, intent)
	}
	for key, participants := range p.decisions {
		snapshot.state.Decisions = append(snapshot.state.Decisions, &pb.Decision{Id: key.ID(), Participants: participants})
	}
	return snapshot
}

// GetState returns the state apart from the tables, in a form that is equal on all replicas.
func (s *Snapshot) GetState() *pb.PartitionCheckpoint {
	state := s.state.CloneVT()
	for index := range s.sessions {
		copied := &s.sessions[index]
		stored := &pb.StoredSession{
			ClientId: copied.clientID, LowestUnfinishedSequence: copied.lowestUnfinished,
			LastIndex: copied.lastIndex, LastEpoch: copied.lastEpoch, Watermark: copied.watermark,
		}
		for _, result := range copied.getResults() {
			stored.Results = append(stored.Results, &pb.StoredResult{Sequence: result.sequence, Result: result.result.Encode()})
		}
		state.Sessions = append(state.Sessions, stored)
	}
	slices.SortFunc(state.Sessions, func(a, b *pb.StoredSession) int { return cmp.Compare(a.ClientId, b.ClientId) })
	slices.SortFunc(state.Intents, func(a, b *pb.Intent) int {
		return GetTransactionKey(a.Prepare.Id).compare(GetTransactionKey(b.Prepare.Id))
	})
	slices.SortFunc(state.Decisions, func(a, b *pb.Decision) int { return GetTransactionKey(a.Id).compare(GetTransactionKey(b.Id)) })
	return state
}

// WriteTo writes a checkpoint.
func (s *Snapshot) WriteTo(writer io.Writer) (int64, error) {
	state, err := s.GetState().MarshalVT()
	if err != nil {
		return 0, err
	}
	header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, getCheckpointVersion(s.state)), uint32(len(state)))
	stateSize, err := writer.Write(append(header, state...))
	if err != nil {
		return int64(stateSize), err
	}
	tablesSize, err := s.Tables.WriteTo(writer)
	return int64(stateSize) + tablesSize, err
}

// Release frees the memory that only the snapshot uses.
func (s *Snapshot) Release() { s.Tables.Release() }

// Read restores a partition from a checkpoint.
func Read(reader io.Reader) (*Partition, error) {
	state, err := readState(reader)
	if err != nil {
		return nil, fmt.Errorf("read a partition checkpoint: %w", err)
	}
	p := &Partition{
		assignment: state.Assignment, nextInode: state.NextInode, isSealed: state.IsSealed, appliedIndex: state.AppliedIndex,
		firstTerm: state.FirstTerm, sessions: sessionTable{epoch: state.SessionEpoch, watermark: state.SessionWatermark},
		freeze: state.Freeze, freezeTime: state.FreezeTime, isLoading: state.IsLoading, quotaThreshold: state.QuotaThreshold,
		maxSizeBytes: state.MaxSizeBytes, version: state.CommandVersion, generations: state.Generations, flushedRecoveryCount: state.FlushedRecoveryCount,
	}
	for _, stored := range state.Sessions {
		record := p.sessions.touch(stored.ClientId, stored.LastIndex)
		*record = session{
			clientID: stored.ClientId, lowestUnfinished: stored.LowestUnfinishedSequence, lastIndex: stored.LastIndex, lastEpoch: stored.LastEpoch,
			watermark: stored.Watermark,
		}
		for _, encoded := range stored.Results {
			result, err := namespace.DecodeResult(encoded.Result)
			if err != nil {
				return nil, fmt.Errorf("read result %d of client %x: %w", encoded.Sequence, stored.ClientId, err)
			}
			record.window = append(record.window, storedResult{encoded.Sequence, result})
			record.highestSequence = max(record.highestSequence, encoded.Sequence)
		}
		p.sessions.resultCount += len(record.window)
	}
	p.sessions.servedTime = time.Duration(state.ServedNanoseconds)
	p.restoreNameWatches(state)
	p.restoreWithheldKeys(state.WithheldKeys)
	p.restoreNameFilters(state.NameFilters)
	for _, intent := range state.Intents {
		p.addIntent(intent)
	}
	for _, decision := range state.Decisions {
		putInMap(&p.decisions, GetTransactionKey(decision.Id), decision.Participants)
	}
	if p.tables, err = namespace.ReadTables(reader, state.Contents); err != nil {
		return nil, err
	}
	p.tables.SetVersion(p.version)
	p.configureTables()
	p.tables.SetSnapshots(state.Snapshots)
	return p, nil
}

func readState(reader io.Reader) (*pb.PartitionCheckpoint, error) {
	var header checkpointHeader
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return nil, err
	}
	if header.Version == 0 || header.Version > latestCheckpointVersion {
		return nil, fmt.Errorf("format version %d is not supported; this release reads up to version %d", header.Version, latestCheckpointVersion)
	}
	// The buffer grows as bytes arrive, so a damaged length allocates nothing.
	var encoded bytes.Buffer
	if _, err := io.CopyN(&encoded, reader, int64(header.Length)); err != nil {
		return nil, err
	}
	if err := checkpointSchema.Check(encoded.Bytes()); err != nil {
		return nil, err
	}
	state := &pb.PartitionCheckpoint{}
	if err := state.UnmarshalVT(encoded.Bytes()); err != nil {
		return nil, err
	}
	if header.Version != getCheckpointVersion(state) || (state.Contents == nil) != (state.CommandVersion == pb.CommandVersion_COMMAND_VERSION_LEGACY) {
		return nil, fmt.Errorf("format version %d contradicts the state of command version %d", header.Version, state.CommandVersion)
	}
	return state, nil
}

// GetChecksum hashes the logical state, which is equal on all replicas at one log index.
func (s *Snapshot) GetChecksum() (uint64, error) {
	state, err := s.GetState().MarshalVT()
	digest := xxhash.New()
	_, _ = digest.Write(state)
	s.Tables.AddToChecksum(digest)
	return digest.Sum64(), err
}
