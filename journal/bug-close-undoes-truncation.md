# A close undoes another mount's truncation

## Found by

An independent tester of the mount, a model.

## Symptom

A rewritten file was padded with zeros.

## Cause

The commit used the end of writes that had been cut off.

## Fix

A commit never passes the end of the content file. See [size-protocol.md](size-protocol.md).

## Cost

A storage lock and a server read per write, two reads per append, and a second commit per shrinking truncation. A stopped mount that holds the lock
blocks changes of that file.

## Test

`TestSizeCloseKeepsTruncationOfOtherMount`
