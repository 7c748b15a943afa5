# The chmod of a large, scanned directory timed out

Found by an independent tester. With 600,000 recently used subdirectories and round trips of 2 ms, it failed after 30 s.

## Cause

All messages of the revocation shared the request's 700 ms, and the records that had been revoked were not released after the timeout.

## Fix

Each message has its own timeout, and the revoked records are released also after an error.

## Test

`TestChmodRevokesManyEdgesOnSlowNetwork`.
