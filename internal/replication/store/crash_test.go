package store

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
)

const crashTestGroupCount = 4

type modelEntry struct {
	Term uint64
	Data string
}

// modelReplica is the expected state of a replica. Entries holds those after the checkpoint.
type modelReplica struct {
	ReplicaID, Term, Vote, Version  uint64
	CheckpointIndex, CheckpointTerm uint64
	Payload                         string
	Entries                         []modelEntry
}

func (m modelReplica) getLastIndex() uint64 { return m.CheckpointIndex + uint64(len(m.Entries)) }

// model is the expected state of a store after some prefix of the operations.
type model struct {
	Replicas   map[uint64]modelReplica
	Tombstones map[uint64]uint64
	Metadata   string
}

// crashTest runs random operations, crashes at a random disk call, and requires that the recovered
// state is that after some prefix of the operations which includes every acknowledged one.
type crashTest struct {
	t            *testing.T
	random       *rand.Rand
	store        *Store
	history      []model
	acknowledged atomic.Int64 // an index of history
}

func (c *crashTest) readModel() (model, error) {
	result := model{Replicas: map[uint64]modelReplica{}, Tombstones: maps.Clone(c.store.tombstones)}
	metadata, _ := c.store.GetMetadata("key")
	result.Metadata = string(metadata)
	for _, r := range c.store.Replicas() {
		state, _, _ := r.InitialState()
		checkpoint := r.Checkpoint()
		lastIndex, _ := r.LastIndex()
		require.LessOrEqual(c.t, checkpoint.Index, state.GetCommit())
		require.LessOrEqual(c.t, state.GetCommit(), lastIndex)
		payload, err := readCheckpoint(r)
		if err != nil {
			return model{}, err
		}
		entries, err := r.Entries(checkpoint.Index+1, lastIndex+1, math.MaxUint64)
		if err != nil {
			return model{}, err
		}
		term, err := r.Term(checkpoint.Index)
		require.NoError(c.t, err)
		replica := modelReplica{r.ReplicaID(), state.GetTerm(), state.GetVote(), r.Descriptor().ConfigurationVersion, checkpoint.Index, term, payload, nil}
		for _, entry := range entries {
			replica.Entries = append(replica.Entries, modelEntry{entry.GetTerm(), string(entry.GetData())})
		}
		result.Replicas[r.GroupID()] = replica
	}
	return result, nil
}

func (c *crashTest) newData() string {
	count := c.random.IntN(30)
	if c.random.IntN(100) == 0 {
		count = 1000 // Larger than a segment.
	}
	return strings.Repeat(fmt.Sprintf("%016x", c.random.Uint64()), count)
}

// runOperation appends the state after one operation to the history.
func (c *crashTest) runOperation() (err error) {
	previous := c.history[len(c.history)-1]
	next := model{maps.Clone(previous.Replicas), maps.Clone(previous.Tombstones), previous.Metadata}
	historyIndex := int64(len(c.history))
	done := func() { c.acknowledged.Store(max(c.acknowledged.Load(), historyIndex)) }
	isSynchronous := true

	// Higher groups are rarely chosen, so their entries outlive many segments.
	groupID := 1 + min(uint64(c.random.ExpFloat64()), crashTestGroupCount-1)
	m, r := next.Replicas[groupID], c.store.GetReplica(groupID)
	switch choice := c.random.IntN(100); {
	case r == nil:
		m = modelReplica{ReplicaID: next.Tombstones[groupID] + 1, Term: 1, Version: 1, CheckpointIndex: 1, CheckpointTerm: 1}
		next.Replicas[groupID] = m
		_, err = c.store.CreateReplicas([]ReplicaSpec{newSpec(groupID, m.ReplicaID)})
	case choice < 1:
		delete(next.Replicas, groupID)
		next.Tombstones[groupID] = m.ReplicaID
		err = c.store.DeleteReplica(groupID, m.ReplicaID)
	case choice < 2:
		next.Metadata = c.newData()
		err = c.store.PutMetadata("key", []byte(next.Metadata))
	default:
		isSynchronous = false
		if next.Replicas[groupID], err = c.changeReplica(r, m, done); err != nil {
			return err
		}
	}
	c.history = append(c.history, next)
	if isSynchronous && err == nil {
		done()
	}
	return err
}

