// Package pb holds the protobuf messages of the wire protocol, the Raft logs and the checkpoints. It is generated from
// the files in proto/. Field numbers are part of the stored formats: never reuse or renumber one.
package pb

//go:generate ../../../proto/generate.sh
