# A cut of over a minute lost a commit if another mount had changed any byte of the file

## Found by

An independent tester, a model. 65ef5a25 has it too, and a test expected it.

## Symptom

A job called `fsync` just after its link was cut for 130 s, and another mount appended one byte. The `fsync` failed with `EIO`, and the write was lost.

## Cause

The partition forgets a session after 60 to 90 s. The mount then found another version without its own objects, and took the commit for one that might have applied and been replaced.

## Fix

The extents usually exclude that, after the compactions are traced to their sources. The commit is then planned again.

| Commit | It has not applied if |
|---|---|
| A write | One of its bytes still has an extent from before the attempt. Or no bytes were removed, and one of them is a hole or comes from an append. |
| An append | No bytes were removed, and past the former size no run of its length comes from other writes than appends. |

Extents do not show an append, so the low 16 bits of an object's id now do. An id of 65ef5a25 has that tag by chance, once in 32,768. Compactions have a tag too: tracing used to read the end of every
object, one at a time, which with S3 stalled the comparison of an abandoned write for one GET per extent. It now reads only the objects of compactions, still one at a time.

An expired attempt cannot apply any more, so the repetition no longer names the former version, and its four special cases in the plan are deleted.

## Still open

If another client has truncated the file, or has overwritten every byte that the commit would have had, both histories leave the same extents. A repetition could undo that change, or append twice, so the commit still fails with `EIO`.
The appends of 65ef5a25 count as overwrites. Only the stored result could decide, and [keeping sessions longer](../sessions-in-a-large-cluster.md) costs memory for each client and partition.

## Test

`TestExpiredCommitAppliesOnceBesideOtherWrites`, `TestOnlyACompactedObjectHasSources`, `TestKnownBugExpiredCommitIsLostAfterAnOverwrite`.
