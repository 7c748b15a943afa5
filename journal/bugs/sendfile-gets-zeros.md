# `sendfile` and mappings can return zeros

## Found by

A developer, a model.

## Symptom

630 of 6,965 calls beside an appender held zeros.

## Cause

The page cache pads a short READ reply.

## Open

Dropping padded pages reduced that to 0 of 63,000. A reader that is preempted on a cached page can still get zeros. See
[reader-gets-zeros.md](reader-gets-zeros.md).

An attempt to remove the `ESTALE` failed only the read-ahead, and held back the replies to appends for 30 ms, so that the kernel would adopt the
size of its repeated read. The test then passed 10 of 10 runs. Beside a loop of `flock`, 3 of 10 runs got zeros and 4 `ESTALE`; without the
attempt, all got `ESTALE` first. `fuse_read_update_size` ignores a short read after any other reply or notification, and does not tell the mount.
The attempt was discarded, since it replaced an error with wrong bytes.

## Cost

`sendfile` can give `ESTALE` after another mount's truncation.

## Test

`TestSendfileAfterStatGetsNoPadding`; `TestKnownBugSendfileBesideSizeChanges` for what is open.

## Fewer errors

The `ESTALE` lasted 2 s, even with no append in progress, and also hit a `write` from a mapping as `EFAULT`. Now page faults are never refused. For `sendfile`, the READ
passes through the inode's lock, makes the kernel lower its size with a lookup, and replies once `statx` shows that size. `TestTruncatedLogCanBeSentAndMapped`.

While an append holds the lock, the error must stay. That append may already have its reply, and wait in the kernel for the page that the READ has locked. It
raises the size as soon as the READ ends, while the reader wakes, and sends no further request.

| Variant, beside a loop of appends | `ESTALE` | Zeros |
|---|---|---|
| Success also if the kernel's size shows that the last append has been applied | 217 of 1,224 | 2 |
| Success only if the lock is free (chosen) | 2,290 of 2,492 | 0 |

## Bypassing the cache

`fuse_splice_read` calls `filemap_splice_read` even for a handle with `FOPEN_DIRECT_IO`, and `do_splice_read` avoids that only for the caller's own `O_DIRECT`, which no reply can set. So the mount cannot keep `sendfile` out of the cache,
and a hit there sends no request. A program can: beside the same appends and truncations, 1,095 of 1,487 calls failed without `O_DIRECT`, and none of 757 with it, nor did any return zeros.
A kernel patch makes `fuse_splice_read` call `copy_splice_read` for such handles, which the mount already uses. The errors show that the tested Linux 7.3 lacks it.
