# The mount: results that the kernel decides

## Problem

The kernel answers some system calls from its own dentries and inodes, after lookups that another client may have
overtaken. With two racing mounts, 470 of 35,484 calls failed with `ESTALE`, which the checker excused, and `link` gave a
false `ENOENT`. Each cause below was read in Linux 6.12 (`fs/namei.c`, `dcache.c`, `fuse/dir.c`, `fuse/inode.c`). Each fix has
a test in `test/mount` that was seen to fail on the earlier code, except the two permission tests, which failed with their check removed.

## `ESTALE` from a directory that has moved

A lookup that finds a known directory under another parent moves its dentry. `__d_unalias` only tries the rename mutex and
the former parent's lock, and fails with `ESTALE`. Both are held for a whole commit, so the one retry met the same lock.

| Option | Verdict |
|---|---|
| Wait in the lookup until no rename runs | The lookup holds a lock for which that rename may wait. |
| Never move: one node id per directory and parent | Always succeeds, but a process inside a moved directory would never get its new path from `getcwd`. |
| One attempt, then an alias that stays while the kernel has it (chosen) | Keeps the path in the usual case. |

The mount never sees the kernel's `ESTALE`. It infers it: after an accepted reply, the thread's next request is on that node.
The first version left 10 errors in 33,559 calls, all in `mkdir`, `mknod`, `symlink` and `link`. I had assumed that every call
retries, but these return an error of `filename_create` at once. They now get a temporary alias, as `rename` does.
A guess about which replies only replace a dentry, and so deserve a second attempt, was wrong in 3 of 66,921 calls. That is now
seen from the next request too: the kernel repeats such a lookup, but restarts the path after a failure.
Four bits of alias could run out, so the aliases of directories are now a sequence.

Three more cases appeared only on starved processors: four copies of `TestStatBelowMovedDirectoryIsNeverStale` per core. Each cause was
found by reasoning, and the counts are too small to prove the first and third by themselves.

| Cause | Fix | Failed runs afterwards |
|---|---|---|
| | | 5 of 750 |
| A reply names the node's present parent. Before its thread runs, another lookup moves the node, and the first must move it back. | A node stays until each reply is confirmed by its thread's next request, or is 2 s old. | 1 of 750 |
| A thread's lookup of the parent belonged to an earlier call, so the retry of a relative path was taken for a repeated lookup. This has a deterministic test. | The path argument decides. | 1 of 1,200 |
| A revalidation is overtaken by a move away and a remote move back. The kernel accepts the reply without moving anything, and the mount takes the move for done. | A node does not return for 2 s to a parent that it has left. | 0 of 2,400 |

Those counts are for a delay of 10 s. The independent check then found what I had broken: the alias for a postponed move was permanent,
so `getcwd` kept the former path. For a `stat` that alias is now temporary, and the delay is 2 s: 0 of 1,210 runs failed.

## `ESTALE` from an inode that is deleted twice

If the name is replaced between LOOKUP and the next request, and again during the retry, the program got the error. A pin on
the servers would be exact, but needs a new replicated table. Instead the mount resolves the name again itself. It does so
only if `/proc/TID/syscall` is the same as at the lookup, so a `chmod` through a descriptor never reaches a replacement.
A retry also reads a link's target, and a directory's current attributes; it used to report the cached ones. A retry first ended
after one second, and an `open` on a starved machine outlasted that. It now ends with its system call.

Two cases remain, since only the kernel can follow a link or open a FIFO. Both need two replacements during one call:

- A call on a file that becomes a symbolic link during the retry fails with `ENOENT`.
- `open(O_CREAT)` of an absent name that twice becomes a symbolic link or a special file fails with `ESTALE`.

## `ENOENT` from `link`

`vfs_link` refuses an inode whose link count is zero, and `fuse_entry_unlinked` decrements the count of the latest reply. I had
blamed a link by another mount. One mount is enough: a lookup of the second name between the commit of an unlink and its reply
reports one link, which the kernel then makes zero. `TestLinkDuringUnlinkOfAnotherName` reproduced it in its first run.

Adding one to every count would be simple, but `IN_DELETE_SELF` would never fire. So it applies only while another thread has
looked up or removes another name of that file:

- LOOKUP reports one more link. The earlier fear that `stat` could see it was wrong: `stat` copies its own reply.
- GETATTR is preceded by an invalidation, after which the kernel reports the reply but does not store it.
- `link` and the removal get different aliases, because the kernel drops a reply that overlaps another.

