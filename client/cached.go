package client

// IsDirectoryCached reports whether the path cache holds the subdirectory called name, so that
// [FileSystem.LookupAt] would send no request now. It never waits.
func (f *FileSystem) IsDirectoryCached(directory uint64, name string) bool {
	c := f.state.client
	return c.cache != nil && name != "" && c.cache.Resolve(f.state.id, directory, name, &f.credentials, c.clock.Now()).Rest == ""
}
