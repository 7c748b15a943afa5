# Where the time goes between machines

## Questions

One machine cannot answer these. Its loopback has no cost per packet outside the sender, its round trip is 30 µs, and 32 cores hold
about 16 servers at the studio's load.

1. On 40 two-core servers at 15,000 frames/s, and then up to saturation: how far are latency and throughput from a program that
   sends only the messages and does only the syncs? What does the confirmation of each read by a follower cost on a network?
2. On 400 servers with 3,000 TLS clients at 150,000 frames/s, on 40 file systems and on one: does the present design carry the
   peak, where does the time go, and which costs appear only with many servers?
3. After the changes that follow from 1 and 2: the same for ten minutes, the stalls under faults, and the rate at which it ends.

The run for question 2 has two servers on each of 200 four-core machines. The machines' traffic passes through one user-space thread
each, which was 35% busy with one server, so three servers would saturate it.
