// Package simulation runs the real managers, servers and clients in one process, in virtual time, under
// faults that a seed chooses, and checks the recorded history. See docs/testing.md.
//
// A seed fixes the configuration and the random choices of the faults and the workload. It does not fix the
// order in which Go runs goroutines, so a failing seed saves its log and its history, and may need several
// runs to fail again.
package simulation
