# A leader that could not commit kept a majority from electing another

## Found by

`TestProgress`, in 4 of its first 1,200 seeds.

## Symptom

A partition had a connected majority of intact disks, and refused every mutation. `status` advised checking the network.

- The leader's disk was full or stalled, and its link to one follower was cut. Or the leader had fenced a follower that restarted, and could not write the end of that fence: no link was cut then.
- Of five voters, one was down and one had a stalled disk, and the leader's link to a third was cut.

## Cause

A leader with a stalled disk steps down only if it sees a faster majority, and one with a working disk only if it sees no live majority. It could not see the cut follower, and the follower that
still heard it granted no vote.

## Fix

- A follower that gets a vote request forgets a leader whose disk is down, if it sees a writable majority. That leader steps down at a vote request. Without the latter, its heartbeat
  ended the campaign of the follower with the longer log, and 1 run of 12 still failed.
- A leader without a writable majority steps down if a follower answers that it reaches one. It asks if the voters that it does not see would complete a majority. With three voters that never holds.
  It first waits 3 s: without that, syncs of 6 s deposed each leader before its first commit.

Stepping down whenever the leader's disk is down was not built: with a second server down, the partition would stop its reads too.

The first version stepped down without asking, which [ended the reads](five-voters-lose-reads.md) of a group that could elect no successor.

## Test

`TestLeaderWithAFullDiskIsReplacedBesideACutLink`, `TestLeaderOfFiveVotersYieldsToAFollowerThatReachesAWritableMajority`
