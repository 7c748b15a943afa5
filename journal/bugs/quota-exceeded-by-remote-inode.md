# A file of the quota's own directory exceeds it if its inode is in another partition

Fixed. An independent tester found it.

- **How it showed:** a file was renamed into a directory with a quota of 1 MiB. 15 s later, `dd` wrote 64 MiB to it.
- **Cause:** the inode's partition knew only whether the limit was reached, not what remained.
- **Fix:** the reply to a report of a directory's files carries the bytes that they may have. A growth beyond that waits for a [check](../quota-refusals.md). The quota's leader tells idle partitions each second, so a later quota holds too.
- **Test:** `TestQuotaIsExactForAnOwnFileInAnotherPartition`.
