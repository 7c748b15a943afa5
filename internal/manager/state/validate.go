package state

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// ReplicaCount is the count of voters of a partition, given enough servers.
const ReplicaCount = 3

// The defaults and limits of file systems.
const (
	DefaultThresholdInodes = 1_000_000
	DefaultThresholdBytes  = 256 << 20
	DefaultRangeSize       = 1 << 36

	// MaxRangeSize leaves numbers for many grants below maxInode.
	MaxRangeSize       = 1 << 44
	MaxThreshold       = 1 << 48
	MaxOpenPartitions  = 4096
	MaxFileSystemCount = 10_000
	MaxNameLength      = 63

	maxRetentionSeconds = 100 * 365 * 24 * 3600

	minRangeSize   = 2
	maxLabelLength = 255
	maxInode       = inode.MaxNumber
)

// ValidateFileSystemName accepts names that are safe in paths (FS:/a), certificates and labels.
func ValidateFileSystemName(name string) error {
	if name == "" || len(name) > MaxNameLength {
		return fmt.Errorf("%w: a file system name has 1 to %d bytes, not %d", ErrInvalid, MaxNameLength, len(name))
	}
	for index, character := range name {
		isAlphanumeric := character < utf8.RuneSelf && (unicode.IsLetter(character) || unicode.IsDigit(character))
		if !isAlphanumeric && (index == 0 || !strings.ContainsRune("._-", character)) {
			return fmt.Errorf("%w: file system name %q must start with an ASCII letter or digit and contain only those, '.', '_' and '-'", ErrInvalid, name)
		}
	}
	return nil
}

// GetDefaultSettings returns the settings of a file system for which none are given.
func GetDefaultSettings() *pb.FileSystemSettings {
	return &pb.FileSystemSettings{ThresholdInodes: DefaultThresholdInodes, ThresholdBytes: DefaultThresholdBytes, RangeSize: DefaultRangeSize}
}

// MergeSettings returns base with the fields that are not zero in overrides, which may be nil.
func MergeSettings(base, overrides *pb.FileSystemSettings) *pb.FileSystemSettings {
	overrides = cmp.Or(overrides, &pb.FileSystemSettings{})
	return &pb.FileSystemSettings{
		ContentsRetentionSeconds: cmp.Or(overrides.ContentsRetentionSeconds, base.ContentsRetentionSeconds),
		TrashRetentionSeconds:    cmp.Or(overrides.TrashRetentionSeconds, base.TrashRetentionSeconds),

		InodeQuota:      cmp.Or(overrides.InodeQuota, base.InodeQuota),
		ThresholdInodes: cmp.Or(overrides.GetThresholdInodes(), base.ThresholdInodes),
		ThresholdBytes:  cmp.Or(overrides.GetThresholdBytes(), base.ThresholdBytes),
		RangeSize:       cmp.Or(overrides.GetRangeSize(), base.RangeSize),
		OpenPartitions:  cmp.Or(overrides.GetOpenPartitions(), base.OpenPartitions),
		RootUid:         cmp.Or(overrides.GetRootUid(), base.RootUid),
		RootGid:         cmp.Or(overrides.GetRootGid(), base.RootGid),
	}
}

func validateSettings(settings *pb.FileSystemSettings) error {
	for _, limit := range []struct {
		name                    string
		value, minimum, maximum uint64
	}{
		{"the partition threshold (inodes)", settings.GetThresholdInodes(), 1, MaxThreshold},
		// An empty partition must be below the threshold, or each successor would need one at once.
		{"the partition threshold (bytes)", settings.GetThresholdBytes(), 256 << 10, MaxThreshold},
		{"the inode quota", settings.GetInodeQuota(), 0, maxInode},
		{"the contents retention (seconds)", settings.GetContentsRetentionSeconds(), 0, maxRetentionSeconds},
		{"the trash retention (seconds)", settings.GetTrashRetentionSeconds(), 0, maxRetentionSeconds},
		{"the range size", settings.GetRangeSize(), minRangeSize, MaxRangeSize},
		{"the count of open partitions", uint64(settings.GetOpenPartitions()), 0, MaxOpenPartitions},
	} {
		if limit.value < limit.minimum || limit.value > limit.maximum {
			return fmt.Errorf("%w: %s is %d; it must be from %d to %d", ErrInvalid, limit.name, limit.value, limit.minimum, limit.maximum)
		}
	}
	return nil
}

// ValidateServer checks the identity that a server states.
func ValidateServer(record *pb.ServerRecord) error {
	if record.GetStoreId() == 0 || record.Name == "" || record.Address == "" {
		return fmt.Errorf("%w: a server needs a store id, a name and an address", ErrInvalid)
	}
	return ValidateLabels(record.Name, record.Address, record.Zone, record.Host)
}

// ValidateLabels checks names, addresses and failure domains of daemons.
func ValidateLabels(labels ...string) error {
	for _, label := range labels {
		if len(label) > maxLabelLength || !utf8.ValidString(label) || strings.ContainsFunc(label, unicode.IsControl) {
			return fmt.Errorf("%w: %.64q is not printable UTF-8 of at most %d bytes", ErrInvalid, label, maxLabelLength)
		}
	}
	return nil
}
