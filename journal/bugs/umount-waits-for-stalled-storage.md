# `umount` waited for stalled storage

## Found by

A tester, a model, as a lead. A developer, a model, reproduced it with a paused mount as the data directory.

## Symptom

`umount` of an idle mount had not returned after 20 s.

## Cause

umount(8) calls `statfs`, which asked the data directory.

## Fix

After 1 s, `statfs` returns the last figures, as it does for the managers. The mount reads the first ones at its start. Concurrent calls share one query, so a stall holds one thread.

## Test

`TestUnmountNeedsNoStorage`.
