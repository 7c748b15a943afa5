# Placement and repair

## Problem

Three goals compete. Replica counts must be even (at most 1.2 times the mean after a storm of creations). A server should
have few peers, since it exchanges heartbeats with each and batches messages per peer, and since every distinct replica set
is one more combination of failures that stops a partition. And servers join, die and drain at any time.

## Options

1. **The least loaded servers, for each partition.** Perfectly even, but nearly every partition gets a set of its own.
2. **A fixed table of copysets**, from permutations of the servers. Not built: the table must be stored, and redrawn when a
   server joins, which the first minute of every cluster is full of.
3. **Copysets derived from the replica sets in use.** A new partition takes the server with the fewest leaders, then that
   server's least loaded copyset. A new copyset forms while its members have fewer than 8, or up to 16 if the existing ones
   are overloaded. Nothing is stored.

From the tests of `internal/placement`, which are deterministic:

| Layout | Highest count / mean | Copysets | Peers, mean (highest) |
|---|---|---|---|
| Option 1 (the code of option 3 with its quota of 8 removed): 60 servers, 2,000 partitions | 1.00 | 1,575 | 53.4 (58) |
| Option 3: the same | 1.03 | 159 | 12.9 (15) |
| The same on 20 hosts in zones of 7, 7 and 6 | 1.12 | 234 | 19.4 (25) |
| 400 servers, 6,000 partitions | 1.04 | 1,065 | 15.5 (16) |
| 60 servers in 3 zones, after 6 die | 1.11 | 153 | 13.7 (17) |
| Then 21 servers join and are filled | 1.05 | 400 | 16.8 (28) |

Option 3 was chosen. In uneven zones the skew is forced: every partition needs one replica in the small zone.

A wrong guess: I first kept servers with too many replicas from leading new partitions. In the uneven zones that gave some
servers 38 leaders against a mean of 33, and did not improve the replica skew (1.12 either way). It was removed.

A set is ranked by shared hosts, then by members that are down, then by shared zones. So with a zone cut off, new partitions
are wholly up but less diverse, and a background sweep restores the diversity later.

## Repair

- A server is down after 3.5 s of silence or when its connection closes; that affects only new placements. Its replicas move
  after the repair delay (60 s), or at once if another store has taken its name or it is being drained.
- The manager commits a move (incoming store, outgoing replica), and derives each step from the committed configuration:
  join, add the learner, promote, transfer the leadership if needed, remove. Each step names the configuration version.
- The replacement prefers a server that completes an existing copyset, so a repair adds no copysets on balance (table above).
- A removed replica is deleted only after the leader reports that a majority has durably applied the removal. The deletion
  is a committed record that stays until the server confirms its tombstone. A planted early deletion fails
  `TestReplicaIsDeletedOnlyAfterItsRemovalIsDurable`.
- A step that was sent cannot be recalled. With four voters, the manager once cancelled a removal because another voter had failed, and planned
  to remove that one. Both removals applied, and a wiped disk then stopped the group of two. One seed in 30,000 showed it. In 2,500 runs of that seed a
  group fell to two voters 31 times, and never since a move ends when a voter other than its own has left.
- At most four replicas catch up on one server at once, two of them for drains and balancing. Partitions that one more
  failure would stop go first. The rate of repair with large partitions was not measured.
- A replaced store may register again. An operator who starts servers on the wrong, empty directory would otherwise have
  destroyed the majorities with a typing error.

## Balance

Replicas move when a server is more than 10% from the mean, and leaders when two servers differ by 10% of it. A server whose
load, averaged over about 10 s, exceeds 1.5 times the mean and 1,000 requests/s gives up one leader per second. The count
rule never moves load onto a server that this would make hot, which keeps the two rules from undoing each other. The
constants are judgement, not measurement. `DisableBalancing` turns off these moves, but not repair.
