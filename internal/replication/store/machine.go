package store

import "encoding/binary"

// machineKey holds the Config.MachineID of the last run that has caught up.
const machineKey = "store/machine/1"

// IsMoved reports whether the store last ran on another machine, and has not caught up on this one. That machine may have
// a copy of the store, and a counter that vouches for it.
func (s *Store) IsMoved() bool {
	stored, _ := s.GetMetadata(machineKey)
	return len(stored) > 0 && s.config.MachineID != "" && string(stored) != s.config.MachineID
}

func (s *Store) recordMachine() {
	if stored, _ := s.GetMetadata(machineKey); string(stored) != s.config.MachineID {
		_ = s.QueueMetadata(machineKey, []byte(s.config.MachineID)) // It fails only for a large value.
	}
}

// minCounterKey holds the first frame sequence of the last run for which no counter vouched. A lower counter is on a machine
// that the store has left. It has not seen the later frames, so it cannot tell the disk from a backup of it.
const minCounterKey = "store/min-counter/1"

func (s *Store) getMinCounter() (frameSequence uint64) {
	_, _ = binary.Decode(s.metadata[minCounterKey], binary.LittleEndian, &frameSequence) // It stays 0 without the key.
	return frameSequence
}

// recordMinCounter must precede every write that this run acknowledges.
func (s *Store) recordMinCounter() {
	_ = s.QueueMetadata(minCounterKey, binary.LittleEndian.AppendUint64(nil, getFrameSequence(s.own.start)+1)) // It fails only for a large value.
}
