# At its descriptor limit, a server with TLS admitted no client

## Found by

An independent tester.

## Symptom

2,000 TLS clients started against servers with 1,024 descriptors and 0.3 cores. After 2 s no call succeeded for over 40 s, and 4,390 of 5,847 timed out. Without TLS there was no error.

## Cause

A connection in its handshake has no request, so it counted as idle, and eviction took the oldest: those at the head of the admission queue. Each closed client dialed again after 100 ms, and evicted the next.

## Fix

A connection cannot be evicted until its handshake is complete and the requests that came with it are read. If the limit is reached and only such connections could become idle, the server stops accepting until one has.
Closing the new connection instead would make its client compute another ClientHello every 100 ms. The same load then had no timeout.

The cost: at the limit, a peer that connects and sends nothing keeps its descriptor for the 10 s of the handshake's timeout.

## Test

`TestEvictionClosesNoHandshake`.
