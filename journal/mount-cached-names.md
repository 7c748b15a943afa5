# Verifying the names that the kernel has cached

## Problem

With [`cache-timeout`](mount-cache-timeout.md), OPEN, LINK and SETATTR carry an inode and no name. The mount inferred a rename from the inode's change time, which any other
reply about that inode refreshed. So [calls reached a file that had lost the name](bugs/cached-name-reaches-renamed-file.md).

## Options

| Option | Result |
|---|---|
| Read the caller's path from `/proc` | It fails for invisible callers and through symbolic links. |
| Fail each such call once, so that the kernel looks the whole path up again | That gives up the cache for every `open`. |
| Send `INVAL_ENTRY` when a lookup finds the new name | It misses the case of a local writer, where no lookup comes. |
| Keep each cached name with its change time, and verify those that are older than the inode (chosen) | An unchanged file costs nothing. |

## Design

The mount does not know which name a call has used, so it verifies all of them, and the kernel may cache at most 8 for one file. A stale name gives `ESTALE`, at which
the kernel resolves the path again without its cache.

The call may have used another name, so the stale dentry also gets an `INVAL_ENTRY` with `EXPIRE_ONLY`. That waits for the parent's lock, which the caller of a LINK holds. So no
request waits for it, and the name keeps failing first attempts until 2 s after the notification. The retry of a caller without a thread id cannot be recognized, so [its time decides](bugs/invisible-cached-open-is-stale.md).

A rename has two more cases. If the target's lookup returns the inode of the cached source, the kernel reports success with no request, so that lookup gets an alias. And
the kernel moves the cached inode, not the one that the servers have moved, so RENAME fails with `ESTALE` if they differ.

A wrong guess: `isRetrying` seemed enough to recognize the kernel's retry. But a retry that ends in `ENOENT` sends no request that ends it, so the thread's next `open` passed unchecked.
An OPEN is now a retry only after a lookup of its own inode.

## Cost

Only with `cache-timeout`. One server read for each cached name in `link`, `truncate` and `O_TRUNC`, and in the first `open` after this mount has changed the file. One for the
rename of a directory. About 200 bytes for each cached name of a file.
