# One full follower stops the creates of its partitions

A review of the project's records, by a model, listed it. It is open, as [the cost of a design](../memory-accounting.md#what-the-limit-still-refuses): `TestKnownBugFullFollowerStopsCreates`.
`TestFullFollowerStopsCreatesUntilAServerHasRoom` asserts the documented behaviour.

While one server is at 90% of its memory limit, creates fail with `ENOSPC` in each partition with a replica on it, although a majority has memory.

A follower must apply every entry. To go on without it would leave the partition with two current copies, and its snapshot would not fit later either. That was not built.
The managers move replicas off such a server if another has space.
