# Repeated failovers starve concurrent changes of one directory name

## Found by

A developer, a model.

## Symptom

With a failover every 3 s, some of nine concurrent exchanges of two directories fail after 30 s, in 20 of 20 runs in virtual time.

## Cause

Each change releases its [withheld key](bug-failover-delays-directory-changes.md). No leader lasts for a lease duration, so the next
change withholds the key again and waits another 5 s.

## Attempts

Open. With keys that only the timer of 15 s releases, the test showed no timeout in 20 runs. That was not kept: clients could then not
cache a changed directory for up to 10 s more after every failover, and it changes how the log applies, which needs fault tests that were
not run. A fix could keep the key only while other mutations wait for it.

## Test

`TestKnownBugFailoversStarveContendedDirectoryChanges`.
