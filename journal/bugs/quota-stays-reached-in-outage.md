# A reached quota refuses although a lost partition has made room

Open. It was found by reading, while [the rule for refusals](../quota-refusals.md) was built. `TestKnownBugQuotaStaysReachedWhileItsPartitionIsLost` shows it.

A tree is at its limit. A partition of it acknowledges a truncation, and loses its majority before its next report, at most 1 s later. Until it has a leader again, creates in the rest of the tree give `EDQUOT`.

The rest of the tree cannot tell this case from one without the truncation, so no answer is right in both.

| Option | Result |
|---|---|
| Admit the call | Not built. A full tree would have no limit during each outage of one of its partitions. |
| Let the call wait for the partition | Not built. One lost partition would block calls that do not need it, for the whole outage. |
| Report each decrease before it is acknowledged | Not built. Each unlink below a quota would wait for every partition up to it. |
| Keep the last confirmed limit | In use. |
