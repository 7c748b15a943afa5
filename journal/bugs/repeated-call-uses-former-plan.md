# A repeated call was answered from the read of the last one

## Found by

An independent tester, a model. A comparison with tmpfs then found 11 further calls.

## Symptom

On a default mount, a program polled with `open("./lock", O_CREAT|O_EXCL)`. It got `EEXIST` seconds after another mount had removed the name. `open("a", O_CREAT)` gave `EISDIR` for a removed directory,
`open(".", O_WRONLY)` missed a `chmod`, and renames of paths that end with a slash gave the errno of another state.

## Cause

No request marks the end of a call, and a repetition has the same registers and paths. When the kernel sent a parent check that the [cursor](../mount-plans.md) did not expect, the cursor started again there. It was then one request
ahead, and took the first GETATTR of the next call for a later one of this call. The checks of renames likewise took the lookups of the last call for those of this one.

## Fix

Only a GETATTR of the first directory of a path can start a call. There the plan is dropped if the call repeats the last one, or if the kernel may have ended it before the check of its result. A `stat` is exempt, since its requests are certain.
The checks of renames know that the kernel refuses a slash after a file by itself, and that a refused search precedes every errno.

Teaching the cursor that one check would have fixed only the first case.

## Cost

One more read for a path that ends in its first directory, such as `open(".")`. Up to two more for a call that repeats a failed one and passes its first directory twice.

## Test

`TestRepeatedCallsEqualTmpfs`. Before the fix it failed for 12 of 112 kinds of call, with 100 repetitions each. It keeps the open flags and renames that failed.
