# A leader that reached no manager kept its partitions

## Found by

A tester, a model: such a leader placed no directory in its partition's successor.

## Cause

Its peers still heard it, so it stayed the leader. It got no route and no list of open partitions, and the managers got no report. So `status` showed its partitions as unavailable for
as long as the cut lasted, and they could be neither moved nor repaired.

## Fix

A server without an accepted heartbeat for 4 s asks the followers of its partitions whether they have one. If it still has none 4 s later, it transfers each leadership to a follower that does.
While the managers are down, nobody does, and nothing moves. A server of the previous release does not know the question, and gets no leadership.

Forwarding its heartbeats through a peer was not built. It would keep the server live for the managers, but they would have to trust one server's word for another's identity.

## Cost

While the managers are down, each server sends one small request to each follower's server every 4 s.

## Test

`TestLeaderThatReachesNoManagerHandsItsPartitionOver`
