# A stale hint ties a mutation to a silent partition

Found by an independent tester. Open. Another client replaces a directory, and the partition of the former one then goes silent. A mutation
through the stale hint ends with `ErrUnknownOutcome`. The next call succeeds.

## Cause

The request is written to the open connection of the silent leader, so it may have applied, and the client cannot repeat it in another partition.

## Options

The attempt cannot apply if the replacement preceded it. A later walk shows only that the replacement preceded the walk, and the partition that knows
the order is the silent one. Comparing the age of the replacement with that of the attempt would make at-most-once depend on clocks. A read before
each mutation on a quiet connection only narrows the window, and adds a round trip to the calls of every idle client. Neither was built.

A second look found one sound option. When the holder drops its copy, it could hand the edge's partition the highest sequence of every session that it has checked, and a client could later
ask there whether its attempt is among them. That is up to 3,000 sessions in each revocation, a table to keep, and a record of sequences on the path of every create. It would still not cover
a copy that had expired. The answer that it saves is correct, and is the one that the same call gets if the hint is current. Not built.

## Test

`TestKnownBugStaleHintTiesMutationToSilentPartition`.
