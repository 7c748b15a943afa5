# After one move of a directory, busy partitions report their usage ten times a second for ever

Fixed. A trace of frame output found it: after 100 s, 127 partitions made 374 rounds of reports per second, where one each 8 s gives 16.
Release 65ef5a25 has it too. It costs commits and CPU time, and gives no wrong answer.

## Cause

The report to the former parent of a moved directory is urgent, and its recipient starts a round at once. That round marked *all* of its requests as urgent, also those for unrelated
directories. A deep tree alternates between partitions, so they report to each other. As long as their files kept changing, each round started another one at the next tick.
The state spread to every busy partition of the file system, and each round costs a commit at each recipient. So the cost grew with the age of a job, and with the square of its partitions.

## Fix

A leader remembers the directories that have received an urgent report. Only the reports of their highest local ancestors are urgent, and they travel in a request of their own.
Urgency therefore only ascends the tree. No message or command has changed.

## Test

`TestUrgentUsageReportsEndAfterAMove` counts the rounds of two busy partitions from 24 to 48 s after a move: 240 before the fix, and at most 8 with it.
