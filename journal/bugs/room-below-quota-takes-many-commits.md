# A call that needs new room below a quota waits for many commits

**Found by.** A developer, a model, listed it without a test. Another wrote the test.

**Symptom.** A file is removed three partitions below a quota that was reached. With syncs of 3 s, the next create in the quota's directory takes 24 s. With syncs of 5 s it times out.

**Cause.** The decrease ascends by reports, and [each report is a commit](../quota-refusals.md). Only stored totals admit a call.

**Open.** No fix was tried.

**Test.** `TestKnownBugCreateAfterARemovalBelowAQuotaTimesOut`.
