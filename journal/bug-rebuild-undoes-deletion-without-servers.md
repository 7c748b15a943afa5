# A rebuild undoes a deletion that no server has saved

## Found by

A developer, a model.

## Symptom

`fs delete` succeeds while no server is live. If the managers' disks are then destroyed, the rebuild restores the file system.

## Cause

A deletion [waits only for live servers](bug-rebuild-restores-just-deleted-file-system.md), and they save the catalog in the background.

## Open

No fix was tried. The deletion could wait until a majority of the servers has synced the catalog, and so fail during their outage.

## Cost

None.

## Test

`TestKnownBugRebuildUndoesDeletionWithoutServers`.
