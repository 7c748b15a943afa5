# `gc --sweep --retention 0` deleted the only copy of a running append

An independent tester found it. 12 of 69 appends of 64 MiB failed at `close` with `EIO`.

**Cause.** An append uploads each 8 MiB and drops those bytes. After a new upload epoch it reads them back, from an object that the sweep had deleted.

**Fix.** The id of such an object has a mark, and a sweep leaves it alone for 24 hours unless its file is deleted. The appends of a mount of 65ef5a25 have no mark.

**Tests.** `TestSweepKeepsTheOnlyCopyOfARunningAppend`, `TestSweepFreesSpilledObjectsOfDeletedFilesAndAfterADay`.
