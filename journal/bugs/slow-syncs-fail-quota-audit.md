# With slow syncs, a quota's directory admitted creates beyond its limit

## Found by

An independent tester, a model.

## Symptom

With syncs of 1 s, after a removal below a full quota, the quota's own directory admitted a create beyond it in 6 of 8 rounds. Every partition had a leader.

## Cause

A flush needs several commits. Each attempt had 700 ms, and all together 3 s. So the audit failed, which admits by the former bound.

## Fix

A flush may take 25 s, and a report 8 s. The router still gives up on a leader that no other replica names, and the search for a leader still ends after 3 s.

## Cost

A call at the limit waits for the audit. In virtual time, with syncs of 0.6, 1 and 2 s, the create after a removal takes 4.2, 6 and 14 s instead of 3.6, 6 and 12 s.
A refusal takes 1.9, 6 and 15 s. From syncs of about 3 s, such a call can reach the client's timeout. A failed audit [no longer admits it](quota-stays-reached-in-outage.md).

## Test

`TestQuotaHoldsAfterARemovalOnSlowDisks`.
