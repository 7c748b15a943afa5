package client

// IsDirectoryCached reports whether the path cache holds the subdirectory called name, so that
// [FileSystem.LookupAt] would send no request now. It never waits.
func (f *FileSystem) IsDirectoryCached(directory uint64, name string) bool {
	return f.GetCachedDirectory(directory, name) != 0
}

// GetCachedDirectory returns the inode number of the subdirectory called name if the path cache holds it under a
// valid lease, and otherwise zero. It never waits.
func (f *FileSystem) GetCachedDirectory(directory uint64, name string) uint64 {
	c := f.state.client
	if c.cache == nil || name == "" {
		return 0
	}
	prefix := c.cache.Resolve(f.state.id, directory, name, &f.credentials, c.readLeaseClock())
	c.renewEarly(&prefix) // The cache reports an expiring timer only once.
	if prefix.Rest == "" && len(prefix.ExpiredServers) == 0 {
		return prefix.Directory
	}
	return 0
}
