# `syncfs` commits nothing

Open. A fix exists, and was reverted for what it does to the rest of the machine.

## Symptom

After `write` and `syncfs` or `sync`, another mount does not see the bytes. A crash of the mount before the commit, 3 s later, loses them. Only files that are still open are affected, since `close` commits.

## Cause

No request reaches the mount. The kernel sends SYNCFS only for virtiofs and `fuseblk`, since a server could otherwise hang `sync` for the whole machine.

## The attempt with `fuseblk`

The commit "Mount as fuseblk, so that syncfs reaches the mount" mounts on a loop device of one page, which is backed by a memfd and detached at the unmount. Without the privilege or the device, it falls back to `fuse`.
The source is a symbolic link in the working directory of one thread, so `/proc/mounts` still shows the name of the file system. The next commit reverts it. Measured on Linux 7.3, on a busy machine:

| Case | `fuse` | `fuseblk` |
|---|---|---|
| `write`, `syncfs`, read on another mount | Empty | The bytes, after 3 ms |
| The same for a store to a mapping | The former bytes | The new bytes |
| `syncfs` with nothing buffered, also in an outage of the storage | At once | 0.2 ms |
| `syncfs` with buffered writes in that outage, `--timeout 2s` | Success, wrongly | `ETIMEDOUT` after 2 s |
| `syncfs` of an idle mount whose process is stopped | At once | Waits; SIGKILL ends it |
| `umount -l` of that mount | At once | Waits for the reply to DESTROY; **SIGKILL does not end it** |
| `mount -a` with the line in fstab | Already mounted | Already mounted |
| The type in `/proc/mounts` | `fuse.rangefs` | `fuseblk.rangefs`. `umount -a -t fuse.rangefs` skips it, and `PRUNEFS` needs the new name. |
| Loop devices after an unmount, also after SIGKILL | | None remain |

So it works, and an outage is bounded as for `fsync`. But a process that is stopped, frozen or deadlocked answers nothing. `sync(2)` visits every superblock, so it would then wait on the whole machine, even with
nothing buffered, and so would a shutdown. The process that drops the last reference to the mount, such as an exiting container with a copy of it, waits for DESTROY beyond SIGKILL. Those two follow from
the rows above; `sync(2)` itself was not called. Nothing in user space bounds these waits: a second reader of `/dev/fuse` cannot choose its requests, and the kernel's request timeout aborts the whole connection. A paused mount is a supported
fault, and many tests pause one. Mounts of other users than root, and most in containers, get no loop device, and would keep the bug.

## Other attempts

- A dirty page as a trigger. With one in a mapping and the mount process stopped, `syncfs` returned after 0.2 ms. The kernel does not wait for that write-back, so the trigger would only shorten the 3 s.
- A dirty page that the mount keeps locked. The kernel does wait for its flusher thread, and that waits for the lock of each dirty page. The commit "Add a prototype that delays syncfs with a locked page" dirties three
  pages of a file of its own, and locks the last with a notification whose source faults. On Linux 7.3 the write-back of the first told it of `syncfs`, which returned only after the unlock. So it could commit in between.
  But **SIGKILL did not end that wait,** and `umount` gave `EBUSY`. A paused mount would thus block `syncfs` worse than with `fuseblk`. The pages would have to be locked before each first buffered `write` returns, and the mount
  would wait for itself when it is killed. Kernels with `SB_I_NO_DATA_INTEGRITY` skip the wait in `sync(2)`, according to that patch. It was not built into the mount, and the next commit reverts the prototype.
- Committing each `write` closes the window, at a round trip and two syncs for each. It was not built.

## Later kernels

A patch that the FUSE maintainer has applied ("fuse: allow FUSE_SYNCFS for privileged userspace servers") adds the flag `FUSE_HAS_SYNCFS`, bit 43, for servers
with `CAP_SYS_ADMIN`. Linux 7.3 does not offer it: the flags of its INIT are 0x5fd73fffffb. The mount asks for it, and serves SYNCFS as it does an `fsync`
of its root directory, which commits every open file. The attempt above ran that handler on a real kernel. The flag changes neither the type nor the unmount. On any kernel, the remedy is `sync /mnt/show1`.

## Test

`TestKnownBugSyncfsCommitsNothing`, `TestFsyncOfRootCommitsEveryFile`, `TestSyncFSRequestReachesFsyncDir`.
