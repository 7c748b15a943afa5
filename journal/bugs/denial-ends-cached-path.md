# One denied call ended a cached path for every user of a client

Found by an independent tester. While the root partition was down, one user's denied `Stat` made the owner's calls on that path fail.

## Cause

The leader reported a denied search as a failed edge, and the client dropped that hint although it was current.

## Fix

The response marks a denial. The client keeps its hints, and walks without them for that call. Each denied call thus costs a refused request and a walk from its start.

## Test

`TestDeniedCallKeepsThePathOfOtherUsers`.
