package schema

import "time"

// Version numbers the sets of log commands and messages that releases understand. The cluster version is the
// highest that every daemon of a cluster supports. It never decreases.
type Version uint32

const (
	// Version1 is release d5f92b9, whose daemons report no version.
	Version1 Version = 1
	// Version2 is the second release. docs/formats.md lists what it adds.
	Version2 Version = 2
	// Version3 is the third release, whose partition commands state their version.
	Version3 Version = 3
	// Version4 is the fourth release. docs/formats.md lists what it adds.
	Version4 Version = 4
	// CurrentVersion is the highest version that this build supports.
	CurrentVersion = Version4
)

// DecodeVersion returns the Version in a protobuf field, which release d5f92b9 leaves at 0.
func DecodeVersion(field uint32) Version { return max(Version(field), Version1) }

// LeaseDuration is how long a server of versions 1 and 2 honours a path-cache lease.
const LeaseDuration = 5 * time.Second
