# The peak on 400 servers, with overload and cold starts fixed

## Questions

One machine holds about 16 servers at the studio's load, and its loopback has no cost per packet, no stolen time and no slow peers. So it cannot answer these.

1. On 40 two-core servers at 15,000 frames/s: do [spare followers](spare-followers.md) save CPU time or packets, in three alternating runs? They stay only if they do.
2. On the same servers, with 3,000 TLS clients, so that each machine has as many connections as at full size: does a cold start, twice the load or a zone's loss cause a timeout, before and after the
   fixes for overload? This also rehearses the scripts.
3. On 400 servers: does one new file system reach 150,000 frames/s within 10 s, with no error?
4. There, on 40 file systems with the trash, for ten minutes: is there a timeout or a wrong answer, with a lost server, a lost and returning zone and a growth storm in the last third? Where does the time go,
   beside the floor on the same machines?

Question 3 runs first, and then 100 s with the faults of question 4. If either has errors, the cluster is returned at once: the budget allows only one run of ten minutes.
