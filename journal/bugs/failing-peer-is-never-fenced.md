# A server that failed at each start kept a rebooted peer from rejoining

Two leads of an independent tester, reproduced in virtual time. A server that connects to its peers at each start and then fails, or never finishes its load, answered no catch-up. Yet each connection lifted
its fences, or restarted the 3 s before one. A peer that rebooted meanwhile had neither an answer nor a record.

An outage now ends only after 0.5 s of uptime, and the second fence in one outage only for a run that has lasted that long. A replica that is still loading answers from its stored log, as a failed one does.

The test also showed that a catch-up never repeated a query that had preceded the read of the records, as long as the group kept its leader. It now does.

Tests: `TestRebootBesideAServerThatFailsAtEachStart`, `TestLoadingReplicaStatesItsStoredLog`, `TestCatchUpRepeatsAQueryThatPrecededTheRecords`.
