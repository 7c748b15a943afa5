# The counter of a data directory's former path vouched for the old copy

## Found by

An independent tester of the core, a model.

## Symptom

A data directory was copied to a new path and used there. Later the server started from the former path, while the managers and the
other holder of a create were down. It voted at once. The file was lost, and its inode number was issued again.

## Cause

Each path has its own tmpfs counter, so that a copied cluster can run beside the original. The former one still matched the old copy.

## Fix

A start reads the store's counters under all paths. If another is ahead of the WAL, it proceeds as after a reboot. It does not
quarantine the store, which may belong to a copied cluster.

## Open

A counter on another machine cannot be read. Every manager or peer that has met the moved store
[refuses the copy](idle-moved-store-has-no-witness.md). That leaves a peer that never met it, which takes `--skip-peer-witnesses`, or one
that crashed within about 100 ms of it. That peer and the former machine then have the disks and messages of an ordinary restart while
the managers and one replica are down, so no rule can treat the two differently.

A catch-up at every start was tried. It removed the loss, but a majority then stopped serving after an ordinary restart beside a replica
that was down, in the managers' group too. `TestRestartedServersServeWithoutManagers`, `TestLeaderAtAnUnlistedAddressServes` and
`TestLostPartitionDoesNotProlongTheCatchUpOfOthers` failed, and it was undone.

## Cost

A copied cluster that is behind its original on the same machine starts as after a reboot.

## Test

`TestCounterOfAFormerPathDoesNotVouchForItsCopy`. `TestKnownBugCopyOnFormerMachineVotes` shows the remainder.

## Outcome

Fixed in e37b3f24: `TestMovedStoreAcceptsNoConfirmation`, `TestPeerSyncsTheSequenceOfARebootedStoreBeforeItAnswers`. Cloned or absent machine ids [defeat the first](../disk-confirmation.md#a-copy-on-the-former-machine).
