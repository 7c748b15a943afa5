# A transaction with a partition that cannot commit ends with an unknown outcome

It showed when a tester's case of a full disk beside a reboot was run again after [such a leader had begun to refuse](leader-without-writable-majority-stays-open.md).
Creates were refused with a retryable error, but a `mkdir` in the root directory waited for its timeout and ended with `outcome unknown`. With both followers' disks full, about one run in five shows it.
With both killed, 0 of 6 do. `status` is right in both cases, and no answer is wrong.

## Cause

The first guess, a coordinator that waits for a participant's prepare, was wrong. A trace showed that the coordinator was the partition that could not commit.
A decision had entered its log before the stall was known, and a decision has no timeout. The later mutations with the same participant waited in the queue of that batch,
so they never reached the proposal that the leader would have refused.

## Fix

Once the decision of a batch outlasts the wait timeout, another runner takes over its queue. Asking the group whether it can commit was not built: that is known only inside its
event loop, and a published copy would go stale while the group is idle.

## Test

`TestCoordinatorThatCannotCommitRefusesTransactions` failed 7 of 8 runs before, and passed 20 of 20.