func (c *crashTest) changeReplica(r *Replica, m modelReplica, done func()) (modelReplica, error) {
	switch choice := c.random.IntN(100); {
	case choice < 2:
		m.Term, m.Vote = m.Term+1, 0
		m.CheckpointIndex, m.CheckpointTerm = m.CheckpointIndex+1+c.random.Uint64N(40), m.Term
		m.Payload, m.Entries = c.newData(), nil
		file, err := writeCheckpoint(r, m.CheckpointIndex, m.Term, m.Payload)
		if err != nil {
			return m, err
		}
		require.NoError(c.t, r.InstallCheckpoint(file, HardState{Term: m.Term, Commit: m.CheckpointIndex + 5}, done))
	case choice < 8 && len(m.Entries) > 0:
		count := 1 + c.random.IntN(len(m.Entries))
		m.CheckpointIndex, m.CheckpointTerm = m.CheckpointIndex+uint64(count), m.Entries[count-1].Term
		m.Payload, m.Entries = c.newData(), append([]modelEntry(nil), m.Entries[count:]...)
		file, err := writeCheckpoint(r, m.CheckpointIndex, m.CheckpointTerm, m.Payload)
		if err != nil {
			return m, err
		}
		require.NoError(c.t, r.CommitCheckpoint(file))
		r.Append(HardState{}, nil, done)
	case choice < 11:
		m.Version++
		r.SetDescriptor(newDescriptor(r.GroupID(), m.Version), m.CheckpointIndex, done)
	case choice < 15:
		m.Term, m.Vote = m.Term+1, c.random.Uint64N(3)
		r.Append(HardState{Term: m.Term, Vote: m.Vote}, nil, done)
	default:
		if choice < 22 {
			m.Term, m.Vote, m.Entries = m.Term+1, 0, m.Entries[:c.random.IntN(len(m.Entries)+1)]
		}
		m.Entries = slices.Clone(m.Entries)
		var entries []*raftpb.Entry
		for range 1 + c.random.IntN(4) {
			m.Entries = append(m.Entries, modelEntry{m.Term, c.newData()})
			entries = append(entries, newEntry(m.getLastIndex(), m.Term, m.Entries[len(m.Entries)-1].Data))
		}
		r.Append(HardState{Term: m.Term, Vote: m.Vote, Commit: m.CheckpointIndex}, entries, done)
		r.ReleaseEntries(m.getLastIndex()-c.random.Uint64N(2), 0)
		r.RetainEntries(m.CheckpointIndex - c.random.Uint64N(m.CheckpointIndex+1))
	}
	return m, nil
}

// runProcess returns when the disk has crashed.
func (c *crashTest) runProcess(fileSystem *memorydisk.Disk) {
	s, err := Open(newTestConfig(fileSystem))
	if err != nil {
		require.ErrorIs(c.t, err, memorydisk.ErrCrashed)
		return
	}
	defer s.Close()
	c.store = s
	recovered, err := c.readModel()
	if err == nil {
		candidates := c.history[c.acknowledged.Load():]
		if !slices.ContainsFunc(candidates, func(m model) bool { return reflect.DeepEqual(m, recovered) }) {
			require.Equal(c.t, candidates[0], recovered, "the state is no prefix that includes the acknowledged operations")
		}
		// What one restart has recovered, the next must not lose.
		c.history = []model{recovered}
		c.acknowledged.Store(0)
	}
	for err == nil && s.Err() == nil {
		if err = c.runOperation(); c.random.IntN(3) == 0 {
			time.Sleep(time.Duration(c.random.IntN(1500)) * time.Microsecond)
		}
		if err == nil && c.random.IntN(20) == 0 {
			var current model
			if current, err = c.readModel(); err == nil && s.Err() == nil {
				require.Equal(c.t, c.history[len(c.history)-1], current)
			}
		}
	}
	if err == nil {
		err = s.Err()
	}
	require.ErrorIs(c.t, err, memorydisk.ErrCrashed)
}

func TestCrashAtRandomDiskCall(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := &crashTest{t: t, random: rand.New(rand.NewPCG(seed, 1))}
				c.history = []model{{Replicas: map[uint64]modelReplica{}, Tombstones: map[uint64]uint64{}}}
				fileSystem := memorydisk.New(seed)
				fileSystem.SetSyncLatency(300 * time.Microsecond)
				for range 25 {
					crash, restarted := fileSystem.Crash, make(chan *memorydisk.Disk, 1)
					if c.random.IntN(3) == 0 {
						crash = fileSystem.Kill
					}
					var remainingCalls atomic.Int64
					remainingCalls.Store(1 + c.random.Int64N([]int64{10, 100, 500}[c.random.IntN(3)]))
					fileSystem.SetFault(func(operation memorydisk.Operation, _ string) error {
						if operation != memorydisk.OperationRead && operation != memorydisk.OperationOpen && remainingCalls.Add(-1) == 0 {
							restarted <- crash()
						}
						return nil
					})
					c.runProcess(fileSystem)
					fileSystem = <-restarted
				}
			})
		})
	}
}
