# `partition recover` refuses a leaderless partition with a live majority

## Found by

Independent testers, models.

## Symptom

The command answers "it needs no recovery" although the partition has no leader.

## Cause

`checkMajorityLost` only counts live voters.

## Open

No fix was tried. For rebooted replicas that wait for a lost one, `--skip-peer-witnesses` ends the wait.

## Cost

None.

## Test

None yet.
