# Checking progress under faults that stay

The simulation undid every fault before it required progress, so a majority that was blocked only while a server stayed down passed. Testers found those cases by hand.

| Option | Verdict |
|---|---|
| Keep the last round's faults in `TestSimulation` | Its final checks need every replica, and a recovery breaks its history. Another draw would also change each recorded seed. Not built. |
| A second test with one probe per partition | Chosen: `TestProgress`. A seed takes about 0.1 s of CPU time. It checks no history. |

The test decides from its own record of the faults which partitions have a majority, and takes the remedies from the text and the commands of `status`.
In the first 1,200 seeds it followed 245 repairs of disks, 199 recoveries and 54 `confirm-disks`. It found [one bug](bugs/leader-without-disk-blocks-majority.md) in 4 of them.

Its own mistakes were to expect a directory in a partition that had lost every replica, and a client to reach a last replica over a cut link.
`partition recover` failed in 3 of 4,000 seeds, with an error that named the cause: it needs a direct link from the managers' leader, or its write showed that another disk was full.

It accepts `confirm-disks` after any start of a server, which is more than docs/guarantees.md allows. It cuts at most one link, and keeps a majority of the managers.
