# An extension through the Go API shows a crashed mount's uncommitted bytes

## Found by

An independent tester of the mount, a model.

## Symptom

A mount wrote past the end of a file and was killed. After `Truncate` to a larger size, those bytes appeared instead of zeros.

## Cause

Only [a mount's extension](bug-extension-shows-abandoned-writes.md) erases them first. Nothing records the size before that of the API.

## Open

Erasing down to the size in the layout at each `open` was built, and passed the tester's script. It was undone: a mount of the first release
leaves the layout unchanged, and its synced append after the crash became zeros.

Not tried: the servers could record the size before such an extension until the next write. That needs a new log field, and masking in
read-only mounts.

## Cost

None.

## Test

`TestKnownBugAPIExtensionShowsAbandonedWrites`
