# A hidden caller's write at the end is lost after another mount's write there

## Found by

An independent tester, a model.

## Symptom

Its `close` fails with `EIO`.

## Cause

The request does not say whether the call was a `pwrite` or had `RWF_APPEND`, and the conflict shows only at the commit.

## Attempts

The failure no longer takes the writes of other handles with it. After the conflict no result suits both calls: an overwrite destroys a synced append, and a
move shifts the bytes of a `pwrite`. Only a commit inside each call can return `EINTR` in time. Every sequential write of such a caller is at the end, so each
takes the time of a synced write. At first that was not chosen, since the loss was always reported.

These cheaper ways were rejected on paper:

- Holding a [turn](../conditional-commits.md) while such writes are buffered. It ends after 8 s, or when a longer one replaces it, so a slow upload would still lose them.
- Extending the file within the call, and buffering the bytes. Readers would see zeros, and keep them after a crash.
- Keeping the kernel's size above the true one, so that only an append has that offset. Mappings would show the padding, and the file offset after an append would be wrong.

## Fix

Each such write is committed within its call, on the condition that [its range has no extent](invisible-append-overwrites-zeros.md). That path existed for files with other writers. `WriteAtEnd` and its
special batches are deleted.

## Cost

Seconds for `dd conv=fsync` from outside the PID namespace, in three alternating runs with a directory, on four cores of a busy machine:

| Writes | Before | After |
|---|---|---|
| 1,024 of 4 KiB | 0.35, 0.36, 0.44 | 3.17, 3.88, 3.55 |
| 512 of 128 KiB | 0.38, 0.36, 0.46 | 2.14, 2.50, 2.79 |
| 256 of 1 MiB | 0.76, 0.74, 0.99 | 2.80, 2.76, 3.42 |

Each write also stores an object, which compaction rewrites if it is small. With S3, which was not measured, it waits for a PUT. Visible callers, `O_APPEND` and writes below the size pay nothing.

## Test

`TestInvisibleAppendSurvivesALaterAppendOfAnotherMount`.
