# A claim read the steps of other mutations while they were planned again

## Found by

An independent reviewer, a model, with the race detector. Four tests of contended names in `client` reported it, among them `TestConcurrentTransactionsOnOneKeySucceed`.
65ef5a25 has no claims, so no release is affected.

## Cause

A transaction used the shares of its first member's plan, and appended the steps of the [combined mutations](contended-name.md) to them. After a conflict, those
mutations were planned again, which reuses their steps, while the first member encoded all of them into its claim.

So the claim named keys of other mutations. By reading, a step that grew between the computation of the message's size and its encoding could also make the server panic. No run showed that.

## Fix

A transaction copies the shares when it gets its second member.

## Test

`TestPlanOfTheFirstMemberGetsNoStepOfAnother` fails without the copy. The four tests pass under the race detector.
