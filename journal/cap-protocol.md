# Capping the tail

## Problem

The last range of a file system is open-ended. To add a partition, the manager must give the tail an end, above every
number that the tail has issued. All that the manager hears from the tail is out of date on arrival, and the tail may
have no majority at all. An end that is too low gives one number two owners. Users of a similar system have reported a
related fault: a background check raced with the creation of a volume and left two open-ended partitions.

## Options

| Option | Safe when | Cost |
|---|---|---|
| Cap at the last reported number plus a margin (how CubeFS splits its last partition) | the tail issues less than the margin between its report and the cap | A delayed heartbeat or a pause of the manager breaks the assumption. |
| Ask the tail to stop, and cap where it stopped | always | One more commit before the successor serves, and no growth while the tail lacks a majority. |
| Grant the tail a limit in advance, and cap at the highest limit ever granted | always | The unused rest of a grant is never issued. |

Only the third was built; the others were rejected on these arguments, not on measurements. Numbers are plentiful: at the
default grant of 2^36, a file system has 2^24 grants.

## Protocol

A raise of the limit is committed by the managers before the tail hears of it. So the managers' record is an upper bound on
what the tail can issue, and the cap is one command that reads only that record (`activatePartitions`). Reports decide
when to cap, never where. The same command assigns the new ranges and publishes the route, and `route.Table.Apply` refuses
a result with a gap, an overlap or two tails. The tail needs no message about the cap: its limit already equals its end.

A new group is created without a range. It can therefore be abandoned at any time, which is what makes a timeout safe.

## Making it quick

A successor needs three exchanges with the servers (create, assign, announce). With heartbeats once a second that would be
about three seconds, and a range of 100 numbers lasts milliseconds. Instead a server sends a heartbeat when a report
changes, and the manager pushes a request for one when it has an instruction. Instructions are not queued: each is computed
from the committed state when a heartbeat arrives, so a lost reply or a failover needs no special case.

Measured in virtual time, with 50 to 150 µs per message and a disk that takes no time. These figures show that no timer is
on the path; they are not real latencies, which were not measured here.

| Event | Time |
|---|---|
| A file system is created and serves | 5.6 ms |
| A partition passes its threshold and its successor is open | 2.5 ms |
| 200 groups on 12 servers are all open, with one server and then the managers' leader losing power during the creation | 4.3 to 5.0 s |

The last figure misses the aim of 2 s. My guess was the 3.5 s that a new leader waits for a silent server before it places
anything. Placing after 1 s, once three quarters had reported, gave 4.4 to 5.0 s, so the guess was wrong and the change was
dropped. The remaining suspects are the 2 s that a heartbeat waits for a silent manager and the election of groups whose
first member is dead; neither was measured alone.

## Checks

A planted cap that ignores raises fails `TestTailIsCappedAtItsHighestGrant` and the property test of the state.
`TestCapNeedsNoMajorityOfTheTail` caps a tail with two of its three servers dead.
