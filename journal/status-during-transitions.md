# Status and addresses during transitions

## A leader transfer showed as "unavailable"

The old leader reports that it has stepped down before the new one reports that it serves. A poll in between counted the partition as unavailable.

| Option | Verdict |
|---|---|
| Ignore partitions with a planned transfer | Misses drains, and the transfers of a server that stops, which the managers do not plan. |
| Make `status` wait for the end of the transfers | A large cluster nearly always has one. |
| Do not count the partition, and show no leader | Callers that wait for a count of zero and then read the leader would find none. |
| **Show the former leader for up to 2 s** | Chosen, if it stepped down itself and a majority can commit. A crash shows at once, as before. |

## The dashboard without managers

It kept the last list of servers, so dead ones stayed green and busy. It polls every server for the charts anyway, so it now takes each one's
state and rate from that answer, and greys out the partitions.

After a failover, the new leader has no count for a partition without a leader. Followers could report theirs, but not if all are down, so the
dashboard, `status` and `fs list` say that the total may omit those partitions.

## Servers that only the managers do not reach

They keep serving, but count as down, and `status` named `partition recover` for their partitions.

| Option | Verdict |
|---|---|
| Let the managers probe the servers | They use the same network as the heartbeats. |
| Name no recovery without a live server | Chosen. It could not run then anyway. The one problem says that the state is unknown, also in the dashboard. |
| Use the survey of the disks, which `status` already makes from the operator's machine | Chosen too. A partition with a server that answers it gets the advice to check the network. |

The dashboard runs in a manager, so beside a partial cut it still names the recovery, for the case that the replicas are permanently lost.

## An idle client lost the cluster

Clients learned of new managers only from responses. One that was idle while all managers and all servers were replaced knew no live address.

| Option | Verdict |
|---|---|
| Servers push new addresses | Idle connections are the first that a server closes. |
| Poll the managers | Puts every idle client of the farm on one process. |
| **Poll one server every 10 s while idle** | Chosen. It costs two small requests, and stays with the same server. |

The first version polled on the connections of the requests. After a network outage, a lost poll then delayed the next request by up to
400 ms, in 4 of 20 runs of `TestIdleConnectionWithALostPushDoesNotStallAfterHealing`. Polls now have their own connection.

No client can follow a replacement that happens entirely while its machine is suspended.
