# Renames that add bytes fail from 95% of the memory limit

## Found by

A developer, a model, who compared the manual with that of the first release.

## Symptom

They give `ENOSPC` once their partition has used its reserve. The first release promised that renames continue.

## Cause

[The bound on dentries](bug-renames-pass-memory-limit.md), without which renames take a server past its limit.

## Open

The bound was [narrowed](bug-moves-fail-at-memory-limit.md) to renames that add bytes to a server at 95%. No rule allows all of them within a
finite limit. The refusal could come later than at 95%, but requests and snapshots need the rest.

## Cost

None.

## Test

`TestKnownBugGrowingRenamesFailAtTheMemoryLimit`.
