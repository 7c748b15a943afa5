# One user's locks used up the mount's descriptors

An independent tester held 2,500 exclusive locks on a mount whose limit was 4,096 descriptors. Every other user's `read` gave `EIO`, and `fsync` dropped their writes.

Each lock owner keeps a descriptor, and a written file a second one for its slot. Owners are now limited to 3/8 of `RLIMIT_NOFILE`, which leaves a quarter for objects and connections, and one user
gets 4/5 of what the others have left. The limit counts owners, not descriptors, so that the slot of a granted lock is never refused. `EMFILE` no longer ends an upload either.
The cost: at a limit of 4,096, one user gets 1,229 owners, where about 2,000 worked.

Tests: `TestLocksLeaveDescriptorsForContents`, `TestOneUserLeavesOwnersToOthers`.
