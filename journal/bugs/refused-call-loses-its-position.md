# Under saturation, a refused call loses its position until it times out

Open. An independent tester offered 2,500 frames/s from 1,000 clients to servers that carry 900. The mean call took 1.6 s, but 37 to 2,424 calls timed out, after 4 to 14 refusals each.

1. A retry is a new request, so it joins the end of the connection's `held` queue, behind younger calls.
2. About 19% of the replies on connections with a window were refusals, not 3%. By reading, `widen` adds a call every 500 ms, which is also the latency of a refusal.
3. `slowLeaderTimeout` includes the time in `held`, so an attempt is often cancelled just after it was sent.

Fix to try: order `held` by the time of the first attempt, start `slowLeaderTimeout` when the request is written, and widen only while no reply arrives. The tester's patch
for 1 had 13 timeouts against 88, and that for 1 and 3 had 42 against 2,424.

Test: `TestKnownBugRefusedCallLosesItsPosition` shows the first cause. The timeouts need servers that lack CPU, which virtual time does not model.
