# Saving a smaller file at a full quota leaves it empty

Fixed. An independent tester found it.

- **How it showed:** at a reached quota, `open` with `O_TRUNC` succeeded, and the write of half the former size gave `EDQUOT`: 6 of 6 files were empty. A directory that was moved out of a full tree gave `EDQUOT` for 3.3 to 4.2 s.
- **Cause:** the flags that a partition had stored from an earlier reply refused at once, as did an earlier audit at a reached limit. Both can be older than the change that made room.
- **Fix:** from cluster version 4, [a refusal waits for a check or an audit](../quota-refusals.md) that starts after the call has arrived.
- **Test:** `TestQuotaHasSpaceRightAfterEachChangeThatMakesIt`, `TestQuotaWithRandomChangesLoadsAndFailovers`.
