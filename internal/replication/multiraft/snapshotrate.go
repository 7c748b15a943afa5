package multiraft

// MinSnapshotBytesPerSecond is the lowest rate at which each concurrent transfer of a node sends a chunk within its idle timeout.
const MinSnapshotBytesPerSecond = 128 << 10
