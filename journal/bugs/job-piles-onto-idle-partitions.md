# A starting job stayed on the few partitions of an idle file system

## Found by

The benchmark on one new file system, first on 400 servers and then on 48 processes.

## Symptom

The busiest of 48 servers had about four times the mean load for 30 s, until the job's first directories were finished.

## Cause

Partitions were opened by the measured load. A job creates its directories before that load exists, and directories never move.

## Fix

Clients that create directories count as load, and their directories wait up to 3 s for the new partitions ([cold-start.md](../cold-start.md)).

## Test

`TestJobOnIdleFileSystemSpreadsItsDirectories`, in which the busiest leader had 6.4 to 8.3 times the mean before. `TestJobStartsWithoutTheManagers` and `TestJobStartsWhileServersFail` bound the wait.
