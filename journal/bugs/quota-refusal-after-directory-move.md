# Creates fail at 60% of a quota after a directory has moved into it

Fixed. An independent tester found it.

- **How it showed:** a directory moved into a quota of 100 MiB, and then its file of 60 MiB moved up. Creates gave `EDQUOT` for 1.6 to 2.6 s, in 12 of 12 trees.
- **Cause:** a moved directory's own report is withheld for 2 s, its decreases included. A report from below had passed it on to a local new parent all the same, and the flush succeeded without the decrease.
- **Fix:** a flush withholds no decrease. Regular rounds still do, so `du --cached` counts a moved directory once.
- **Test:** `TestQuotaHasSpaceAfterAFileLeavesAMovedDirectory`.
