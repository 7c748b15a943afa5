# The copy on a former machine resumed a claim, and erased an acknowledged create

Found by an independent tester of 07c4cfb6, with real processes. A server was stopped, failed one start, and was moved to another machine. There it committed a create with one peer, and both were killed.
The former machine had not rebooted, and restarted its copy 20 times without a network. The copy then elected a leader with the other peer. The file was gone, and `status` said healthy.

The new machine had no counter, so it ignored the claim that the failed start had stored. The former one resumed that claim at each start, and each start synced a frame, until its sequence had passed what the witnesses knew.
A counter shows that a disk was not rolled back on its machine, but not that no copy has run elsewhere.

The extended model found the same mistake in an older rule: a claim that was won beside a counter marked the store as caught up, although no peer had accepted the run. If the managers had not seen the move, the copy could
stop and start until it had outgrown its witnesses.

A claim is no longer resumed, and every claim lasts only in groups of which a quorum has accepted the run. The cost: [a failed start](second-restart-stops-partition.md) counts as a power loss again, and so does
a run that is stopped before it has met such a quorum. [The design](../reboots-beside-faults.md#the-model) has the model's results, and what remains.

Test: `TestCopyOnFormerMachineDoesNotServeAfterRestarts`, of which three cases lost the file. The simulation's `roll_back_clean_stop` now also returns to a former machine.
