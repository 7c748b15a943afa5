# Old-disk check

## Problem

A replica whose disk was rolled back has forgotten votes and entries that it acknowledged, so it can elect a leader that lacks
committed data. Nothing on the disk shows this. The evidence has to be elsewhere: a tmpfs counter, the peers and the managers know
how far the WAL had come. `docs/formats.md` has the rules. This entry records what the first design missed. The options below were
reasoned about and tested in simulation; none was timed on a real cluster.

## A late witness needs to know the run

The first design: the handshake states the sequence at which the run began, and a witness objects if it knows a higher one. But
the witness may have learned that higher sequence from the same run, over an earlier connection. That would quarantine healthy stores.

| Option | Verdict |
|---|---|
| Identify a run by its start sequence | Fails in the most common rollback: stop, back up, run, stop, restore. Both runs start at the same sequence. |
| A run id in the handshake | Works, but every observation would have to carry it. |
| 16 random bits of the run in each sequence | Chosen. No other package knows about runs. |

A witness keeps the highest sequence, and the highest from any other run. So it still objects after the rolled-back store has
written past the old mark (`TestLateWitness`). Two runs have the same bits once in 65,535 times. That can hide a late objection but
never cause a false one. It does not affect the check at start, where the run has published nothing and every sequence counts.

The starting process gets the objection by repeating its own query to silent witnesses. A peer that detects an old disk in a
handshake only refuses the stream, so there is one path to a quarantine by a remote witness.

## An unverified run must write nothing

If it wrote frames, or the counter, before the witnesses answered, a restart could pass the check on that evidence. So recovery
only rewrites the last frame, and the cleaner starts, and orphan checkpoints are deleted, after the check.

## Saving a witnessed sequence must not advance our own

Otherwise A saves B's sequence, which advances A's, which B saves, for ever: one sync every 2 s on every idle server. A frame with
only such records is not announced. Announcing less than what is durable is always safe. `TestIdleWitnessesStopWriting` requires one
sync in a minute.

## Waiting

- The counter is a shared mapping, so it costs one atomic store for each commit.
- With the counter, a start makes one attempt at each peer, for at most 100 ms, and does not wait for managers.
- Witnesses answer as soon as their WAL is read, before their own check. If they did not, a cluster that lost power everywhere would
  wait for itself.
- Without the counter and without a majority of the managers a node waits for ever. That would block the recovery from losing that
  majority, hence `SkipManagerWitnesses`. It is off because it leaves only the peers as witnesses.

## An I/O error is not a quarantine

After a failed sync the process exits. A new store on the same device would probably fail too, and the fault may be a cable. The
next start verifies the checksums and asks the witnesses, and quarantines only if data is really gone.

## Known gaps

- Peers are asked at the addresses in the stored descriptors. A peer that has moved can refuse the store but cannot tell it why.
- A rolled-back store does not know the peers that it gained later. The managers and the commit index in heartbeats cover those.
- The counter of a store whose directory was deleted stays in `/dev/shm`, one page each, until the next reboot.
