# `dump` and `fsck` fail if changes take their servers to 99% of the memory limit

## Found by

A review of the manual, by a model.

## Symptom

If every server of a partition grows to 99% of its limit during the command, it exits with 75. The first release went on, and passed the limit.

## Cause

The servers [drop the snapshots](dump-passes-memory-limit.md), whose old pages would otherwise take them past the limit.

## Fix

A server dropped its cuts at 99% even if they kept no page, which freed nothing. Cuts that keep less than 1 MiB now stay.

## What remains

Cuts that keep more are [evicted by the rule](../memory-accounting.md#what-the-limit-still-refuses).

These were considered, and none was built:

- Refusing or delaying deletions and renames breaks the promises that they continue at the limit, and that a dump fails none.
- A snapshot could be written to the disk. But the export resolves intents in the tables, so it would have to be read into memory again. That needs
  a second export, which works on a stream, and disk space that nothing reserves.
- The command could take a new cut. It cannot take back what it has written to a pipe, and the same load would end the next cut too.

## Test

`TestDumpThatKeepsNoPagesOutlastsTheMemoryLimit`, and `TestDumpFailsAtTheMemoryLimit` for the eviction. `TestKnownBugFullServersEndADump` shows what remains.
