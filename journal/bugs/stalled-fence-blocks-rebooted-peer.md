# A server whose disk stalled during a peer's reboot kept that peer out

Found by an independent tester of 07c4cfb6, with real processes. X lost power, Y's disk was frozen 2 s later, and X started again. No partition committed, although X and Z were a majority with intact disks.

Y had fenced X, so it gave no answer to X's catch-up. A stalled server sends no heartbeat, and only the reply to one lifted a fence. If the fence was not yet durable, X had no record to skip Y with.
If it was recorded, Y voided the record after 2 s by an election, which needed X's vote.

From cluster version 4, Y now sends the update of its records in a `StallReport`, and lifts the fence at the reply. The heartbeat loop sends it, so replies stay in order.
A heartbeat would have made the managers count Y as up. Lifting only the fences that are not durable would have left the second case.

Test: `TestServerWhoseDiskFillsDuringARebootLiftsItsFence`.
