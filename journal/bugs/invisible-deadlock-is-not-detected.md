# Deadlocks of callers that the mount cannot read are not detected

## Found by

A review of the documents, by a model.

## Symptom

Two processes outside the mount's PID namespace that wait for each other's `fcntl` locks block until a signal. The first release detected no deadlock.

## Cause

The [detection](no-deadlock-detection.md) needs to know that the owner of a lock is a process.

## Open

`fuse_lk_fill` (Linux 6.12) sends the same fields for `F_SETLKW` and `F_OFD_SETLKW`, and encrypts the owner. A cycle of OFD locks is no deadlock, since any thread with the descriptor may
unlock it, and Linux never gives it `EDEADLK`. So an error for that sequence of requests would fail a correct program. A FLUSH or a second handle can reveal that an owner is a process,
but two processes that lock ranges of one file send neither.

## Cost

None.

## Test

`TestKnownBugInvisibleDeadlockIsNotDetected`.

## Outcome

Still open. c6f58a9e made its test an ordinary one that accepted this behaviour. It is an expected failure again: `TestKnownBugInvisibleDeadlockIsNotDetected`.
