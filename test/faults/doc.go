// Package faults tests availability, repair and correctness under specific faults, while frame output and the
// history workload run.
//
// By default the daemons run in virtual time, where the limits on durations are asserted. With -processes the
// same tests use real processes, and only log the durations. See docs/testing.md.
package faults
