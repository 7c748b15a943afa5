# A restored backup of a clean shutdown lost acknowledged writes after restarts

Found by reading the rules while fixing [second restarts](second-restart-stops-partition.md), and reproduced in virtual time. A server was stopped and backed up. Its next run never reached the managers,
caught up from both peers, and committed a create with one of them. Both lost power, and the backup was restored. It was restarted a few times, and then elected a leader with the other peer. The file was gone.

The backup won the claim, which no run had made. The peer that had witnessed the lost run would have refused that start by its sequence. But the store was marked as caught up, and each restart raised its
sequence, until the witness had no objection.

An accepted claim now outlasts the run only in groups of which a quorum has accepted that run's connection. Each quorum has a witness of any run that voted without a claim.
The cost: a server that is restarted again after a clean stop, before it has met such a quorum, catches up as after a power loss.

Test: `TestBackupThatWinsAnUnusedClaimDoesNotServeAfterRestarts`.
