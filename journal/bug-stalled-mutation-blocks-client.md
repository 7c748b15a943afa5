# A stalled mutation can block its client in a healthy partition

## Found by

An independent tester of the Go API, a model.

## Symptom

The client blocks there after 4,095 further mutations, until the stalled one ends.

## Cause

A mutation with an unanswered attempt must keep its sequence, which holds back the session's window.

## Open

A fix needs a change of the checkpoint format, and was not tried. See
[bug-stalled-mutation-deletes-retained-inode.md](bug-stalled-mutation-deletes-retained-inode.md).

## Cost

None.

## Test

None.
