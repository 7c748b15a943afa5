package client

// GetPartitionID returns the id of the partition that owns an inode number in the client's route, or zero. It sends no request.
func (f *FileSystem) GetPartitionID(number uint64) uint64 {
	return f.state.route.Load().Lookup(number).GetPartitionId()
}
