# `status` suggests only commands that end the problem

## Problem

After a reboot beside a lost machine, `status` printed three actions. "None" was wrong, since repair needs a leader. `server remove` never returned,
for the same reason. `partition recover` worked, and discarded an intact replica. Each text was chosen from one counter, without the cause.

## Decision

The managers describe up to eight leaderless partitions for each cause: whether a majority is live, whether a recovery has begun, and which servers are
down, replaced or failing. Package `health` derives the action from that, and ends it with a complete command, which is also the JSON field `command`.
Tests run that field.

| Command | Suggested only if |
|---|---|
| `confirm-disks` | A majority is live or the managers have no leader, and a daemon says that it waits after a reboot. |
| `partition recover` | No majority is live and no needed server merely has a stalled disk, or a recovery was interrupted. It names the servers as erased, so its condition is in the command. |
| `server remove` | Every partition of that server has a leader, and three servers take replicas. |
| `fsck --link-orphans` | The file system has no leaderless partition. |

`server drain` is no longer suggested for memory: whether it helps depends on the free memory of the others, and balancing decides that.

An operator can still run `server remove` in an outage. It now exits with 75 once a partition of the server has had no leader for the timeout.

The program first listed the partitions of every file system to find the unavailable ones. One reply of the managers replaces those calls.

## Tests

`TestSuggestedCommands` checks the conditions. `test/e2e/status_actions_test.go` and the tests of the check after a recovery run the commands.
