package contents

var IsTemporary = isTemporary

// Spill moves the buffered parts of an append to an object.
func (f *File) Spill() { f.state.freeSpace(1 << 30) }
