# Groups whose live majority makes no progress

A tester showed two stalls in which every liveness signal was positive: [followers that cannot acknowledge](bugs/leader-without-writable-majority-stays-open.md), and
[a learner that its leader cannot reach](bugs/cut-link-blocks-repair.md). Only the chosen options were built, so the others have no numbers.

## How a leader knows that it cannot commit

| Option | Verdict |
|---|---|
| The commit index has not moved for some seconds | It needs an entry, so each idle group first costs a caller an unknown outcome and stays open until then. With syncs of 3 s, an entry can wait 6 s for a working follower. |
| A stalled store closes its Raft connections | It would also end its confirmations of reads, and make its peers fence it. That changes the protection against old disks. |
| The store flags its heartbeats, and the leader notes withheld support | Chosen. It covers idle groups, adds no message, and changes no rule of votes or fences. The previous release ignores the flag. |

The flag is set when one sync has taken 5 s, as `/readyz` fails then. The managers' 2 s would refuse calls during every sync of 3 s, which is slow but works.
Mutations that arrive within those 5 s still wait, and can end with an unknown outcome. A follower of the previous release sets no flag.

Such a partition is reported without a leader, although it has one. So `partition recover` is retried until its timeout, where it was refused at once. Its error points to `status`.

## A target that the leader cannot reach

| Option | Verdict |
|---|---|
| The leader hands over by itself | If no voter reaches the target, the leadership circles until the move times out. |
| Cancel, and choose another target | With four servers there is no other. |
| The managers try each voter as the leader, and then another target | Chosen. |

The leader lists the learner among the lagging replicas of its report, which the previous release accepts. A leader fails after 4.5 s, by when a dead target would count as down. Excluded targets
accumulate until none has failed for a minute, so the search does not circle among the preferred ones. With one target that nobody reaches, that costs a group of three two transfers in about 75 s.
