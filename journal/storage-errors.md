# One policy for the errors of the storage

## Problem

Three places decided what to repeat: the S3 client (60 s for some errors), the upload (three attempts in 1.1 s), and the cached result of the store's check. Each listed the errors that it would repeat,
so each error that one of them did not expect dropped buffered writes. Testers found seven: resets, status 500, `EIO`, `ESTALE`, `EMFILE`, expired tokens and a slow link.

## Decision

The list is inverted. `object.IsFinal` names what ends an upload: `ENOSPC`, `EDQUOT`, `EFBIG` and a refused store. `object.Repeat` repeats everything else, without limit. The S3 client uses the same
loop for one request, but whatever it gives up on returns to the upload's loop, so a wrong guess there costs only time. A batch waits in its queue, as it does for an unavailable cluster.

| Option | Result |
|---|---|
| Repeat for 60 s | Not built. It moves the loss to a failover of 61 s. |
| Repeat without limit | Chosen. The memory is bounded by the write buffers, and the callers' waits by `--timeout` and signals. |
| Repeat reads without limit too | Not built. A failed read loses nothing, and one bad sector would hang its readers. Reads inside a commit are repeated. |

A store without an owner record counts as an outage, not as refused: it looks like the empty mount point of its storage.

## Progress

| Measure of progress | Result |
|---|---|
| Total time, at 256 KiB/s (before) | 48 uploads of 1 MiB over 2 MiB/s: all lost after 58 s |
| Reads of the request's body | Not built. A socket buffers megabytes, so a small body is read at once, and then shows nothing. |
| `TCP_INFO`: acknowledged and received bytes | Chosen. The same case takes 24 s, and sends 48 MiB. A request below 1.9 s takes no sample. |
| A shared estimate of the link's rate | Not built. Small uploads that succeed would reset it for the large ones. |

A proxy that buffers whole requests hides progress from TCP as well. So each expiry doubles the timeout of that upload, up to 16 times.

## Costs

- A permanent error, such as a revoked permission, blocks `fsync` and `close` until it is mended, where they gave `EIO`. Once 256 MiB are buffered, it blocks every `write` of the mount.
- The first version made `rangefs sync` wait silently for ever. Its source remains, so it now gives up after `--timeout`.
- After SIGTERM, a mount waits for up to a minute of an outage before it reports its loss.
- After a long silence of a server that still acknowledges bytes, an upload of 8 MiB can take 13 minutes to notice the recovery. A reset or a reply ends that at once.
- A failed attempt is followed by a deletion of its key, so that a store which loses only its replies does not fill up.
- Wrong credentials fail a command about 1 s later. A successful request costs one more timer.
