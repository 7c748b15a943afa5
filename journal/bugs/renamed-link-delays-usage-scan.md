# Renames of a hard link delay the scan of the usage after a load

**Found by.** A developer, a model, listed it without a test. Another wrote the test.

**Symptom.** One link of a file is renamed without a pause in the inode's partition. The scan of another link's partition stays on that link's page of 4,096 names, so the totals lack the later pages until the renames end.

**Cause.** A claim of a new name is disputed if the inode has lost any name since the claim was read. A repetition takes longer than a rename, and the scan advances only when no claim of its page is disputed.
The other claims of that page apply, so a partition with a single page does not show it. Nor did renames that were about as slow as a repetition.

**Open.** No fix was tried.

**Test.** `TestKnownBugRenamedLinkDelaysTheScanAfterALoad`. It passes without the bug too, since the scan can overtake the first rename.
