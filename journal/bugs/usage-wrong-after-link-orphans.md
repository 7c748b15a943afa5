# Usage stayed too low after `fsck --link-orphans`

An independent tester found it. After the documented repairs of a recovery, 1 to 4 totals were wrong.

**Cause.** Usage was counted again before the orphans had names. A file that is charged to a directory which the recovery has lost is in no total, and its new name did not change that.

**Fix.** `--link-orphans` counts again at its end if it has found a problem in the metadata.

**Tests.** `TestUsageIncludesLinkedOrphans`.
