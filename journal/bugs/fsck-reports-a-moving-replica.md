# `fsck` reported a stray replica during rebalancing

A recorded run with faults showed it twice. It exited with 1 just after a wiped server had been refilled, and was clean seconds later.

**Cause.** By reading: a server scans its replicas for a heartbeat before it adds its completed deletions, so one heartbeat can confirm a deletion and leave that replica listed until
the next. A replica that its group has excluded is also unlisted until the managers have had it deleted. Which of the two was seen is not known.

**Fix.** `fsck` reports only a replica that stays unlisted for 5 s, which is longer than a live server's heartbeat can be old. A run that finds none does not wait.

**Tests.** `TestOnlyPersistentStraysAreReported`.
