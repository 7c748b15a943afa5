# A WAL segment above 4 GiB damaged the store, and a low snapshot rate stopped every repair

## Found by

An independent tester, a model.

## Symptom

With `--wal-segment-size 16GiB`, a clean restart after 4 GiB of log quarantined the store. With `--snapshot-rate 24KiB`, no replica above 1 MiB ever moved.

## Cause

A position in the WAL has 32 bits for the offset, which carried into the segment number. A transfer waits for a whole chunk of 256 KiB, which at that rate took longer than its idle timeout.

## Fix

A daemon refuses a segment above 1 GiB and a rate below 128 KiB/s, with exit code 2.

## Test

`TestDaemonRefusesUnusableSizes`.
