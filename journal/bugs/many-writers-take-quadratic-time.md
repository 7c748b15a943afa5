# The time for many mounts to rewrite one file grows with the square of their count

Open. An independent tester, a model, had each mount run `echo status > file` once, at the same time. With replies delayed by 20 ms, 24, 48 and 96 mounts took 3.5, 11 and 48 s
on a busy machine; 65ef5a25 took 1.1 s for 96. No call failed or gave a wrong answer. [Conditional commits](../conditional-commits.md) introduced it.

Turns form no queue (`negotiateTurn`). After each commit, every waiter sends its change or the request of a turn, and it polls while it waits. In virtual time, each of 8 writers
sends about 10 requests, and each of 32 about 45.

Fix to try: make the request of a turn conditional on the version that was read, and add a random backoff. Neither was built. The first can starve a distant client again, since
its request would be refused like its change. The second leaves one refusal for each waiter unless it grows with their count, and then it delays the oldest most.

Test: `TestKnownBugRequestsGrowWithTheSquareOfWriters`.
