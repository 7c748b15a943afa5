# A handled signal split an append that returned its full count

## Found by

An independent tester, a model, in its review of [the copy of appends](split-append-reports-uncommitted-bytes.md). No release has it.

## Symptom

A program handled SIGHUP during an append of 400 MiB. The call returned the full count, and about 50 appends of another mount lay inside its bytes, in 4 of 4 runs.

## Cause

The signal ended the copy and its record. If that was at the boundary of a request, no reply was short, and the next request began another append. A timeout had the same effect.

## Fix

That request gets the error of the copy, so the call returns the count of the record. The copy also continues for 1 s after a signal, since most programs would write the rest as another record.

## Test

`TestInterruptedAppendIsShortInsteadOfSplit`.
