# After a load, removing one of two links takes the file out of its directory's usage

Fixed. Two independent testers found it, one after the upgrade to cluster version 3.

- **How it showed:** with `shot/v001` and `shot/latest` as links of one file, `rm shot/latest` left `shot` with a usage of zero, also after `quota recount`.
- **Cause:** a claim of the scan could not tell a second name in one directory from its own repetition, so the unlink knew no remaining name and charged the root. A recount kept every charge.
- **Fix:** a claim says how many names of the inode precede it in its directory. A recount lets a claim replace each [unconfirmed charge](recount-discards-charges.md). Where a scan of version 3 has missed a name, the charge stays in its directory. Each start of a scan has its own first key, or a page of the former scan could skip a part of the new one.
- **Test:** `TestUsageFollowsEachNameOfAFileAfterALoadAndARecount`, `TestScanCountsNamesAcrossPagesAndLeaders`, `TestRecountRepairsAChargeInAnotherDirectory`, `TestPageOfAnEarlierScanDoesNotAdvanceARecount`.
