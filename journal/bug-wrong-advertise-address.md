# A wrong or cloned advertise address was accepted

## Found by

An independent tester of the operator's tools, a model.

## Symptom

A server with a wrong `--advertise` led 10 partitions that no client could reach. A second machine with a copied configuration
evicted the live server repeatedly.

## Cause

The managers registered whatever address a heartbeat stated, and assumed that an earlier store at the same address had stopped.

## Fix

Before it commits a new or changed record of a server, the leader connects to that address. If the connection fails or another
store answers, it refuses, and the server exits after 10 s with that cause.

Still open: an address that drops packets is accepted, since a timeout also occurs on a slow network, where a refusal would stop
healthy servers. An address that only clients cannot reach is accepted too. Asking the server to retry after a timeout was tried and
dropped: one with a round trip of 300 ms then never registered (`TestServerRegistersOverASlowLink`). A check that continues across
heartbeats is left to try.

## Cost

One handshake, of at most 0.5 s, per registration.

## Test

`TestServerWithAWrongAdvertiseAddressExits`, `TestClonedConfigurationDoesNotEvictTheServer`;
`TestKnownBugSilentAdvertiseAddressIsAccepted` shows the remainder.
