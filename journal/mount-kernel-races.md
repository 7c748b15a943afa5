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

`readlink` still gave `ESTALE`, once in about 200 runs of its test on starved processors. The retry looks the link up twice, and the FORGET for the
first reply removed the cached target. With eight readers, 30 of 30 runs failed. The lookup now keeps the target itself: 0 of 30.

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

## Renames that the kernel refuses

`do_renameat2` walks both parents, takes the locks, finds which child of one parent is above the other, looks up the source and
then the target, and refuses with `EEXIST`, `EINVAL`, `ENOTEMPTY`, `ENOTDIR` or `EISDIR` before it sends anything. Its inputs
are from different instants, and its ancestry is that of its dentries.

### One patch per race failed

| Finding | Patch | What remained |
|---|---|---|
| `EINVAL` from an ancestor that was one only in the kernel, once in 60,463 calls | Check the new parent's ancestors after each rename | A rename relative to an open directory that has moved |
| The same | Check at the target's lookup; an alias for the target, or `ESTALE` and then an alias for the source | It took other lookups for the target: `b/a/a`, then `a/g` to `g` |
| `ESTALE` from those lookups | A retry does not fail a name that the source has | One `ESTALE` in 660,000 calls, when the target's parent moved twice |
| The same | Never fail a retry; or fail each rename once | Both broke the rename onto an existing target, which is looked up twice |
| `ENOTDIR` for `EINVAL`, when an alias hid a true cycle | The alias needs an earlier lookup of the source's name | Its own test failed in CI, probably through another alias |
| `EISDIR`, `ENOTDIR` or `EEXIST` from a target that never coexisted with the source | An allowance in the checker's model | A wrong errno |

Each patch tried to keep the kernel's view right, which no reply can guarantee.

### Options

| Option | Verdict |
|---|---|
| Always report the target as absent, so that the server decides | A failed lookup discards the dentry and detaches the mounts below it. `mv file directory` begins with a refused rename onto the directory. |
| Make the rename during the lookup | Exact, but a lookup that is mistaken for the target would change the tree, and the kernel's later checks would be skipped. |
| A rename on the server that only reports its errno | A new kind of transaction. Not built. |
| Decide at the source's lookup | It looks like any component of a path, so each would need a read of `/proc`. |
| Verify the refusal, and hide the target only if that fails (chosen) | Three reads or more for a refused rename. |

### The design

1. Each thread keeps its lookups since the last request that ended a call. After every lookup, the path cache shows whether the
   kernel would be right if the last two were a source and a target. It usually does, and nothing else happens.
2. Otherwise the mount reads the system call once, and follows both paths backwards through those lookups.
3. It computes the kernel's errno from its copy of the dentries. It then reads the target between two equal reads of the source,
   of its change time and of the ancestors. If that instant has the same errno, the kernel may refuse.
4. Otherwise the target is reported as absent, or gets a new node in an exchange. The kernel sends the rename, and the server decides.
5. If the kernel may have the source above the target, no reply helps, so the lookup fails with `ESTALE`. In a retry the source
   always gets a new node. The kernel has searched for the ancestor before that lookup, so it cannot find this node, and no second
   `ESTALE` is needed. I had expected to count attempts, but a repeated lookup is simply evaluated again.

An alias can now hide a cycle without harm, so the special cases in the choice of nodes are gone. The code is about 350 lines longer
all the same. Each scenario of `TestRenameHasTheResultOfOneInstant` failed within 3 s before its fix. They
were easy to reproduce once the caller had no write permission, so that `EACCES` stood for success and the cycle of moves could go on.

### What the stricter checker then found

I also ran it with renames as half of the workload, and with paths relative to the subtree. Those two variants are not committed.

