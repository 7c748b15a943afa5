# One server request for each system call

## Problem

With `default_permissions` and no timeouts, the kernel sends a LOOKUP and a GETATTR for each directory of a path, and each was a server read: 17 for a
`stat` at depth 8, and about 1,230 for a frame. The mount must stay coherent without a clock.

## Options

| Option | Result |
|---|---|
| Kernel timeouts | Incoherent. It is the opt-in of [mount-cache-timeout.md](mount-cache-timeout.md). |
| Kernel timeouts for directories, which the first request of each call invalidates | Not built. It needs `INVAL_ENTRY`, which waits for a lock that the caller may hold. |
| Guess the path from the thread's last one | `stat a/b` sends a prefix of the requests of `stat a/b/c`, so any request can be the last of its call. |
| **Read the path from `/proc`, and read all replies at once** | Chosen. |

## Design

Anything that was read during a system call is a valid reply in it. So there are only three questions.

**Does a request belong to the same call?** No call starts with a LOOKUP or an OPEN, so only GETATTR is in doubt. A cursor (`cursor.go`) follows the kernel
through `.`, `..`, symbolic links and second paths, and accepts only the GETATTR that must come next, if `/proc/ID/syscall` is unchanged. Equal text alone
proves nothing: a loop repeats the same registers, also with another path in the same buffer. The cursor is separate from the data, so a reply that needs
its own read does not lose the position.

The check of a parent before a mutation is the exception: it can be the start of a repeated call that the kernel had refused. Its permissions have allowed the
search before, and after it no lookup is answered from the plan, so the server checks that search again.

**May a reply lack fields?** `TracePathAt` returns only the mode, owner and group of the directories above the last. A `stat` must never receive such a reply.
It could if the mount thinks that the walk continues when it has ended:

| Case | Handling |
|---|---|
| The path ends at a link outside the mount, which changes between the kernel's walk and the mount's | Each directory of that `stat` gets its own read. The same holds if the link's target contains the last name. Other calls receive no attributes. |
| The walk leaves through a mount below this one, or through `..`, and returns | That return equals a repetition of the call, so the same holds until the call differs. |
| Another thread rewrites the path during the call | Not handled. The times and the link count of a directory [can be old](bugs/rewritten-path-gives-former-times.md). |
| The thread's state is evicted in a call whose absolute link leads to its own ancestor | The same effect at first. The state now lasts until its thread exits. |

The mount resolves the part outside with `RESOLVE_CACHED`, so it never waits for a file system, its own included.

**May the kernel have something newer?** The kernel orders replies by the time of their requests, and a planned reply is older than its request. It could restore a former
mode, or discard the dentry of a file that another thread has just opened. `replyLog` records each reply and mutation by name and by inode, and a planned
value is used only if no other was given since its read began. Comparing with the last value alone fails when a mode changes and changes back. A file that is
open here always gets its own reads, since notifications also change its size.

## What it replaced

The guesses whether a GETATTR is a permission check, and the resolution of links before `..` in a moved directory. The matching of a rename's lookups in
`walk.go` stays: the kernel can repeat only the second path of a rename, and the cursor then takes it for the first. That failed `TestDotDotDoesNotReachFormerParent` at first.
The mount grew by about 700 lines.

Without `/proc`, each directory still costs two reads. Validating a directory's subdirectories with its GETATTR would halve that, and was not built.

## Checks

- 44 calls after 7 changes by another mount equal tmpfs, and after 2 of them for a caller without a thread id.
- Six planted bugs each failed a test in `plans_test.go`: no comparison of the text, no `replyLog`, steps that outlive their call, a partial reply after a lost
  position, the same after an outer link, and no read of `/proc` below a mount point.
- pjdfstest passed 8,798 of 8,798. 600 `statx` calls through io_uring after another mount's change were current; `TestStatThroughIOURingSeesOtherClients` now makes such calls.
- A new test found that a file which is created beside a lookup of its name can show "(deleted)" in `/proc`. It did so before the plans too. As I recall the kernel's
  code, it discards the negative dentry of the running create with no request. Only a timeout for absent names would avoid that.

Server requests against system calls on the mount, at depth 4 to 8:

| Program | Requests | Calls |
|---|---|---|
| Python with 50 directories on `PYTHONPATH` | 4,914 | 5,012 |
| `g++` with its headers on the mount | 902 | 1,233 |
| `rsync -a` of 763 files; again | 11,888; 914 | 11,400; 1,083 |
| `cp -a` of 1,198 files | 7,794 | 9,917 |
| `grep -r` | 3,211 | 4,151 |

## The next bottleneck: wake-ups

A frame is still 1,087 FUSE requests. The plans alone gave 66 frames/s on 32 idle cores. The floor is a FUSE server of 20 lines in C, which answers at once and asks
no server. These are stats per second at depth 8, two runs of 1.5 s each, on a nested virtual machine with 32 AMD EPYC cores:

| | 1 caller | 16 callers | CPU of the server per stat with 16, µs |
|---|---|---|---|
| Floor, 2 blocking readers | 1,643; 1,947 | 9,086; 10,838 | 221; 185 |
| Floor, 16 blocking readers | 2,743; 2,741 | 3,797; 3,757 | 3,391; 3,461 |
| Floor, 8 spinning readers | 1,937; 2,169 | 19,853; 20,497 | 412; 404 |
| Plans | 553; 541 | 5,502; 5,762 | 829; 800 |
| A planned request wakes no other worker | 627; 665 | 5,081; 4,916 | 719; 744 |
| Also no read of `/proc` for a directory at which no walk can start | 693; 561 | 5,466; 5,064 | 634; 668 |
| Also a spin of 50 µs, by at most one worker | 1,149; 1,072 | 5,547; 5,321 | 642; 667 |
| The same by at most eight | 1,209; 1,102 | 5,750; 5,811 | 736; 733 |
| The same for 150 µs | 1,249; 1,149 | 5,381; 5,135 | 887; 923 |
| Eight for 50 µs, with `GOMAXPROCS` at 32 | 1,058; 909 | 5,735; 5,279 | 765; 835 |

The best floor is 345,000 requests/s, or 317 frames/s with no server, no contents and 8 cores that spin. So on this machine no mount without a kernel cache reaches
the goal of 352 frames/s. Two thirds of the mount's CPU time are in the kernel, mostly to wake the caller.

That no variant helped 16 callers had another cause, which an execution trace showed: each lookup takes the inode table's `RWMutex` for writing, and its readers
sleep at once, where a `Mutex` spins. On a busy machine, two runs each: 4,547 and 4,718 before, 7,375 and 5,805 with a `Mutex`, and 8,016 and 6,985 if a backlog
also starts another worker.

A spin needs credit from earlier successes, so a node whose cores all render hardly spins. With a busy loop on each of 4 cores, the mount took 399 to 649 µs per stat
with spins and 386 to 594 without, and 439 to 460 against 380 to 454 with 16 callers.

The first version of the lazy hand-off counted a worker out twice after 10 ms, and a spare worker then read the device in a busy loop: 349 stats/s on one core.

FUSE over io_uring would keep a request on its caller's core. It needs a module parameter that is off by default, and was not tried.
