# Replicas of different releases

## Problem

Protobuf decoders ignore unknown fields. In a rolling upgrade an old replica would apply a new command without its new field,
and diverge silently. An old leader would also copy a new client's field into the log, where a new follower would act on it.

## Options

| Option | Verdict |
|---|---|
| The managers track every process's version, and enable features | Not built. It is the only one that never stops a replica, but there is no second version to gate yet. It can be added on top. |
| A version in each entry | A new leader would stop every old follower at once. |
| A required version in each command | Free, but it relies on every later author, and misses the fields that an old leader copies. |
| Hand-written checks of each message's unknown fields | Cheapest at run time, but each new message needs a line. |
| Scan the encoded bytes against the schema | Chosen. It covers every depth and every enum, and needs no upkeep. |

A leader checks a command before it proposes it, so no client can stop a group. Every other replica checks it before it applies
the entry, and stops with nothing of that entry applied. Checkpoints are checked too, or a snapshot would carry a replica past the entry.

`BenchmarkCheck` took 79 to 138 ns for a create, on a loaded machine. That is paid once per replica, and on the leader outside
the serial apply. The effect on throughput was not measured. The scan cannot see a release that changes the meaning of an old field.
