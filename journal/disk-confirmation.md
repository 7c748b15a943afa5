# Reboots while another replica is down

## Problem

After a reboot nothing on a machine shows whether its disk was rolled back, so its replicas vote only once the other voters have stated their logs. With
one machine down, a reboot of another stopped partitions, or the managers, until an operator restarted daemons with `--skip-peer-witnesses`. `status`
did not say so. That flag also stayed in force for every reboot until someone removed it.

## An operator's confirmation

Survivors of a power loss cannot tell an idle silent replica from one that committed with a disk which then lost the write. So an operator must decide.
`rangefs confirm-disks` calls the daemons directly. It starts at the managers' addresses and follows the addresses in each answer, so it needs no leader.

- A confirmation names a random id of the process and stays in memory. A disk that is swapped after the listing is refused.
- It waives only the named stores. A witness that returns can still cause a quarantine.
- I planned two passes, first the managers and then the servers. One is enough: a server keeps the waiver until the managers have elected.
- It also ends the 20 s wait for silent witnesses. During that wait a manager has not loaded its state, so the silent daemon may have only an address.
- A replica that was down during a repair may not know the voter that is now lost. The managers' record has only its replica id. Any confirmation waives such voters.
- A named store is ignored even if it answers. That covers a replica with the longest log that cannot load, as the flag did.
- `status` suggests the command only for stores that do not answer the same survey, since every rebooted replica awaits its peers for a moment.

## Planned reboots

The first design had the server commit its final sequence to the managers at a shutdown of the system, and the next run remove that record. It must
detect that shutdown, delays each stop, and fails when the managers stop at the same time, as in a planned shutdown of the site.

The record at the stop is not needed. A disk that ends in a clean shutdown is old only if a later run exists, and the first such run started from this same
record. So the server only writes the record to its own WAL. The next run claims it at the managers, and the first claim wins. A run that wins needs no peer.

- A run may vote without a claim if enough voters answer it. They have then synced a frame of that run, and refuse the earlier disk. That frame also erases the record.
- A restart in the same boot must therefore claim or catch up too. Otherwise a snapshot of the stopped server would win the claim later. That is the cost: if the
  managers fail between a clean stop and the start, and another replica is down, the replica waits for either. No record is written once they have been silent for 3 s.
- Rebuilt managers have lost the claims. The record has the managers' term, and a claim in another generation counts only beside the counter.
- The managers' own group has nobody to claim at. Five managers survive one loss and any reboots, so the deployment guide now has five.

## A copy on the former machine

A store that is moved leaves a copy whose counter still vouches for it. Two paths let that copy vote. A peer could answer the moved store and crash in the
100 ms before it saved the sequence: it now syncs first, and drops queries until then, which adds a tick to a catch-up. And the moved store could skip a peer:
it now stores `/etc/machine-id`, and refuses a confirmation until it has caught up on the new machine. Cloned or absent machine ids defeat the second check.

A counter outside tmpfs would be rolled back with the store. It is refused, and each start then counts as a reboot.

## Pauses

Replicas used to stop campaigning after a pause or a loss of their majority without the managers, in case a recovery had discarded them. That took a clock, the
age of each connection, and a suspended role for leaders. A recovery now refuses until every discarded replica is stopped, so only a start needs the check. What
remains is two functions, `mayServe` and `mayVote`.
