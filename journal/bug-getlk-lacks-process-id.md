# `F_GETLK` gave process id 0

## Found by

An independent tester of the mount, a model.

## Symptom

It did so on the holder's own mount.

## Cause

The storage sees only OFD locks of the mount process.

## Fix

The mount's table of locks gives the id. See [bug-no-deadlock-detection.md](bug-no-deadlock-detection.md).

## Cost

Each request copies the list of its file's locks.

## Test

`TestGetLockNamesLocalProcess`.
