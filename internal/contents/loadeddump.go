package contents

import (
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// LoadedDump is what RecordRestore needs of a dump.
type LoadedDump struct {
	Header *pb.DumpHeader
}
