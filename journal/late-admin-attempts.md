# Late attempts of an administrator's request

## Problem

The client of the managers repeats a request after 2 s, and the abandoned attempt can still arrive. The simulation showed this for `fs set`
([independent-check.md](independent-check.md)). The fix was a request id that the command records when it succeeds. I read every other mutation
for the same defect, and found that the id alone closes only half of it:

| Request | What a late attempt could do |
|---|---|
| `manager remove` | Remove a new manager of the same name. It had no id. |
| `partition recover` | Force a group to one voter during a later, temporary loss of its majority. It had no id, only a result cached for 10 s on one leader. |
| The managers' call to the survivor of a recovery | The same. |
| Any request that was refused | Succeed later. After `fs delete x` had failed with `ENOENT` and `fs create x` had succeeded, it deleted the new file system. |
| `server remove` of a server that is gone | Remove a new server of that name. It succeeded without a command, so nothing recorded its id. |
| The abort of a load that had not begun | Let the late begin reserve the name for 30 s. |

## Options

| Option | Verdict |
|---|---|
| Name objects by id, which the client reads first | Not built. It does not help a create, a set or a refusal. |
| A deadline in each request | Not built. Wall clocks may jump. |
| Store in the log every final reply that no command has recorded | Chosen. Partitions do the same for their mutations. |

A refusal now costs one commit, which was not measured. If two attempts race, the first to commit its command or its reply decides, and the
other is told to retry. The managers remember 4,096 completed requests and 4,096 replies. A survivor refuses a recovery whose assignment it has
already applied.
