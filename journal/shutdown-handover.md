# Handing over leaders on SIGTERM

## Problem

A server that just exits looks like a crash. Its partitions wait for an election, and then directory renames and rmdirs wait 5 s for the old leader's
path-cache leases. Restarts in quick succession renew that wait.

## Decision

The node keeps serving after the signal, and transfers each leadership to a random voter that has caught up, for up to 5 s. A planned transfer revokes the
leases, so the successor does not wait. The node does this itself; asking the managers would fail exactly when they are restarted too.

A stopping node says so in its heartbeats and is not chosen. At first, nodes that stopped together still took 1.08 s: each began a transfer before it had
heard the others, and waited for that to time out. The node now sends the flag at once and pauses 10 ms before the first transfer.

## Effect

Three managers and four servers as processes, restarted in turn without a pause for the whole of `bench --rate 300 --duration 12s`
(`TestRollingRestartUnderBenchCausesNoError`). Three runs each, side by side on a loaded machine, so indicative only.

| | Longest file call, ms | Longest directory rename or rmdir, ms | Errors |
|---|---|---|---|
| Without the handover | 729, 664, 662 | 30,067, 30,098, 30,133 | An rmdir timed out in every run |
| With it | 150, 35, 251 | 4, 7, 6 | None |

In the simulated cluster, with 2 s between restarts, the longest call falls from 10.8 s to under 200 ms.
