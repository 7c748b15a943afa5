# A restore exceeds the inode quota, or is refused far below it

Fixed. An independent tester found it.

- **How it showed:** a restore gave 1,555 inodes under a quota of 1,000. In another run, restores gave `EDQUOT` 20 s after 600 inodes were freed.
- **Cause:** a restore had a check of its own: it ignored the partition's grant, and its fetch used the threshold of the partition's last create, however old.
- **Fix:** the step that takes an inode from the trash counts as a creation in the threshold, the grant and the prepared count. A fetch uses the leader's current threshold. By reading, a directory's quota also missed the size of a restored file in another partition, and the restore of a file that is still open; both now count.
- **Test:** `TestInodeQuotaAdmitsARestoreAsACreate`, `TestInodeQuotaAdmitsARestoreInAPartitionThatHasRefusedACreate`, `TestQuotaCountsTheRestoreOfAnOpenFile`.
