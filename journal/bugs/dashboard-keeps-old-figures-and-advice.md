# The dashboard showed old figures and advice as current

## Found by

An independent tester, a model.

## Symptom

With the managers stopped, a file system's page showed a dead leader for 30 s, and the overview kept an outage with its advice. Beside four pages of unavailable
file systems, a healthy one's page was blank for 29 s.

## Cause

Only the overview had a stale mark, and only for `healthy` and `degraded`. A report read its leaders before it waited up to 8 s for the partitions.
All pages shared one collector, one at a time.

## Fix

Both pages withdraw any state once a poll has waited for 2 s. A report reads its leaders last. Up to 64 reports run at once, and the page says that it is loading.

## Cost

The page of an unavailable file system is marked as stale for 3 s of every 10. The reads of one report have 5 s instead of 8.

## Test

`TestOverviewWithdrawsOldAdvice`, `TestFileSystemPageMarksLoadingAndStaleState`, `TestUnavailableFileSystemsDelayNoOther`, `TestFileSystemReportIsCurrentAndOmitsItsOwnReads`.
