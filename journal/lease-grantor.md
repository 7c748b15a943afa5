# Path-cache leases at the server

`client-path-cache.md` covers the client's end. These choices were made by reasoning; the alternatives were not built.

- A holder's grants are 64-bit hashes in one slice per holder and partition, and a revocation scans the partition's
  holders. An index by key would need a map entry per grant. Revocations are rare (one per finished directory), and a
  scan of 3,000 short slices was estimated at 50 µs. 32-bit hashes were the first choice, and were wrong: a revoked hash
  must leave the set, and a collision would then drop the record of another live grant.
- A grant rides on the client's running timer. So leadership must be confirmed after that timer started, not merely after
  the request arrived; with ReadIndex a renewal can slip in between (`TestRenewalRevokesUnconfirmedPartitions`).
- The first design passed the holder table to the successor in a planned transfer. Holders are keyed by connection, which
  the successor does not have. The old leader instead revokes everything, waits up to 100 ms for replies, and passes on one
  number, the remaining wait. It never grants again in that term, because a delayed `MsgTimeoutNow` could still take effect.
- The lease duration is a constant. A new leader waits for its predecessor's leases, so two servers with different
  settings would break linearizability.
