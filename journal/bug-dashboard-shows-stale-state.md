# The dashboard showed old or unknown state as current

## Found by

An independent tester, a model.

## Symptom

- The page stayed green for 16 s after the managers hung, and without limit in a background tab.
- It showed traffic with every server dead, and "There is no file system yet" without a majority of the managers.
- It and `status` named only 8 of the unavailable file systems.

## Cause

The verdict changed only when a request ended, after up to 15 s, and a hidden page sent none. A poll that no server answered added no
point to the history, whose last point is shown as the current rate. A poller without any answer of the managers returned empty lists.
File systems shared the limit on names with nodes.

## Fix

The page shows `stale` once a poll has waited 2 s or the browser freezes the tab, and polls while hidden. A poll that no server answers
records zero rates. Without the managers, their totals are shown as unknown. The problem names every unavailable file system.

## Cost

A background tab polls every 2 s. A failover of the managers can show `stale` briefly. The page is still green for up to 4 s after a
hang.

## Test

`TestHiddenPageNoticesHangingManager`, `TestRatesEndWithTheLastServer`, `TestPageWithoutManagersClaimsNoEmptyCluster`,
`TestEveryUnavailableFileSystemIsNamed`
