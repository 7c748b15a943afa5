package store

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
