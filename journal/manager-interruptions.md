# A leader of the managers that was interrupted

Everything that the leader knows about servers is inferred from heartbeats. A leader that was paused, or lacked its majority, accepted none, and can still
be in its term afterwards. With 9 servers and 40 file systems under load, `status` then showed 9 servers down, 2 managers down and 320 partitions without a leader.

| Option | Verdict |
|---|---|
| Add the pause to each server's last heartbeat | What was there. It missed closed connections, the other managers' heartbeats and every other deadline, and a request could run before the tick that did it. Deleted. |
| Hide the outage in `health` and the dashboard | The metrics, placement and the check of `partition recover` would still read the false state. Not built. |
| Step down | The same effect as the next, plus an election. Not built. |
| **Discard the controller** | Chosen. A new one already waits for the reports before it describes, repairs or recovers anything. |

The signal is 2 s without a request that has passed a read barrier. A gap between ticks would miss a lost majority, and would also follow a slow commit.
Each manager's own heartbeat passes a barrier every second, and 2 s is when a server abandons a heartbeat. The check runs before each use of the controller, so no request sees the old one.
The new controller asks each server for a full report, so a heartbeat that was queued during the pause does not count. It continues the versions of the catalog and of the open lists,
which must rise within a term, and the repair delays as after a failover.

On the same cluster, `status` in a loop showed nothing but `healthy` around pauses of 1.2, 1.8, 3, 12 and 12 s. The two shortest kept the controller.
A browser showed `stale` 3.3 to 4 s into a pause, and `healthy` 0.1 to 0.2 s after its end. These times are from a busy machine.

Managers that reach each other and no server cannot tell that from an outage, so [`status` calls the state unknown](status-during-transitions.md#servers-that-only-the-managers-do-not-reach).
