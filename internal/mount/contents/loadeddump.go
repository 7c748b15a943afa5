package contents

import (
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// LoadedDump is what RecordRestore needs of a dump.
type LoadedDump struct {
	Header *pb.DumpHeader
	// hasContents is set if an inode has its contents in a Store.
	hasContents bool
	// lastCommittedTime is the latest time in a layout.
	lastCommittedTime int64
}

// AddLayout records a layout of the dump.
func (d *LoadedDump) AddLayout(layout []byte) {
	d.hasContents = d.hasContents || IsStoredLayout(layout)
	d.lastCommittedTime = max(d.lastCommittedTime, decodeTimedLayout(layout).modifyTime)
}
