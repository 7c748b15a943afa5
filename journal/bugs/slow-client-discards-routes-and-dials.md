# A client that lacked CPU discarded its routes and its dials

## Found by

A rehearsal with 3,000 TLS clients on 40 real servers, in which the clients' machines were saturated.

## Symptom

34 calls of one process failed after 30 s with "the partition does not own the inode number", and others with "connect: no response within 2s". New connections took 17% of the clients' CPU.
On one machine, 2,000 clients in a process with 0.4 cores made 20,895 connections in 30 s, and failed to open their file system.

## Cause

The timeouts counted the client's own run queue as the peer's silence. A route refresh cancelled its request after 250 ms, so a client with a longer round trip never got a route from a server.
That this caused the 34 calls is an inference. A dial was abandoned after 2 s although the kernel had completed it, and a handshake after 4 s although its input had arrived. Each such wait also made the calls dial other replicas.

## Fix

A route request stays pending after its caller has moved on, and its answer applies. A dial checks its socket before it gives up or lets a call probe, and each read of a handshake has its own timeout.
[handshake-storms.md](../handshake-storms.md#clients-that-lack-cpu) has the measurements.

## Test

`TestRouteRefreshUsesAnAnswerThatArrivesAfterTheSilenceTimeout` and `TestDialerThatLacksCPUFinishesItsHandshake`. The checks of the socket need a real lack of CPU, and have only that measurement.
