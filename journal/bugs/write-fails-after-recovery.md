# `write` failed after the storage had recovered

An independent tester let one periodic check of the data directory fail. 28 of the next 40 writes gave `EIO`, for 2.7 s after the recovery.

`write` returned the cached result of that check. It now does so only for a store that is refused. In an outage the write is buffered, and its upload checks again.

Test: `TestStatusAndMetricsShowLostStorage`.
