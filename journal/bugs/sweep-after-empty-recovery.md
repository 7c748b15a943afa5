# A plain sweep deleted the contents of a partition that had restarted empty

An independent tester found it. It deleted the objects of all 33 files of that partition, which only an earlier dump could have restored.

**Cause.** Only a recovery from a survivor started a new history.

**Fix.** From cluster version 4, so does a first assignment that skips numbers.

**Tests.** `TestSweepNeedsConsentAfterAPartitionRestartsEmpty`.
