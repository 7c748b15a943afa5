# With `cache-timeout`, `open` kept reaching a replaced file

## Found by

An independent tester, a model. It was a gap in the fix of [cached-name-reaches-renamed-file](cached-name-reaches-renamed-file.md).

## Symptom

One process polled `scene`, while another mount ran `ln scene scene.N; mv new scene`. After 4 to 230 versions, `cat` printed the former one until the timeout, and an append went to the backup.

## Cause

A cached name counts as verified while its inode has the change time that was recorded with it. That came from the reply. The lookup of a retry reads the name and then the inode
again, and so does a CREATE of an existing file. A rename between the two gave the name the change time of its own removal.

## Fix

Only the read of the name itself supplies the change time. A mutation supplies none, so the next `open` verifies its name.

## Test

`TestCachedOpensBesideReplacementsReachNoFormerFile`.
