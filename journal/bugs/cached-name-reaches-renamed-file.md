# With `cache-timeout`, calls reached a file that another mount had renamed

## Found by

Two independent testers, models.

## Symptom

Another mount renamed `f` to `f.bak`, and wrote a new `f`. After a `stat` of `f.bak`, or beside a local writer, `open("f", O_TRUNC)` erased `f.bak`. `link` and `truncate` always used it.
`rename("f", "f.bak")` reported success with no effect, so two machines could claim one job. An `open` that followed a failed one skipped the check, and read a removed file.

## Cause

The mount checked the inode's change time instead of the name, and only in OPEN.

## Fix

The mount [verifies the cached names](../mount-cached-names.md).

## Test

`TestCachedOpenVerifiesItsName`, `TestCachedOpenVerifiesItsNameAfterFailedRetry`, `TestCachedLinkAndTruncationVerifyTheirName`, `TestCachedRenameVerifiesItsSource`.
