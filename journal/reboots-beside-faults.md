# Reboots beside failed starts, full disks and lost zones

## Problem

Testers found six cases in which a majority was up, no disk was old, and the [protection against old disks](peer-fences.md) still waited for an operator. Four are fixed, and the failed start in part. The sixth
[cannot be](bugs/lost-server-still-awaited.md). X is the server that starts, Y a peer that is down, and Z one that is up.

## A start that fails

| Option | Verdict |
|---|---|
| Write a new record at each stop | A disk that was old at the first start would get a record that nobody has claimed. It also misses a kill. |
| Write nothing before the claim is decided | The replicas must write to catch up from their peers while the managers are down. |
| Resume the claim after a reboot too | The failed starts raise the sequence of a restored disk past what its witnesses know. |
| Resume the claim if the counter vouched at the first start | Built in 07c4cfb6, and removed. Such a disk seemed as current as after a kill. But each failed start raises its sequence, so [a copy on a former machine lost writes](bugs/copy-resumes-claim.md). |
| Resume it under the start sequence of the first run | Not built. No witness could then detect a virtual machine that is restored with its memory to a time between two starts. |
| The managers refuse a claim once they have seen another run | Not built. They need not see a run that catches up from its peers. |
| **Leave it to the peer fence** | Chosen. With [no handover](#a-planned-handover) to void its record, it covers the tester's case. [The rest is open](bugs/second-restart-stops-partition.md). |

Working this out showed [a loss of data](bugs/backup-wins-unused-claim.md) in the existing rule.

## A disk that is full or stalled

| Option | Verdict |
|---|---|
| Fence it, or let it close its connections | It could no longer confirm reads. A fence also needs 3 s more, and a leader, before the reboot. |
| **Let it answer without a sync** | Chosen. An answer that Y may forget is at least as good as none, so it has the conditions of a skip: X has reached the managers, and has not moved. |

A follower states its durable term and log. Its memory may have an entry that X has lost with its power, and X would wait for a candidate that has it. A leader must state its unsynced entries:
it commits them after its sync with acknowledgements that X may have lost.

## Five voters

A fence between X and Y1 does not stop Y2 from leading both. But only a leader or a candidate holds X's acknowledgement or vote, so it suffices that X has a fence with *every* silent voter. All records must have
the highest term of the answers, and the answering voters must form a quorum with X. A leader is covered once a quorum without Y has its log. For three voters these are the former rules.
65ef5a25 would lift a fence without voiding such a record, so they are written from cluster version 4.

## A planned handover

Recording the new term before the exit would need the managers at each stop. A handover in a group that cannot commit without the stopping server serves nobody, so it is skipped. With five voters the handover
happens, and voids that server's records, as the election after its crash would.

## The time to a record

Failed runs of 20 in virtual time, by the time between the loss of a server together with the managers' leader, and the reboot of the others:

| | 4 s | 4.5 s | 5 s | 5.5 s | 6 s |
|---|---|---|---|---|---|
| Before | 20 | 20 | 20 | 20 | 18 |
| New coverage requests a heartbeat | 20 | 20 | 20 | 14 | 2 |
| The timers outlast a failover of the managers | 20 | 9 | 0 | 0 | 0 |
| Both | 3 | 0 | 0 | 0 | 0 |

## A peer that keeps failing

Holding a fence until the peer has loaded would delay each of its groups until the last has loaded. Holding it for 3 s would stall a rolling restart. So a loading replica answers from its stored log, and only a run that is
too short to answer, under 0.5 s, leaves a repeated fence in place. Neither was measured against the alternatives.

## The model

The exhaustive model of one group was extended to terms in records, to four and five voters, and to unsynced appends. A second one has a store's counter, backups and claims. One disk is rolled back, a term has one entry,
members do not change, and only two of the peers have fences with X. States are compared by 64-bit hashes.

| Search | States | Violations |
|---|---|---|
| Five voters, two terms | 31.6 million | None |
| Five voters, three terms, from a committed first term; one search for each role of its leader | 8.6 to 10.3 million | None |
| Five voters, two terms, with term fences | 7.8 million | None |
| Four voters, two terms, with stalls; with term fences | 3.2 and 1.9 million | None |
| Three voters, two terms, with stalls and any backup | 2.4 million | None |
| Claims with resumption, one machine, five starts | 1.4 million | None |

It caught 12 of 13 planted flaws, such as one record for two silent voters, a record of another term, a stalled leader that hides its unsynced entry, and a claim id that outlasts a reboot. The other, answers that form no quorum with X,
gave no violation in these searches, and the rule stays. Random walks missed two planted flaws in 300,000 walks each, and were dropped as evidence.

The model of claims had one machine, which hid a loss. A third model has two, each with a state directory and a counter, and the managers and both peers as witnesses. In the searches with a move,
the former machine starts again only after the new one has acknowledged a write.

| Search | Resumption | A claim beside a counter lasts without a quorum | Neither (the present rules) |
|---|---|---|---|
| One machine, a backup, and managers that forget sequences; six starts | | | None in 2.5 million states, and a loss without [voiding claims](bugs/failed-start-leaves-claim-unused.md) |
| A move that the managers see, seven starts | The tester's loss | None | None in 4.4 million |
| A move that they need not see, after a clean stop or a failed start | | A loss | None in 4.3 million |
| The same, also after a kill | | | A loss |

The last loss, and those of a former machine that runs between the copy and the move, need a copy that its counter vouches for, and whose unwitnessed frames outnumber the witnessed ones of the new machine. Restarts no longer add to
them without bound, but a copy that the managers accept can. That is [an open bug](bugs/copy-outgrows-unreported-move.md).

## What remains

- A start that passes the check of the disk, and ends before the managers and a quorum have accepted it, loses the record. A peer fence covers that if Y has been down for 6 s.
- A server whose disk is full is not fenced. If it loses power together with X and does not return, that is a loss within 6 s of the reboot.
- A rebooted manager still waits for one whose disk is full, since nobody reads records for the managers' group.

## The simulation

It gained `fail_start`, `roll_back_clean_stop` and `roll_back_beside_outage`. Their first versions caught neither of two planted flaws in 60 seeds: the witnesses detected each rollback, or no write depended on it.
With a padded disk and a lagging voter, skipping a voter without a record fails 7 of 45 seeds, and resuming a claim without the counter 2 of 45.
