# Some metadata and requests have no bound

## Found by

An independent tester of the Go API, and a review of the records, both models.

## Symptom

Extended attributes bypass the quota, and can exhaust the servers of other file systems. `setxattr` on an inode with many values
delayed a create by 12.6 s. Renames to longer names, stored results of ever new clients, small connections, snapshots and dumps
can pass the memory limit. Moving a directory to depth 7,290 times out.

## Cause

The quota counts only inodes, and the memory bounds do not count these. A move reads each ancestor within one attempt of 700 ms.

## Open

No fix was tried, for lack of time.

## Cost

None.

## Test

`TestKnownBugXattrsBypassQuota` shows the first case. The others have no test.
