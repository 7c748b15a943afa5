# A local cluster of child processes

## Problem

`rangefs dev`, `bench --local` and the end-to-end tests all need real processes that start quickly, restart on the same
ports, and never outlive their parent, with many clusters on one machine at once.

## Ports

The usual way to find a free port is to listen on port 0, close the socket and pass the number on. The kernel may then give
the port to someone else, both before the child starts and whenever a test has killed it. Passing the listening socket to
the child avoids that, but a killed node would still accept connections, and the command line in `cluster.json` would not
restart it. So the parent keeps a socket that is bound with `SO_REUSEADDR` and never listens. The child can listen on the
port, and a dead node refuses connections. The two alternatives were not measured.

## Start order

The first version started the managers, waited for their leader, and then started the servers, so that no registration
would be retried. A new cluster served after 0.2 s, but a restart took 4.1 s: the new leader did not answer the request
for the server list until its wait for the known servers had expired, and those had not been started. With all nodes started
together, a restart takes 0.8 s. With 400 servers, a new cluster serves after 1.2 s, restarts in 0.8 s and stops in 0.14 s.
These are single runs on 32 cores at a load average of about 30, and indicative only.

Readiness asks each process for its store id and compares it with the managers' list. Right after a restart, that list still
describes the previous process.

## A wrong guess about threads

A child inherits the CPU affinity of the thread that forks it. The first version locked a goroutine to a thread, set the
affinity, forked, and let the runtime discard the thread afterwards. In the first test run an unrelated command died of a
signal. `Pdeathsig` fires when the forking *thread* ends, and the discarded thread may earlier have forked another
child. The thread's affinity is now restored and the thread unlocked, so it never ends. The failure has not recurred.

## GOMAXPROCS

Each node gets twice its share of the CPUs, and at least 2, so that 400 servers do not each schedule as if they had the
whole machine. The factor is a guess and was not measured.
