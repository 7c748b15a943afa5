# `gc --deleted-file-system` deleted the store of a running `load`

An independent tester found it. Both commands exited with 0, and no file had contents.

**Cause.** The check used the list of file systems, which omits one that is being loaded, and those that the certificate does not cover.

**Fix.** The deletion is refused unless the list has as many file systems as the cluster's status counts. That needs no new field, so it works with earlier managers.
Any load blocks the deletion of any store, since the managers do not know which one it names.

**Tests.** `TestStoreIsKeptDuringALoad`.
