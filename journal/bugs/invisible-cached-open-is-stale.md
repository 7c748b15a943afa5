# With `cache-timeout`, concurrent invisible callers opened a replaced file

## Found by

An independent tester, a model. 65ef5a25 has it too.

## Symptom

Four readers outside the mount's PID namespace opened a file that another mount replaced every 200 ms. 47 opens in 100 replacements read a version that was replaced before the call.

## Cause

A stale name gives `ESTALE`, and the kernel retries once, so the retry must pass. Such callers all have thread id 0. The mount took the second one's first attempt for the retry of the first.

## Options

| Option | Result |
|---|---|
| Admit only a node that a lookup has returned since the refusal | Rejected on paper. A retry through `/proc/self/fd` makes no lookup. |
| Tell the two apart by time (chosen) | The first refusal waits until the kernel has expired the name, and for 10 ms more. Whatever has arrived by then fails, and a later request passes. |

The name is not cached for the next 2 s, so that a retry meets no second stale name.

## Cost

For such callers, 10 ms in the first `open` of each replaced file, and 1 s for a `link` into the directory of its stale source.

## Still open

A caller or a mount that stalls for those 10 ms between the kernel's use of the name and the request still reaches the former file. The two requests are then equal in every field.

## Test

`TestCachedOpensBesideReplacementsReachNoFormerFile`; `TestKnownBugStalledInvisibleOpenReachesFormerFile` for the remainder.
