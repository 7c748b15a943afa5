# Dropping the pages of a former version

## Problem

Only an `open` or a lock dropped the kernel's pages. With a descriptor that stayed open, [`sendfile` and mappings kept a former version](bugs/sendfile-never-sees-overwrite.md)
for good, and [a store was merged against it](bugs/msync-drops-stored-bytes.md). The manual promises that a read sees every commit before a `stat`, and others after about 1 s.

## Options

| Option | Result |
|---|---|
| `AUTO_INVAL_DATA` | The kernel drops pages for each new mtime, also after this mount's own commits, which [loses pinned pages](bugs/read-into-mapping.md). It checks only in `read`. |
| Drop at a `stat` or a direct read that finds another client's version | Needed, and passes both scripts. A program that only uses its mapping still never sees a change, since a cache hit sends nothing. |
| Drop every page each second | No server load, but each mapped library would be read again every second. Not built. |
| Poll each file with its own request | 300 mapped libraries would be 300 requests/s from each machine. It is only the fallback after 3 s without an answer. |
| Poll with one request per partition (chosen, with the second) | 40 files take one request per second. |

## Design

`dropStalePages` is the only function that decides: it compares the view's count of external changes with that of the last drop, and drops [only the changed pages](bugs/poll-drops-pinned-pages.md). `adoptVersion` brings the view up to
a version that a request has seen, and waits for the drop in a way that a signal ends. A LOOKUP and the GETATTR of `lseek` adopt nothing, because the notification
would make the kernel discard their size. A READ of a page cannot, since the drop waits for that page.

The poll reads only change times. For a changed file it takes the steps of a lock, with one difference: it lowers the kernel's size first, so that an `lseek`
whose reply the notification discards does not get a size from before a truncation.

A wrong guess was that a drop by a direct read is harmless. It made the kernel discard the reply to another thread's `lseek(SEEK_END)`, which then missed an append that had returned. For a file with pages,
that GETATTR now raises the size with a notification, as a `stat` does (`TestSeekFindsEndBesideDropsOfPages`).

## Cost

- One request per second and partition while a mount has an open file with cached pages. It has one element for each such file, and a removed file takes a request of its own.
  With `cache-timeout`, read-only files are polled at that interval. A snapshot is never polled.
- A `stat` of such a file takes at least one more read after another client's commit. Other files cost nothing.
- A commit of another client makes this mount commit its own buffered writes to that file within 1 s instead of 3 s.
- A direct read into a mapping that the mount cannot repair now loses a page whenever another client changes that page during the call. Before, that also took an `open` or a lock.

## What no mount can do

A store of the value that a page already has leaves no trace. So within the second before the poll, and without a lock or a `stat`, such a store does not replace
another mount's byte. Writing whole pages instead would lose the other mount's neighbouring bytes.
