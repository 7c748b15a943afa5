# A job with a dirty mapped page survives SIGKILL during an outage

## Found by

An independent tester of the mount's fixes, a model.

## Symptom

With the servers paused, a job that had changed a shared mapping remained 20 s after SIGTERM or SIGKILL. Its page was stored after the
outage.

With `--timeout 2s` the job ends, but the write-back fails and the page, which was never synced, is lost. The error goes to `msync`, `fsync`
and `close`, whose results a terminated job never sees. The first release behaves the same in both cases.

## Cause

The exit waits for the write-back of the mapping. That WRITE names no thread and gets no interrupt, and `writePages` waits for the servers.
`exitTimeout` covers only FLUSH.

## Fix

Open; no change was attempted. Failing the WRITE loses the page, as `--timeout` shows. Storing it at once is unsafe, since only the servers
know the size and the discarded range. A fix would acknowledge the page from a queue in the mount, which every later read, write,
truncation, commit and unlock of the file would have to drain first.

## Test

`TestKnownBugJobWithMappedWritesSurvivesKill`
