# A split append reported bytes that were not committed

## Found by

An independent tester, a model. 65ef5a25 has both forms.

## Symptom

- The kernel shortened an append for `ulimit -f` or `MAX_RW_COUNT`. For 5 s after the call, no read or `stat` saw its bytes, and a crash of the mount lost them, even with `O_SYNC`.
- An `O_SYNC` append of 3 MiB below a quota of 2.5 MiB returned 2 MiB, and the file had none. `dd` then appended the last MiB, which failed too, but was committed.

## Cause

The kernel sends such a call as several requests. The mount acknowledged each, and committed the record after the one that completed the length in the call's arguments.
That request need not come. And if it fails, the kernel returns the count of the earlier ones.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Cap the length at both limits | An unreadable page in the buffer shortens the call too. The quota remains. |
| After a refusal, commit the acknowledged parts alone | They can be refused too. |
| Check the quota at the first part | Full storage and timeouts remain. |
| **The first request copies the whole call from the caller's memory** | The bytes after the first MiB are copied twice. |

## Fix

The first request buffers the whole record, up to the kernel's limits or the first unreadable page, and with `O_SYNC` it commits that. So it can fail the call. The later requests only get their counts.
No record of a known length outlasts a request any more, so its timer, `isContinuing` and `hasUnreportedWrite` are deleted. An `O_SYNC` write is refused before it is buffered if its handle has lost writes.

The first version expected a call with an unreadable page to last for its whole length. The test then repeated that call, whose second request passed for a first one and copied a MiB too much.
So after an incomplete copy, identical calls are treated as an invisible caller's. So is each later call of a handle that had one of unknown length.

A cached write is not copied, since it has locked a page that may be its source. It arises from `RWF_APPEND` and `fcntl(O_APPEND)` before Linux 6.6. If it is shortened, it ends as an invisible
caller's does, and with `O_SYNC` the kernel's FSYNC fails the whole call.

A [signal during the copy](signal-splits-copied-append.md) ends it after 1 s.

## Cost

Seconds for appends and a `close`, in three alternating runs with a directory, on three cores of a busy machine:

| Appends | Before | After |
|---|---|---|
| 16 of 16 MiB | 0.34, 0.42, 0.38 | 0.47, 0.43, 0.46 |
| 256 of 1 MiB | 0.41, 0.41, 0.33 | 0.45, 0.32, 0.41 |
| 20,000 of 100 bytes | 0.59, 0.54, 0.61 | 0.56, 0.57, 0.53 |

## Test

`TestShortenedSynchronousAppendIsCommitted`, `TestRefusedSynchronousAppendHasNoEffect`. `TestLargeVectorAppendKeepsItsBytes` checks the copy.
