# A short outage of the storage dropped buffered writes

An independent tester wrote 200,000 bytes, and closed the file during 3 s of connection resets or status 500 from S3, and of `EIO` or `ESTALE` from a directory. Each time `close` gave `EIO` after 1.1 s,
and the file was empty.

An upload had three attempts, and a failed commit drops its writes. It is now repeated until it succeeds or its error is on a short final list; see [the design](../storage-errors.md).
The same mistake was in the read by which a large append uploads its objects again after a sweep.

Tests: `TestUploadOutlastsAnOutageOfTheStorage`, `TestUploadOfAFormerEpochIsReadAgainAfterAnOutage`, `TestWritesOutlastErrorsOfTheStorage`, `TestTerminationOutlastsAShortOutageOfTheStorage`.
