# One full server empties the trash before its retention has passed

Open. A review of the project's records, by a model, found it. `TestKnownBugFullServerEmptiesTheTrash` shows it.

A server that lacks memory shortens the trash of its partitions, on all their replicas. Once its live data makes creates fail, the trash is purged entirely.

The trash is in memory, and a removal frees nothing while its rows are there. Keeping it would leave no way to make space. A trash on disk was not built.
