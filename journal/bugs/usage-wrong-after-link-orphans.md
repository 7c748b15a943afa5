# Usage stayed too low after `fsck --link-orphans`

An independent tester found it. After the documented repairs of a recovery, 1 to 4 totals were wrong.

**Cause.** Usage was counted again before the orphans had names. A new name corrects the totals for a file with one link, but not for every orphan: the test
fails with a directory and a file of two links, both below a lost directory.

**Fix.** `--link-orphans` counts again at its end if it has found a problem in the metadata. The recount of cluster version 4, which
also replaces the charges, passed the tester's case by itself in one run. The test fails without both.

**Tests.** `TestUsageIncludesLinkedOrphans`.
