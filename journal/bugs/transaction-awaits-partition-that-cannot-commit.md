# A transaction with a partition that cannot commit ends with an unknown outcome

Open. It showed when a tester's case of a full disk beside a reboot was run again after [such a leader had begun to refuse](leader-without-writable-majority-stays-open.md).
Creates were refused with a retryable error, but a `mkdir` in the root directory waited for its timeout and ended with `outcome unknown`. With both followers' disks full, about one run in five shows it.
With both killed, 0 of 6 do. `status` is right in both cases, and no answer is wrong.

The cause is not confirmed. Such a leader still serves reads, since a stalled follower confirms them. So a healthy coordinator probably plans the transaction, and then waits for its prepare
while the client's attempt is pending.

Fix to try: let the coordinator answer that the mutation was not executed when a participant refuses its prepare with `ErrNoQuorum`. No attempt was made.

Test: `TestKnownBugTransactionWithAPartitionThatCannotCommitTimesOut`.
