# `cache-timeout`

## Problem

Even with [one server request per call](mount-plans.md), a path costs two FUSE requests per directory. Software trees, workstations and Samba need no
coherence within seconds, and make many calls.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does `open` stay close-to-open? | Invalidate the attributes, as NFS does; fail with `ESTALE` | `ESTALE` once, if the change time differs from the kernel's. An invalidation leaves a mapping the former size, and misses a file that was renamed away and replaced. |
| Does this mount's own commit cause that retry? | | No: the last close invalidates the attributes, so the permission check reads them. |
| Does `read` use the page cache? | Yes; only mappings | Only mappings, which keep their pages while the file is unchanged. Cached reads return zeros beside another mount's truncation, and never see an overwrite. A snapshot has neither, and uses the cache. |
| Which replies get no timeout? | | Aliases, link counts with a margin, pending directories, and the attributes of a file that is open for reading and writing, whose size may be limited. |
| READDIRPLUS | Adaptive; always | Always: `ls -l` reads the whole directory before its first `stat`. A page can be older than its request, so `replyLog` checks each entry, and its age shortens the timeout. |
| How does a rename find its nodes without lookups? | | A directory by name in the node table, and a file with one read. |

The mount never sends `INVAL_ENTRY`, which can deadlock. Plans are off, since the kernel skips the requests that the cursor follows.

A frame takes 13 FUSE requests and 10.7 server requests, against 1,087 and 77. pjdfstest passes 8,798 of 8,798 with a timeout of one hour.

## Samba

Listing 10,000 files with Samba 4.17 and smbclient on loopback, one run each on a busy machine:

| Mount | Samba | Result |
|---|---|---|
| Default | Defaults; the share of docs/mount.md | Both fail at the client's timeout of 20 s, since the whole listing is one reply. |
| Default | Also `smb2 max trans = 65536` | 15 s, also with a client's timeout of 5 s |
| `cache-timeout=5s` | Defaults | 10 s |
| `cache-timeout=5s` | The share of docs/mount.md | 0.3 s |

## A mount from fstab

NFS's `bg` returns while the mount point is still a local directory, into which jobs would write. Attaching first and answering later would hide a wrong file system
name. So the helper simply waits, as NFS does by default.
