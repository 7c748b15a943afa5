# A slow link to S3 lost every write

An independent tester saved 48 files of 1 MiB at once over a lossless link of 2 MiB/s. All 48 gave `EIO` after 58 s.

The deadline of an attempt assumed 256 KiB/s for each of up to 64 uploads. An attempt now expires only when its TCP connection makes no progress, and each expiry doubles the next timeout of
that upload, for a proxy that acknowledges bytes long before it forwards them. The same case takes 24 s, and sends each byte once.

Tests: `TestAttemptExpiresOnlyWithoutProgress`, `TestOnlyAStallExtendsTheNextTimeout`.
