# A bucket was adopted while its mounts ran

The documents recorded it as a limit. A directory refuses that through its mount lock. The former owner kept committing for up to 30 s, and for longer if its check was delayed.

**Cause.** A bucket has no lock, and nothing showed its writers.

**Fix.** Each writer has an empty object. If there is one, an adoption creates a probe and waits 45 s for a writer to delete it. A writer whose last check is 40 s old
checks before it writes. See [deletion-rule.md](../deletion-rule.md).

**Tests.** `TestBucketIsAdoptedOnlyWithoutRunningWriters`.
