# An `RWF_APPEND` write can miss another mount's truncation

## Found by

A developer, a model.

## Symptom

If the mount cannot read the caller's system call, the append stays at the kernel's size where it fills a hole, or lies past
another mount's truncation.

## Cause

A WRITE request does not carry the flag.

## Open

The `EINTR` that [protects other appends](invisible-append-overwrites.md) would fail plain writes to disjoint ranges here.

`fuse_write_flags` passes only the descriptor's flags, `O_SYNC` and `O_DSYNC`, and `fuse_direct_write_iter` sends nothing before the WRITE. So an
append and a `pwrite` at the kernel's size cause the same requests, and need different results. No reply is right for both.

## Cost

None.

## Test

`TestKnownBugInvisibleAppendMissesTruncation`.
