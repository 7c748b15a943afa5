# A lost partition outside a tree suspends its quota, and a stale route skips one inside

Fixed. Both were recorded as limits of the audit's mask, from reading.

- **How it showed:** with two servers down, a tree without any directory in the lost partition took a file beyond its limit. A leader that was cut off from the managers could confirm a total without asking a new partition.
- **Cause:** an audit knows its partitions by a hash of 64 bits. Besides, a flush failed if any recipient of its partition was down, even for unrelated directories, and waited 3 s for each regular round that called it.
- **Fix:** after a failure, [a trace](../quota-refusals.md#unavailable-partitions) decides whether the silent partitions are in the tree. A flush needs only the audit's recipients, and rounds skip a silent one. The reply to a flush names the newest partition that has reported, which the route must have.
- **Test:** `TestQuotaHoldsWhileAnUnrelatedPartitionIsLost`, `TestQuotaRefusesNothingThatALostPartitionHasMadeSpaceFor`, `TestAuditNoticesAStaleRoute`.
