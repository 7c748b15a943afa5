# With `cache-timeout`, attributes missed the mount's own change

## Found by

An independent tester, a model. 65ef5a25 has it too.

## Symptom

Beside concurrent `stat` calls, about one `mkdir` in 2,000 left the parent's link count and times unchanged for the whole timeout. So did 1% of the changes of an ACL for a file's mode.

## Cause

After such a mutation the kernel only expires the attributes. It then caches the reply to a GETATTR that had read them before the commit.

## Fix

The mount sends `INVAL_INODE` before the reply to each mutation whose reply lacks the node's attributes. That makes the kernel discard the replies to all earlier requests.
It costs one notification for each such mutation, and three for a rename, only with `cache-timeout`.

## Test

`TestCachedAttributesHaveOwnChangesBesideStats`.