| Finding | Cause | Fix |
|---|---|---|
| `EISDIR` or `ENOTEMPTY` for `b/f` to `b`: 6 in 885,000 calls with relative paths | The mount does not see a call end in the kernel. The lookup of `b` can be the target, or the first of a repetition, so I had left it alone. | Reply with the errno that the whole path has now, which is right for either. |
| `EISDIR` for a name to itself | File, absent, directory: I had compared only the last two lookups. | Use the last lookup that found the name. |
| `ENOENT` from `link` during such a rename | With two different nodes the kernel sends the rename, and then counts the second as deleted. | The second is always an alias. |
| `ENOENT` below a directory during such a rename, once in 7.5 million calls | The same, with two nodes of one directory. My first fix failed 1 of about 30 runs, probably because a forgotten id returned and passed for the first node. | The second is an alias with a new id that no other lookup gets: 0 of 165. |
| `ENOENT` for `a/a` to itself | The parent's lookup passed for the source, with the unmatched `a` taken for a component outside the mount. | That needs a path that can begin outside, and no lookup of the name there. |

Processor time of the mount in µs per call, as medians of 30 or 120 alternating blocks on a loaded machine, so indicative only:

| | Create | Unlink | Rename in a directory | To another directory | Onto a file |
|---|---|---|---|---|---|
| Before, then the first version | 392, 394 | 390, 391 | 582, 593 | 578, 711 | 602, 723 |
| Before, then the final version | 369, 376 | 352, 359 | 552, 568 | 559, 553 | 588, 677 |

A read of `/proc` cost far more than the few microseconds that I had assumed. The path cache now spares a rename to another directory
that read. A rename onto a file still needs it, since only the system call shows `RENAME_NOREPLACE`.

Three gaps remain, none seen in a run. The mount may lack the permission to read the system call. A symbolic link or `..` can hide
which of several equal names is the target. And step 1 misses a source that leaves, returns and is cached again by another
thread during one lookup.

## A former size during a truncation

Once in about five million calls, a `stat` returned size 0 after another mount had acknowledged a truncation. I suspected the servers, since
faults were being injected, but a third call was truncating the file on the same mount. A directed loop failed within 35 iterations. The
log showed the right size in the reply to GETATTR and the former one in the program. Linux 6.12 copies the reply. Linux 7.3 evidently
substitutes its own size during a truncation; I did not have its source. I guessed that `FUSE_I_SIZE_UNSTABLE` decides, but an extending
write sets that too, and caused no wrong size in 1,924 calls. Nor did a concurrent `chmod` or `stat`, and the owner was always current.

GETATTR now waits until the truncating thread has run after its reply. Two loops that race as fast as they can, on different machines:

| Wrong sizes | `stat`, `truncate` | `fstat`, `truncate` | `stat`, `ftruncate` | `fstat`, `ftruncate` |
|---|---|---|---|---|
| Before, of about 670 each | 34 | 34 | 22 | 19 |
| After, of about 18,500 each | 24 | 160 | 1 | 113 |

The rest are probably truncations that begin between the reply and the kernel's use of it. For `fstat` nothing can refresh the kernel's size before
that. For `stat` I wrote a wait for threads whose lookup had returned another size, and dropped it unmeasured: it missed `O_TRUNC`, and a thread that
computes after a lookup would have delayed each `stat`.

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

`ESTALE` and `EAGAIN` from a system call are now violations, and so is any errno of a rename that no instant explains. Two
allowances remain, both for what tmpfs does: `link` of a source that is deleted after its lookup, and `stat` that reports no links.

The first of these was incomplete. `do_linkat` and `vfs_link` test the new name and the source's type before the link count, so
a `link` whose source is deleted after its lookup can also fail with `EEXIST` or `EPERM`. That appeared three times in 176,607
calls, and the model now accepts each only with its cause. [independent-check.md](independent-check.md) has its review.

## Results

Runs through two mounts with no allowance for renames, about a quarter of the calls under faults:

| Version | Calls checked | Violations |
|---|---|---|
| The first with verified refusals | 6.2 million | 8 |
| With the fixes for an ancestor and for a name to itself | 4.7 million | 2 |
| With those for `link`, `a/a` and the size | 5.9 million | 0 |
| With that for `readlink` | 7.5 million | 1, below the directory |
| With the first fix for that | 0.6 million | 0 |
| Final | 0.2 million | 0 |

pjdfstest passed all 8,798 cases over 52 partitions, and the real programs of
[mount-kernel-caching.md](mount-kernel-caching.md) passed again, one of them while a server was killed. In one of two runs `rsync` left the times of two
special files unset. It does that on tmpfs too, if they were created in the same second.
