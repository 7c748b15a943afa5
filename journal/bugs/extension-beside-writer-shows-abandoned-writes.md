# An extension shows abandoned writes while another mount writes

## Found by

An independent tester of the mount, a model.

## Symptom

One mount had overwritten byte 0 without a commit. A second wrote past the size and was killed. A third extended the file, and read the second's
bytes instead of zeros. The first release does the same.

## Cause

[The erasure](extension-shows-abandoned-writes.md) is skipped while any mount holds the dirty lock, since the bytes could be that mount's.

## Open

An attempt added two locks: one per writer, whose count shows a crash beside running writers, and one for a mount that has written past the
size. An extension erased the bytes past the size after a crash, unless the second was held. It ran beside the first release's program:

| The running writers | Result |
|---|---|
| One below the size | Zeros, as expected |
| One past the size | The crashed mount's bytes still show, since nothing records each write |
| One below the size, and one of the first release past it | That mount's three bytes were erased, and its `fsync` succeeded |

Those bytes stay without the change, so it was discarded. Such a mount [leaves no lock or record](erased-writes-of-first-release.md), and
losing its synced bytes is worse than showing those of a `write` that succeeded.

## Cost

None.

## Test

`TestKnownBugExtensionBesideWriterShowsAbandonedWrites`

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): no extent names an uncommitted write (`TestExtensionShowsNoWritesOfKilledMount`).
