# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code
of its time; the [manual](../README.md#documentation) describes the present. [`bugs/`](bugs) has one file per bug, with its cause and the attempts to fix it.

## Speed of frame output

- [The baseline](baseline.md)
- [The commit path: cycles, syncs and batches](commit-path.md)
- [An event loop that paces itself](event-loop.md)
- [Which goroutine runs a Raft group](raft-threading.md)
- [Sending an entry at once to only one follower](spare-followers.md)
- [The RPC transport: own frames, one read and one write per request](rpc-transport.md)
- [Who pays for waking a client](reply-wake-ups.md)
- [One search per tree and mutation](apply-path.md)
- [B+tree page layout](btree-page-layout.md)
- [The serial part of one busy directory](one-directory.md)
- [The client's CPU time per frame](client-cpu.md)
- [The slowest calls at 20,000 frames/s](peak-latency.md)
- [Spending idle time on shorter waits](low-latency.md)
- [The cost of instrumentation](instrumentation-cost.md)
- [The load generator](load-generator.md)
- [What the fixes of cluster version 4 cost](cost-of-version-4.md)
- [Figures of former builds](former-figures.md)
- [Cache misses above the transport](prefetching.md)
- [Waking the log's writer without the runtime's internals](wal-writer-thread.md)

## Paths and reads

- [Checked paths](checked-paths.md)
- [Confirming reads with one follower](read-confirmation.md)
- [Walking a cold path without confirmations](unconfirmed-hints.md)
- [Followers share the reads of a hot partition](follower-reads.md)
- [Finding the leader without retry storms](client-failover.md)

## Mutations

- [Where dentries and inodes live](dentry-placement.md)
- [One planner for local and cross-partition mutations](transactions.md)
- [One executor per partition](executor.md)
- [Mutations share transactions](transaction-batching.md)
- [One write function, and a version in each command](command-versions.md)
- [Transactions make progress at any latency](transaction-progress.md)
- [Sessions when a client rarely returns to a partition](sessions-in-a-large-cluster.md)
- [Inode quota and memory limit](quota-and-memory-limit.md)
- [Disjoint grants for the inode quota](quota-grants.md)
- [POSIX ACLs](acls.md)

## Growth and placement

- [File systems do not share Raft groups](groups-per-file-system.md)
- [Capping the tail](cap-protocol.md)
- [How many partitions stay open](open-partition-count.md)
- [A job that starts on an idle file system](cold-start.md)
- [Where a new directory goes](directory-placement.md)
- [When inodes overflow](overflow-threshold.md)
- [Pacing the creation of partitions](creation-pacing.md)
- [Placement and repair](placement-and-repair.md)
- [Balancing by bytes](memory-balancing.md)
- [Memory by use](memory-accounting.md)
- [The busiest server with the whole load on one file system](root-hot-spot.md)

## Scale, overload and slow machines

- [What scale exposed](scale-runs.md)
- [Where the time goes between machines](where-the-time-goes.md)
- [Fair queueing by cost](fair-queueing.md)
- [Clients that amplify an overload](overload-amplification.md)
- [Shedding, and budgets for retries and probes](overload-shedding.md)
- [Order by age instead of shedding](overload-order.md)
- [TLS handshakes when a farm starts](handshake-storms.md)
- [Slow servers](slow-servers.md)
- [Stalls when a zone is lost and when it returns](returning-servers.md)
- [The whole sequence on 1,000 machines](thousand-machines.md)
- [The peak on 400 servers, with overload and cold starts fixed](peak-on-400-servers.md)
- [Memory and disk under churn](churn-steady-state.md)
- [Background work and the slowest calls](background-work.md)
- [Limits and blocks of clients](client-control.md)

## Replication and reboots

- [WAL and checkpoint design](wal-design.md)
- [Failure detection and leader leases](raft-liveness-and-leases.md)
- [Idle groups](raft-quiescence.md)
- [Stalled reads, and replicas that never load](failed-replicas.md)
- [Handing over leaders on SIGTERM](shutdown-handover.md)
- [Old-disk check](old-disk-check.md)
- [Reboots while another replica is down](disk-confirmation.md)
- [A reboot while a server is lost](peer-fences.md)
- [Reboots beside failed starts, full disks and lost zones](reboots-beside-faults.md)
- [Groups whose live majority makes no progress](commit-stalls.md)
- [Replicas of different releases](mixed-versions.md)
- [Split votes between slow followers](split-votes.md)

## Recovery and backup

- [Recovery after the loss of a majority](explicit-recovery.md)
- [A recovery needs the operator's word on each silent server](operator-declarations.md)
- [Linking an orphan that keeps changing](orphan-claims.md)
- [A deletion is acknowledged once no partition has a majority](two-phase-deletion.md)
- [Late attempts of an administrator's request](late-admin-attempts.md)
- [A consistent cut of a live file system](consistent-cut.md)
- [Dump and load](dump-and-load.md)
- [What a rebuild concludes about loads and lost servers](load-completion.md)

## Contents

- [The data path: immutable objects and extents](contents-data-path.md)
- [Every change of contents is conditional](conditional-commits.md)
- [Write-backs that follow the end of their job](late-write-backs.md)
- [Bounds on the queue and on compaction](bounded-compaction.md)
- [Collecting objects, and who may](garbage-collection.md)
- [One rule for deleting objects and stores](deletion-rule.md)
- [The upgrade from content files](contents-upgrade.md)
- [Throughput of contents through the mount](data-throughput.md)
- [Copying trees with their contents](sync.md)
- [Contents in S3](s3-storage.md)
- [One policy for the errors of the storage](storage-errors.md)
- [Detecting an absent export](export-markers.md)
- [Locks in the servers, for S3](server-locks.md)

## The mount

- [The mount on immutable objects](mount-on-immutable-objects.md)
- [One server request for each system call](mount-plans.md)
- [`cache-timeout`](mount-cache-timeout.md)
- [Verifying the names that the kernel has cached](mount-cached-names.md)
- [Dropping the pages of a former version](mount-page-coherence.md)
- [The mount: no kernel cache, and who checks permissions](mount-kernel-caching.md)
- [The mount: results that the kernel decides](mount-kernel-races.md)
- [The mount's request loop](mount-request-loop.md)
- [No partition takes all of a mount's shared resources](mount-shared-budgets.md)
- [Where a mount differs from a local disk](mount-differences.md)
- [Grants: a coherent kernel cache for directories](mount-grants.md)

## Trash, usage and snapshots

- [The trash](trash.md)
- [Which names belong to a removal](restore-of-one-removal.md)
- [Recursive usage and quotas](usage-and-quotas.md)
- [What a quota's refusal rests on](quota-refusals.md)
- [Snapshots](snapshots.md)

## Commands and operation

- [Tree commands fork and join without a queue](tree-commands.md)
- [ACLs in an import](import-acls.md)
- [Settings as operators type them](settings-as-typed.md)
- [`status` suggests only commands that end the problem](status-actions.md)
- [Status and addresses during transitions](status-during-transitions.md)
- [A leader of the managers that was interrupted](manager-interruptions.md)
- [The systemd units](systemd-units.md)
- [A local cluster of child processes](local-cluster.md)

## Tests and reviews

- [Fault testing: the simulation and the history checker](fault-testing.md)
- [Checking progress under faults that stay](lasting-faults.md)
- [The fault runner, the fault tests, and what they found](fault-runner.md)
- [Comparing replicas in the simulation](replica-comparison.md)
- [A supervisor for the tests that start processes](test-supervisor.md)
- [The duration of the tests](test-duration.md)
- [The independent check of the finished product](independent-check.md)
- [Independent review of the code and its dependencies](dependency-review.md)
- [Review of the tests that changed since the first release](review-of-changed-tests.md)
- [The inode count after clients were killed](inode-count-after-killed-clients.md)

## Replaced mechanisms

- [The client's path cache](client-path-cache.md)
- [Path-cache leases at the server](lease-grantor.md)
- [Absent names on a search path](absent-names.md)
- [Leader leases against ReadIndex, and the path cache against none](leader-leases-against-readindex.md)
- [The reference data layer](mount-data-layer.md)
- [One protocol for a file's size and its bytes](size-protocol.md)
- [Work that was set aside](work-set-aside.md)