The claim of `link` on its source first ended at the walk of the new name, and a run on separate machines found the false `ENOENT` again.
It now lasts through that walk, however long a failover makes it. A miss needs a thread that stalls inside the kernel for a whole
commit, or for more than a second.

## `EINVAL` from a false ancestor

Without the excuse the checker found one more, once in 60,463 calls. A rename put a directory under a parent that another mount
had just moved. In the kernel it was then below that parent's former ancestors, and a second rename, which had waited for the
mutex, was refused as a cycle. The same happens with no race to a rename relative to an open directory that has moved.

The first fix checked the new parent's ancestors after each rename, which missed the second case. Now the lookup of the target,
the last request before the kernel's test, checks in the path cache whether one side really is above the other. If the false
ancestor is the target, it gets an alias. If it is the source, the lookup fails with `ESTALE` and the retry gets the alias.
At first that needed a target name that occurs once in its path, and the checker found `b/a/a`. It then found `a/g` to `g`,
where the lookup of the source passed for that of the target, in the retry too. A retry no longer fails a name that the source has.

**Open:** one `ESTALE` in 660,000 calls remained, from a true cycle whose target's parent moved twice. Never failing a retry, and failing each
rename only once, both broke `TestRenameBetweenOpenDirectoryAndItsFormerAncestor` for an existing target. The likely reason is that such a
target is looked up twice in one attempt, to revalidate and then anew, and both lookups must fail. A fix has to count attempts, not lookups.

The opposite error appeared too. A rename walked the target's parent, waited for the mutex, and then found that same directory as its
source. The mount took the earlier lookup for the source and gave this one an alias, so the kernel saw no cycle and reported `ENOTDIR`
instead of `EINVAL`. The alias now needs an earlier lookup of the source's last name. If the target's parent has that name too, the case remains.

## Sticky directories

The docs said that `fs.protected_symlinks` could see a former mode. It was worse: without `default_permissions`,
`fuse_change_attributes_common` clears the sticky bit, so `protected_symlinks`, `protected_fifos` and `protected_regular` never
applied. The mount now makes these checks, with the directory's current mode. The kernel's cache of link targets is off for
that, and the mount caches them instead. Following another user's link costs one more server read where the setting is on.
Linux permits a link that is not the last component. The mount finds that from the path argument, so it refuses such a link
when it is reached only through another link's target.

## The direction of a FIFO cannot be enforced

1. A pipe belongs to a kernel inode, so a permitted reader and its writer must share one node id.
2. The reader can open `/proc/self/fd/N` for writing. That path jumps to the dentry with no lookup, and `fifo_open` replaces the
   file system's open. The only call into FUSE is `fuse_permission`.
3. For an open, `fuse_permission` sends no request and ignores the mask unless the connection has `default_permissions`. Its
   other inputs, a bad inode and `allow_other`, would refuse the permitted direction too.
4. With `default_permissions`, each directory on a path gets a GETATTR that equals that of a `stat`. Times are not leased, so
   each is a server request, and a `stat` grows with depth. That halved every mdtest rate.

So the gap is narrowed to a user who holds a descriptor in the permitted direction. Any other call of a user with one right,
`O_PATH` included, gets the isolated alias, and `open`, `creat` and `openat2` are checked as `openat` was. The price is that such
a user's reopen of an `O_PATH` descriptor reaches no peer in either direction.

## The checker's model

`ESTALE` and `EAGAIN` from a system call are now violations. Three allowances remain. Two are what tmpfs does: `link` of a
source that is deleted after its lookup, and `stat` that reports no links. The third is the errno of a rename that the kernel
refuses between its two lookups, which none of these fixes touches.

The first of these was incomplete. `do_linkat` and `vfs_link` test the new name and the source's type before the link count, so
a `link` whose source is deleted after its lookup can also fail with `EEXIST` or `EPERM`. That appeared three times in 176,607
calls, and the model now accepts each only with its cause. [independent-check.md](independent-check.md) has its review.

## Results

Six runs of the racing workload on the final code, on tiny partitions and with no fault, checked 308,932 calls with no `ESTALE`
and no violation. pjdfstest passed all 8,798 cases over 53 partitions, and the real programs of
[mount-kernel-caching.md](mount-kernel-caching.md) passed again, one of them while a server was killed.
