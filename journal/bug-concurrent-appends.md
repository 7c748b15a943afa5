# Appends from two mounts overwrite each other

## Found by

An independent tester of the mount, a model.

## Symptom

567 of 1,000 lines remained. SQLite in WAL mode lost rows.

## Cause

Each mount appended at its own end. SQLite shares its index through a mapping, which two kernels cannot share.

## Fix

Appends hold the size lock exclusively. See [size-protocol.md](size-protocol.md). SQLite in WAL mode is open; claiming its `-shm` file for one mount
is still to be tried.

## Cost

A storage lock and a server read per write, two reads per append, and a second commit per shrinking truncation. A stopped mount that holds the lock
blocks changes of that file.

## Test

`TestSizeKeepsConcurrentAppends`
