// Package proto holds the protobuf messages of the wire protocol, the Raft logs and the checkpoints.
// Field numbers are part of the stored formats: never reuse or renumber one.
package proto

//go:generate ./generate.sh
