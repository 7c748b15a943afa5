# The maintenance page of a proxy counted as a stored object

An independent tester let a proxy answer each request with status 200 and a page for 3 s. `fsync` succeeded, and 5 of 5 files were unreadable afterwards.

`PutObject` looked only at the status. A reply now needs an `ETag` and an empty body, since a static page has an `ETag` too; otherwise a HEAD must find the put's own id and length. A GET had
the same gap, by which a page passed for a damaged owner record. It needs a `Content-Range` or an `ETag`.

Test: `TestPageOfAProxyIsNoEvidence`.
