# The WAL's cleaner copied the same entries for ever

## Found by

A model, in a test in virtual time.

## Symptom

With `--wal-segment-size 128KiB` and live entries of 64 KiB, an idle store rewrote its log without end. It takes records of more than a third of a segment. A batch
reaches 256 KiB, which is far less than that with the default of 8 MiB.

## Cause

A record that does not fit starts the next segment. The cleaner counted the unused end of a segment as garbage, and its copies left the same ends.

## Fix

The log knows the unused bytes of the segments that it has ended, and the cleaner leaves them out. After a restart they are unknown, which costs at most one pass over the log.

## Test

`TestCleanerStopsWithEntriesOfHalfASegment`.
