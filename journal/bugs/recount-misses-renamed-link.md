# A recount forgot a hard link that was renamed beside it

## Found by

An independent tester, a model.

## Symptom

After a rename within one directory during `quota recount`, and the removal of the other name, an empty directory had the usage of the file and gave `EDQUOT`. The recount of cluster version 4 introduced it.

## Cause

A recount discards the extra links and relies on its scan, which misses a name that moves behind its position. The rename added and removed one extra link, and so recorded nothing.

## Fix

A rename within a directory counts as a claim of that directory. That alone still missed a `link` and an `unlink` in one directory, so a recount now keeps the extra links.
Each has an epoch, and one that no claim has confirmed is used last. A count that a recovery has left too high in a directory that still has a name is not lowered.

## Cost

Such a rename of a file with several links causes a report of usage.

## Test

`TestRecountKeepsALinkThatIsRenamedBehindItsScan`
